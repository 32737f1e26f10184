package eventloop

import (
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/cpu"
)

const (
	// Up to maxWarmThreadCount threads without a job sleep in the kernel, for up to warmDuration each.
	maxWarmThreadCount, warmDuration = 6, 50 * time.Millisecond
	// maxParkedThreadCount bounds the goroutines that are kept after a burst of jobs.
	maxParkedThreadCount = 64
)

// job is a worker to run, or else work. Unless loop is nil, done follows on it.
type job struct {
	worker     *worker
	loop       *Loop
	work, done func()
}

// threadPool runs each job at once, on a goroutine of its own. It is safe for concurrent use.
//
// The Go runtime queues a woken goroutine behind its waker, and another thread takes it only after a delay.
// So a thread that has just had a job stays warm: it sleeps on a futex of its own.
type threadPool struct {
	// isIdle means that no thread stays warm.
	isIdle *atomic.Bool

	mutex cpu.SpinMutex
	// warm and parked are stacks.
	warm, parked []*thread
	isClosed     bool
}

type thread struct {
	// next is set before signal or resume wakes the thread.
	next    job
	signal  cpu.Signal
	resume  chan struct{}
	spinner cpu.Spinner
}

func (p *threadPool) start(next job) {
	p.mutex.Lock()
	isWarm := len(p.warm) > 0
	var t *thread
	if isWarm {
		t, p.warm = p.warm[len(p.warm)-1], p.warm[:len(p.warm)-1]
	} else if len(p.parked) > 0 {
		t, p.parked = p.parked[len(p.parked)-1], p.parked[:len(p.parked)-1]
	}
	p.mutex.Unlock()
	switch {
	case t == nil:
		go p.runJobs(&thread{next: next, resume: make(chan struct{}, 1)})
	case isWarm:
		t.next = next
		t.signal.Raise()
	default:
		t.next = next
		t.resume <- struct{}{}
	}
}

func (p *threadPool) runJobs(t *thread) {
	for hasJob := true; hasJob; {
		current := t.next
		t.next = job{}
		if current.worker != nil {
			current.worker.run(&t.spinner)
		} else {
			current.work()
		}
		// The thread is available before done runs, which often offloads the next step.
		isWarm := p.addWarm(t)
		if current.loop != nil {
			current.loop.Post(current.done)
		}
		hasJob = isWarm && p.sleepWarm(t) || p.park(t)
	}
}

func (p *threadPool) addWarm(t *thread) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || p.isIdle.Load() || len(p.warm) == maxWarmThreadCount {
		return false
	}
	p.warm = append(p.warm, t)
	return true
}

// sleepWarm reports whether t has got a job. Otherwise it is no longer warm.
func (p *threadPool) sleepWarm(t *thread) (hasJob bool) {
	for deadline := readMonotonic() + warmDuration; !hasJob; {
		t.spinner.RescheduleIfDue(readMonotonic())
		hasJob = t.signal.Wait(cpu.MaxKernelSleep)
		if !hasJob && readMonotonic() > deadline && p.removeWarm(t) {
			return false
		}
	}
	return true
}

// removeWarm returns false if start has taken t.
func (p *threadPool) removeWarm(t *thread) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.warm, t)
	if index >= 0 {
		p.warm = slices.Delete(p.warm, index, index+1)
	}
	return index >= 0
}

// park reports whether t has got a job. Otherwise its goroutine must end.
func (p *threadPool) park(t *thread) bool {
	t.spinner.Release()
	p.mutex.Lock()
	isKept := !p.isClosed && len(p.parked) < maxParkedThreadCount
	if isKept {
		p.parked = append(p.parked, t)
	}
	p.mutex.Unlock()
	if isKept {
		_, isKept = <-t.resume
	}
	return isKept
}

func (p *threadPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, t := range p.parked {
		close(t.resume)
	}
	p.parked, p.isClosed = nil, true
}
