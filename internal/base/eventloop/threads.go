package eventloop

import "twindisk/internal/base/cpu"

// maxSleepingThreadCount bounds the threads that are kept after a burst of jobs.
const maxSleepingThreadCount = 16

// job is blocking work. Unless loop is nil, done follows on it.
type job struct {
	loop       *Loop
	work, done func()
}

// threadPool runs each job at once, on a goroutine of its own. It is safe for concurrent use.
//
// The Go runtime queues a woken goroutine behind its waker, and another thread takes it only after a delay.
// So a goroutine without a job keeps its thread, and sleeps in the kernel.
type threadPool struct {
	mutex cpu.SpinMutex
	// sleeping is a stack.
	sleeping []*thread
	isClosed bool
}

type thread struct {
	// next is set before signal wakes the thread. Without work, the thread ends.
	next   job
	signal cpu.Signal
}

func (p *threadPool) start(next job) {
	p.mutex.Lock()
	t := popLast(&p.sleeping)
	p.mutex.Unlock()
	if t == nil {
		go p.runJobs(&thread{next: next})
		return
	}
	t.next = next
	t.signal.Raise()
}

func (p *threadPool) runJobs(t *thread) {
	for t.next.work != nil {
		current := t.next
		t.next = job{}
		current.work()
		// The thread is available before done runs, which often offloads the next step.
		isKept := p.addSleeping(t)
		if current.loop != nil {
			current.loop.Post(current.done)
		}
		if isKept {
			t.signal.Wait(never)
		}
	}
}

func (p *threadPool) addSleeping(t *thread) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.sleeping) == maxSleepingThreadCount {
		return false
	}
	p.sleeping = append(p.sleeping, t)
	return true
}

func (p *threadPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, t := range p.sleeping {
		t.signal.Raise()
	}
	p.sleeping, p.isClosed = nil, true
}

// popLast returns nil if stack is empty.
func popLast[T any](stack *[]*T) *T {
	last := len(*stack) - 1
	if last < 0 {
		return nil
	}
	element := (*stack)[last]
	*stack = (*stack)[:last]
	return element
}
