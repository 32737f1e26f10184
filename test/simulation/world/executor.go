package world

import "time"

// Executor implements eventloop.Executor in virtual time.
type Executor struct {
	world   *World
	process *Process

	posted, spare, deferred []func()
	isScheduled, isClosed   bool
	boundRunBatch           func()
}

// NewExecutor returns a new event loop of the process.
func (p *Process) NewExecutor() *Executor {
	executor := &Executor{world: p.world, process: p}
	executor.boundRunBatch = executor.runBatch
	return executor
}

// Post implements eventloop.Executor. The simulation may also call it from outside.
func (e *Executor) Post(callback func()) {
	if e.isClosed {
		return
	}
	e.posted = append(e.posted, callback)
	if !e.isScheduled {
		e.isScheduled = true
		e.world.schedule(e.world.DrawDelay(e.world.config.SchedulingDelay), event{process: e.process, callback: e.boundRunBatch})
	}
}

// PostDeferrable implements eventloop.Executor. The world already runs executors in any order.
func (e *Executor) PostDeferrable(_ time.Duration, callback func()) { e.Post(callback) }

// GetWorkerIndex implements eventloop.Executor.
func (e *Executor) GetWorkerIndex() int { return 0 }

// ExpectInput implements eventloop.Executor.
func (e *Executor) ExpectInput() { e.assertCurrent("Executor.ExpectInput") }

// AnnounceWork implements eventloop.Executor. Callbacks take no virtual time.
func (e *Executor) AnnounceWork(int) { e.assertCurrent("Executor.AnnounceWork") }

// Defer implements eventloop.Executor.
func (e *Executor) Defer(callback func()) {
	e.assertCurrent("Executor.Defer")
	e.deferred = append(e.deferred, callback)
}

// After implements eventloop.Executor. delay is measured on the host's clock.
func (e *Executor) After(delay time.Duration, callback func()) {
	lateness := e.world.DrawDelay(e.world.config.SchedulingDelay)
	e.schedule(e.process.Host.convertToTrueTime(max(delay, 0))+lateness, callback)
}

// Offload implements eventloop.Executor. work runs in one later instant, and done
// follows once the time that work's blocking calls would have taken has elapsed.
func (e *Executor) Offload(work, done func()) {
	w := e.world
	w.schedule(w.DrawDelay(w.config.OffloadDelay), event{process: e.process, callback: func() {
		w.blockedTime, w.blockingDisk = 0, nil
		work()
		delay := w.blockedTime + w.DrawDelay(w.config.OffloadDelay)
		if disk := w.blockingDisk; disk != nil {
			disk.hungCallbacks = append(disk.hungCallbacks, func() { e.schedule(delay, done) })
			return
		}
		e.schedule(delay, done)
	}})
}

// Now implements eventloop.Executor.
func (e *Executor) Now() time.Duration { return e.process.Host.Now() }

// Close drops later callbacks. Those already posted still run.
func (e *Executor) Close() { e.isClosed = true }

func (e *Executor) schedule(delay time.Duration, callback func()) {
	e.world.schedule(delay, event{process: e.process, executor: e, callback: callback})
}

// deliver adds callback to the scheduled batch, or else runs it as a batch at once.
func (e *Executor) deliver(callback func()) {
	if e.isClosed {
		return
	}
	e.posted = append(e.posted, callback)
	if !e.isScheduled {
		e.runBatch()
	}
}

func (e *Executor) runBatch() {
	batch := e.posted
	e.posted, e.isScheduled = e.spare[:0], false
	e.world.noteTurn(false)
	e.world.currentExecutor = e
	for index := 0; index < len(batch) && !e.process.isDead; index++ {
		batch[index]()
	}
	for index := 0; index < len(e.deferred) && !e.process.isDead; index++ {
		e.deferred[index]()
	}
	e.world.currentExecutor = nil
	e.world.noteTurn(true)
	e.spare, e.deferred = batch, e.deferred[:0]
}

func (e *Executor) assertCurrent(method string) {
	if e.world.currentExecutor != e {
		panic("world: " + method + " was called outside its executor")
	}
}

// getCurrentExecutor returns the running executor, which must belong to p. Callers
// use it to identify an executor that the code under test may have wrapped.
func (p *Process) getCurrentExecutor(method string) *Executor {
	executor := p.world.currentExecutor
	if executor == nil || executor.process != p {
		panic("world: " + method + " was called outside the executors of its process")
	}
	return executor
}
