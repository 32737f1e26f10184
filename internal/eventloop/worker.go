package eventloop

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/cpu"
	"twindisk/internal/tune"
)

// yieldInterval is how often a spinning worker offers its CPU to other threads, such as the kernel's that serve its disk I/O.
const yieldInterval = 40 * time.Microsecond

// worker is a goroutine that polls and runs turns. Except for wake, run and relax, its methods hold the group's mutex on entry and exit.
type worker struct {
	group *Group
	id    int //T
	// signal ends the sleep of a spare worker, and isDismissed then ends its goroutine.
	signal      cpu.Signal
	isDismissed bool

	// The group's mutex guards these. isAvailable means that the worker is awake, and is not in a bulk turn.
	// isReplaced means that the watchdog has removed it from the group's workers until its turn ends.
	isAvailable, isBusy, isReplaced bool
	// chunkCount is the bulk work that the running turn has announced, and 0 in a small turn.
	chunkCount int

	_       [64]byte
	spinner cpu.Spinner
	// now is the latest reading of the monotonic clock.
	now    time.Duration
	turn   turnState
	events eventBuffer
}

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
		if tune.Tracing {
			tune.Trace('^', w.id, cpu.GetIndex())
		}
		w.now = readMonotonic()
		w.group.mutex.Lock()
		for w.isAvailable = !w.isDismissed; w.isAvailable; {
			w.runStep()
		}
		isDismissed = w.isDismissed
		w.group.mutex.Unlock()
		tune.Trace('v', w.id, 0)
	}
}

func (w *worker) runStep() {
	g := w.group
	g.timers.pending.postExpired(w.now)
	if !g.ready.isEmpty() && w.now-g.pollTime > handOverDelay {
		w.spinUntil(0)
	}
	loop := g.ready.take(w, w.now)
	if loop != nil {
		w.runTurn(loop)
		return
	}
	spinDeadline := g.policy.getSpinDeadline(slices.Index(g.workers, w), cpu.IsCrowded())
	switch {
	case !g.ready.isEmpty():
		w.spinUntil(w.now + handOverDelay/4)
	case w.now < spinDeadline && !g.isClosed:
		w.spinUntil(spinDeadline)
	case len(g.workers) > 1 || g.isClosed:
		g.removeWorker(w)
	default:
		w.sleepUntilEvent()
	}
}

func (w *worker) runTurn(loop *Loop) {
	g := w.group
	if loop.avoidsWorkersLocked() {
		w.offloadTurn(loop)
		return
	}
	start := w.now
	loop.beginTurnLocked(&w.turn, start)
	w.isBusy = true
	added := g.recordTurnStart(start)
	g.mutex.Unlock()
	added.wake()

	tune.Trace('[', w.id, loop.id)
	loop.runTurn()
	tune.Trace(']', w.id, loop.announcedBytes>>10)

	w.now = readMonotonic()
	g.mutex.Lock()
	kind := min(w.chunkCount, 1) //T
	if loop.id == 3 {
		kind = 2
	} else if loop.id > 3 && loop.id < 12 {
		kind = 3
	} //T
	tune.Stage('Q', kind, int64(start-loop.readyTime))   //T
	tune.Stage('T', kind, int64(w.now-start))            //T
	tune.Sums[kind].Add(int64(min(w.now-start, 500000))) //T
	loop.endTurnLocked(w.now)
	if w.isReplaced {
		w.endReplacedTurn()
		return
	}
	w.endTurn(w.now-start, loop.expectsInput)
	if w.spinner.IsRescheduleDue(w.now) { // A saturated worker never spins.
		isIdle := g.policy.isIdle()
		g.mutex.Unlock()
		w.relax(isIdle)
		g.mutex.Lock()
	}
}

func (w *worker) endTurn(duration time.Duration, expectsInput bool) {
	g := w.group
	if w.chunkCount > 0 {
		duration = duration * time.Duration(tMeter.Get()) / 2
		if count := g.countBulkWorkers(); count > 1 {
			g.policy.recordDemand(count, w.now)
		}
	}
	if expectsInput {
		g.policy.recordDemand(slices.Index(g.workers, w)+1, w.now)
	}
	g.policy.recordTurnEnd(w.now, duration)
	g.busyCount, g.chunkCount = g.busyCount-1, g.chunkCount-w.chunkCount
	w.isAvailable, w.isBusy, w.chunkCount = true, false, 0
}

// endReplacedTurn leaves the ready loops to the other workers, unless Close has ended those.
func (w *worker) endReplacedTurn() {
	g := w.group
	g.detachedTurnCount--
	w.isAvailable, w.isBusy, w.isReplaced, w.chunkCount = true, false, false, 0
	if len(g.workers) == 0 {
		g.workers = append(g.workers, w)
		return
	}
	g.removeWorker(w)
	if g.claimInterrupt() {
		g.poller.interrupt()
	}
}

// offloadTurn passes the turn of a background loop to its thread.
func (w *worker) offloadTurn(loop *Loop) {
	g := w.group
	loop.background.acceptLoopLocked()
	g.mutex.Unlock()
	loop.background.signal.Raise()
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
	g.mutex.Lock()
	g.dispatchLocked(events, w.now)
}

// sleepUntilEvent is for the only worker. Unless the node is idle, it keeps its CPU and its Go processor.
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
	tune.Trace('z', w.id, 0)
	events := g.poller.wait(&w.events, isIdle)
	tune.Trace('Z', w.id, 0)
	w.now = readMonotonic()
	g.mutex.Lock()
	g.hasSleeper = false
	g.dispatchLocked(events, w.now)
}
