package eventloop

import (
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/cpu"
)

var (
	// pollInterval bounds how long ready loops postpone polling.
	pollInterval = 10 * time.Microsecond
	// yieldInterval is how often a spinning worker offers its CPU to other threads.
	yieldInterval = 10 * time.Microsecond
)

// worker polls and runs turns. It is not locked to a thread, because callbacks
// resume coroutines. Its methods hold the group's mutex on entry and exit.
type worker struct {
	group *Group
	runFn func()
	// isAvailable means that the worker is awake.
	isAvailable bool
	spinner     cpu.Spinner
	// now is the latest reading of the monotonic clock.
	now    time.Duration
	events eventBuffer
}

func (w *worker) run() {
	g := w.group
	w.now = readMonotonic()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.spinnerCount--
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
	if !g.ready.isEmpty() && w.now-g.pollTime > pollInterval && !g.hasSleeper {
		w.spinUntil(0)
	}
	if loop := g.ready.take(w, w.now); loop != nil {
		w.runTurn(loop)
		return true
	}
	hasOtherPoller, spinDeadline := g.workerCount > g.busyCount+1, g.policy.getSpinDeadline(w.now)
	switch {
	case !g.ready.isEmpty():
		w.spinUntil(g.ready.getOldestTime() + stealDelay)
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
	loop.beginTurnLocked(w.now)
	if loop.isBackground && tuneBackground == 1 && !g.policy.isIdle(w.now) {
		w.offloadTurn(loop)
		return
	}
	g.busyCount++
	g.policy.recordTurnStart(w.now)
	g.watchdog.postpone(w.now)
	if g.threads.isIdle.Load() && !g.policy.isIdle(w.now) {
		g.threads.isIdle.Store(false)
	}
	spare, start := g.planSpareWorker(w.now), w.now
	g.mutex.Unlock()
	spare.deliver()

	loop.runTurn()

	w.now = readMonotonic()
	g.mutex.Lock()
	g.policy.recordTurnEnd(w.now, w.now-start, loop.isBulk())
	loop.endTurnLocked(w.now)
	g.busyCount--
	// A saturated worker never spins, but may share its CPU with a thread that it has woken.
	if w.spinner.IsRescheduleDue(w.now) || w.now-start > 100*time.Microsecond && tuneRelax == 1 {
		g.mutex.Unlock()
		w.relax()
		g.mutex.Lock()
	}
}

// offloadTurn passes a turn that has begun to a thread.
func (w *worker) offloadTurn(loop *Loop) {
	g := w.group
	g.backgroundTurnCount++
	loop.worker = nil
	g.mutex.Unlock()
	g.threads.start(job{work: loop.runInBackgroundFn})
	w.now = readMonotonic()
	g.mutex.Lock()
}

// relax lets other threads and goroutines run. The caller does not hold the mutex.
func (w *worker) relax() {
	isContended := w.spinner.Relax() && contentionBackoff > 0 && isMachineCrowded()
	w.now = readMonotonic()
	if isContended {
		w.group.mutex.Lock()
		defer w.group.mutex.Unlock()
		w.group.policy.contendedUntil = w.now + contentionBackoff
	}
}

// spinUntil releases the mutex until there are events, a loop becomes ready, a timer expires or deadline passes. It polls
// at least once, unless another worker sleeps for the events. Spinning workers never wait for each other, since any may lose its CPU.
func (w *worker) spinUntil(deadline time.Duration) {
	g := w.group
	deadline = min(deadline, g.timers.getEarliest())
	pushCount, canPoll := g.ready.pushCount.Load(), !g.hasSleeper
	g.spinnerCount++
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
			w.relax()
			yieldTime = w.now + yieldInterval
		}
	}
	g.mutex.Lock()
	g.spinnerCount--
	g.dispatchLocked(events, w.now)
}

// sleepUntilEvent makes the worker the only one that polls, so that no other takes the event that must wake it.
func (w *worker) sleepUntilEvent() {
	g := w.group
	isIdle, canPin := g.policy.isIdle(w.now), w.now >= g.policy.contendedUntil && tunePin == 1
	if isIdle {
		g.threads.isIdle.Store(true)
		g.watchdog.disarm()
		g.timers.setAlarm(never, w.now)
	} else {
		g.timers.setAlarm(w.now+cpu.MaxKernelSleep, w.now)
	}
	g.hasSleeper, g.isInterrupted, w.isAvailable = true, false, false
	g.mutex.Unlock()
	var events []unix.EpollEvent
	if isIdle {
		events = g.poller.park(&w.events)
	} else {
		w.spinner.Sleep(canPin, func() { events = g.poller.wait(&w.events) })
	}
	w.now = readMonotonic()
	g.mutex.Lock()
	g.hasSleeper, w.isAvailable = false, true
	g.dispatchLocked(events, w.now)
}
