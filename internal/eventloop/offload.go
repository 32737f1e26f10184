package eventloop

import "sync"

// maxIdleOffloaderCount bounds the goroutines kept after a burst of offloaded work.
const maxIdleOffloaderCount = 64

// job is one call of Offload.
type job struct {
	loop       *Loop
	work, done func()
}

// offloader runs blocking work on goroutines of its own, so that no worker leaves its CPU for it.
type offloader struct {
	mutex    sync.Mutex
	idle     []chan job
	isClosed bool
}

func (o *offloader) start(next job) {
	o.mutex.Lock()
	last := len(o.idle) - 1
	if last < 0 {
		o.mutex.Unlock()
		go o.run(next)
		return
	}
	jobs := o.idle[last]
	o.idle = o.idle[:last]
	o.mutex.Unlock()
	jobs <- next
}

func (o *offloader) run(next job) {
	jobs := make(chan job, 1)
	for isOpen := true; isOpen; next, isOpen = <-jobs {
		next.work()
		o.mutex.Lock()
		if o.isClosed || len(o.idle) == maxIdleOffloaderCount {
			close(jobs)
		} else {
			o.idle = append(o.idle, jobs)
		}
		o.mutex.Unlock()
		next.loop.Post(next.done)
	}
}

func (o *offloader) close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, jobs := range o.idle {
		close(jobs)
	}
	o.idle, o.isClosed = nil, true
}
