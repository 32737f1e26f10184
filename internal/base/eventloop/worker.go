package eventloop

import (
	"slices"
	"time"

	syscpu "golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/cpu"
)

// yieldInterval is how often a spinning worker offers its CPU to other threads, such as the kernel's that serve its disk I/O.
const yieldInterval = 40 * time.Microsecond

type workerState uint8

const (
	// asleep lasts until a spare worker has woken.
	asleep workerState = iota
	polling
	inSmallTurn
	inBulkTurn
	// detached means that the worker runs a turn, but is no longer one of the group's workers.
	detached
	// dismissed ends the worker's goroutine.
	dismissed
)

// worker is a goroutine that polls and runs turns. Except for wake, run and relax, its methods hold the group's mutex on entry and exit.
type worker struct {
	group  *Group
	signal cpu.Signal

	// The group's mutex guards these.
	state     workerState
	turnStart time.Duration

	// Other workers read the fields above while this one writes those below.
	_       syscpu.CacheLinePad
	spinner cpu.Spinner
	// index is the number of workers that existed at its creation.
	index int
	// now is the latest reading of the monotonic clock.
	now    time.Duration
	turn   turnState
	events eventBuffer
	// requests is the memory of dispatchAndLock.
	requests []turnRequest
}

func (w *worker) isInTurn() bool { return w.state == inSmallTurn || w.state == inBulkTurn }

// wake follows the group's addWorker. It does nothing if w is nil.
func (w *worker) wake() {
	if w != nil {
		w.signal.Raise()
	}
}

func (w *worker) run() {
	defer w.spinner.Release()
	for isDismissed := false; !isDismissed; {
		w.spinner.WaitForSignal(&w.signal)
		w.now = readMonotonic()
		w.group.mutex.Lock()
		if w.state == asleep {
			w.state = polling
		}
		for w.state == polling {
			w.runStep()
		}
		isDismissed = w.state == dismissed
		w.group.mutex.Unlock()
	}
}

func (w *worker) runStep() {
	g := w.group
	if g.hasSleeper { // Polling could take the event that must wake that worker.
		g.retireWorker(w)
		return
	}
	for g.timers.pending.getEarliest() <= w.now {
		g.scheduleLocked(g.timers.pending.popExpired(), w.now)
	}
	if g.ready.isPollDue(g.pollTime, w.now) {
		w.spinUntil(0)
	}
	if !g.ready.isEmpty() {
		w.runTurn(g.ready.pop(w))
		return
	}
	spinDeadline := g.policy.getSpinDeadline(slices.Index(g.workers, w))
	switch {
	case w.now < spinDeadline && !g.isClosed:
		w.spinUntil(spinDeadline)
	case g.isClosed || g.canRetire(w):
		g.retireWorker(w)
	default:
		g.detachSlowWorkers(w.now)
		w.sleepUntilEvent()
	}
}

func (w *worker) runTurn(request turnRequest) {
	g, loop := w.group, request.loop
	if request.background.avoidsWorkersLocked() {
		w.offloadTurn(request.background)
		return
	}
	added := g.recordTurnStart(w)
	g.mutex.Unlock()
	added.wake()

	loop.beginTurn(w, &w.turn, w.now)
	loop.runTurn()
	expectsInput, hasFinalCalls := loop.expectsInput, len(w.turn.finalCalls) > 0
	next := loop.endTurn()
	if hasFinalCalls {
		g.schedule(next)
		next = turnRequest{}
		w.turn.runFinalCalls()
	}

	w.now = readMonotonic()
	g.mutex.Lock()
	g.scheduleLocked(next, w.now)
	if w.state == detached {
		w.rejoinWorkers()
		return
	}
	duration := w.now - w.turnStart
	if request.slack > backgroundSlack {
		duration = 0
	}
	g.policy.recordTurnEnd(w.now, duration, w.state == inBulkTurn)
	g.leaveTurn(w, polling)
	if hasFinalCalls {
		g.policy.recordSubmission(w.now)
	}
	if expectsInput {
		g.policy.recordDemand(slices.Index(g.workers, w)+1, w.now+standbyDuration)
	}
	if w.spinner.IsRelaxDue(w.now) { // A saturated worker never spins.
		isIdle := g.policy.isIdle()
		g.mutex.Unlock()
		w.relax(isIdle)
		g.mutex.Lock()
	}
}

// rejoinWorkers follows the turn of a detached worker.
func (w *worker) rejoinWorkers() {
	g := w.group
	g.detachedTurnCount--
	w.state, g.workers = polling, append(g.workers, w)
	if !g.ready.isEmpty() && g.claimInterrupt() {
		g.poller.interrupt()
	}
}

// offloadTurn passes the turn of a background loop to its thread.
func (w *worker) offloadTurn(thread *backgroundThread) {
	g := w.group
	thread.acceptLoopLocked()
	g.mutex.Unlock()
	thread.signal.Raise()
	w.now = readMonotonic()
	g.mutex.Lock()
}

// relax lets other threads and goroutines run. Unless isIdle, the worker needs a CPU of its own.
func (w *worker) relax(isIdle bool) {
	w.spinner.Relax()
	if !isIdle {
		w.spinner.Reserve()
	}
	w.now = readMonotonic()
}

// spinUntil releases the mutex until there are events, a loop becomes ready, a timer expires or deadline
// passes. It polls at least once. Spinning workers never wait for each other, since any may lose its CPU.
func (w *worker) spinUntil(deadline time.Duration) {
	g := w.group
	deadline = min(deadline, g.timers.pending.getEarliest())
	pushCount := g.ready.pushCount.Load()
	g.mutex.Unlock()
	var events []unix.EpollEvent
	for yieldTime := w.now + yieldInterval/4; ; {
		events = g.poller.poll(&w.events)
		w.now = readMonotonic()
		if len(events) > 0 || g.ready.pushCount.Load() != pushCount || w.now >= deadline {
			break
		}
		if w.now >= yieldTime {
			w.relax(false)
			yieldTime = w.now + yieldInterval
		}
	}
	w.dispatchAndLock(events)
}

// sleepUntilEvent is for the only worker that is awake. Unless the node is idle, that keeps its CPU and its Go processor.
func (w *worker) sleepUntilEvent() {
	g := w.group
	isIdle := g.policy.isIdle()
	if isIdle {
		g.watchdog.disarm()
	}
	g.setAlarm(w.now)
	g.hasSleeper, g.isInterrupted = true, false
	g.mutex.Unlock()
	if isIdle {
		w.spinner.Release()
	} else {
		w.spinner.RescheduleIfDue(w.now)
		w.spinner.Reserve()
	}
	events := g.poller.wait(&w.events, isIdle)
	w.now = readMonotonic()
	w.dispatchAndLock(events)
	g.hasSleeper = false
}
