package eventloop

import (
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/cpu"
)

// yieldInterval is how often a spinning worker offers its CPU to other threads, such as the kernel's that serve its disk I/O.
const yieldInterval = 40 * time.Microsecond

// worker polls and runs turns. Except for run and relax, its methods hold the group's mutex on entry and exit.
type worker struct {
	group *Group
	// isAvailable means that the worker is awake, and is not in a bulk turn.
	isAvailable bool
	spinner     *cpu.Spinner
	// now is the latest reading of the monotonic clock.
	now    time.Duration
	turn   turnState
	events eventBuffer
}

// run returns once the worker is no longer needed. spinner is that of its thread.
func (w *worker) run(spinner *cpu.Spinner) {
	g := w.group
	w.spinner = spinner
	w.now = readMonotonic()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	w.isAvailable = true
	for w.runStep() {
	}
	w.isAvailable = false
	g.workerCount--
	g.freeWorkers = append(g.freeWorkers, w)
}

// runStep returns false if the worker is no longer needed.
func (w *worker) runStep() bool {
	g := w.group
	g.timers.postExpired(w.now)
	if !g.ready.isEmpty() && w.now-g.pollTime > handOverDelay && !g.hasSleeper {
		w.spinUntil(0)
	}
	if loop := g.ready.take(w, w.now); loop != nil {
		w.runTurn(loop)
		return true
	}
	hasOtherPoller, spinDeadline := g.workerCount > g.busyCount+1, g.policy.getSpinDeadline(cpu.IsCrowded())
	switch {
	case !g.ready.isEmpty():
		w.spinUntil(g.ready.getFirstReadyTime() + handOverDelay)
	case g.isClosed, g.hasSleeper:
		return false
	case hasOtherPoller && (g.workerCount > g.policy.getWorkerLimit(w.now) || w.now >= spinDeadline):
		return false
	case w.now < spinDeadline:
		w.spinUntil(spinDeadline)
	default:
		w.sleepUntilEvent()
	}
	return true
}

func (w *worker) runTurn(loop *Loop) {
	g := w.group
	if loop.background != nil && !loop.background.isUrgent && g.policy.isDense() {
		w.offloadTurn(loop)
		return
	}
	start, isHeavy := w.now, loop.isHeavy(w.now)
	loop.beginTurnLocked(&w.turn, start)
	spare := g.recordTurnStart(start, isHeavy)
	g.mutex.Unlock()
	spare.deliver()

	loop.runTurn()

	w.now = readMonotonic()
	g.mutex.Lock()
	g.policy.recordTurnEnd(w.now, w.now-start, loop.work.turnBytes)
	loop.endTurnLocked(w.now)
	g.busyCount--
	if isHeavy {
		g.heavyCount--
	}
	w.isAvailable = true
	if w.spinner.IsRescheduleDue(w.now) { // A saturated worker never spins.
		isIdle := g.policy.isIdle(w.now)
		g.mutex.Unlock()
		w.relax(isIdle)
		g.mutex.Lock()
	}
}

// offloadTurn passes the turn of a background loop to a thread.
func (w *worker) offloadTurn(loop *Loop) {
	g := w.group
	loop.beginTurnLocked(&loop.background.turn, w.now)
	g.backgroundTurnCount++
	loop.worker = nil
	g.mutex.Unlock()
	g.jobThreads.start(job{work: loop.background.runFn})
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

// spinUntil releases the mutex until there are events, a loop becomes ready, a timer expires or deadline passes. It polls
// at least once, unless another worker sleeps for the events. Spinning workers never wait for each other, since any may lose its CPU.
func (w *worker) spinUntil(deadline time.Duration) {
	g := w.group
	deadline = min(deadline, g.timers.getEarliest())
	pushCount, canPoll := g.ready.pushCount.Load(), !g.hasSleeper
	g.mutex.Unlock()
	var events []unix.EpollEvent
	for yieldTime := w.now + yieldInterval/4; ; {
		if canPoll {
			events = g.poller.poll(&w.events)
		}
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

// sleepUntilEvent makes the worker the only one that polls, so that no other takes the event that must wake it.
// Under load it sleeps in the kernel, which wakes it fastest. An idle worker parks, so that the Go runtime sleeps too.
func (w *worker) sleepUntilEvent() {
	g := w.group
	isIdle, deadline := g.policy.isIdle(w.now), w.now+cpu.MaxKernelSleep
	if isIdle {
		deadline = never
		g.isIdle.Store(true)
	}
	if isIdle && g.busyCount == 0 {
		g.watchdog.disarm()
	}
	g.setAlarm(deadline, w.now)
	g.hasSleeper, g.isInterrupted, w.isAvailable = true, false, false
	g.mutex.Unlock()
	var events []unix.EpollEvent
	if isIdle {
		w.spinner.Release()
		events = g.poller.park(&w.events)
	} else {
		w.spinner.RescheduleIfDue(w.now)
		w.spinner.Reserve()
		events = g.poller.wait(&w.events)
	}
	w.now = readMonotonic()
	g.mutex.Lock()
	g.hasSleeper, w.isAvailable = false, true
	g.dispatchLocked(events, w.now)
}
