package eventloop

import (
	"sync/atomic"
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
	// cpuIndex is the CPU on which the worker has run recently, or -1.
	cpuIndex atomic.Int32
	spinner  cpu.Spinner
	// now is the latest reading of the monotonic clock.
	now     time.Duration
	turnEnd time.Duration
	turn    turnState
	events  eventBuffer
}

func (w *worker) run() {
	g := w.group
	if used := g.listWorkerCPUs(); used.IsSet(cpu.GetIndex()) {
		w.spinner.SleepAvoiding(&used, func() {})
	}
	w.cpuIndex.Store(int32(cpu.GetIndex()))
	w.now = readMonotonic()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.spinnerCount--
	w.isAvailable, w.turnEnd = true, w.now
	trace('W', w.now, 0, g.workerCount)
	for w.runStep() {
	}
	w.cpuIndex.Store(-1)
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
	if hasOtherPoller {
		spinDeadline = min(spinDeadline, max(w.turnEnd+spareSpin, g.policy.transferEnd))
	}
	switch {
	case !g.ready.isEmpty():
		w.spinUntil(g.ready.getOldestTime() + stealDelay)
	case g.isClosed, g.hasSleeper:
		return false
	case hasOtherPoller && (g.workerCount > g.policy.getWorkerLimit(w.now) || w.now >= spinDeadline):
		return false
	case w.now < spinDeadline:
		w.spinUntil(min(spinDeadline, w.now+spareSpin))
	default:
		w.sleepUntilEvent()
	}
	return true
}

func (w *worker) runTurn(loop *Loop) {
	g := w.group
	if loop.background != nil && !loop.background.isUrgent && tuneBackground == 1 && g.policy.isDense() {
		w.offloadTurn(loop)
		return
	}
	isHeavy := loop.isHeavy(w.now)
	loop.beginTurnLocked(&w.turn, w.now)
	g.busyCount++
	g.policy.recordTurnStart(w.now)
	g.watchdog.postpone(w.now)
	if g.threads.isIdle.Load() && !g.policy.isIdle(w.now) {
		g.threads.isIdle.Store(false)
	}
	spare, start := wakeUp{}, w.now
	if isHeavy {
		g.heavyCount++
		g.policy.requireForBurst(g.heavyCount+1, w.now)
		spare = g.planSpareWorker(w.now)
	} else {
		spare = g.planForQueue(w.now)
	}
	g.mutex.Unlock()
	spare.deliver()

	loop.runTurn()
	trace('T', start, loop.traceID, loop.announcedBytes>>10)

	w.now = readMonotonic()
	g.mutex.Lock()
	g.policy.recordTurnEnd(w.now, w.now-start, loop.isBulk())
	loop.endTurnLocked(w.now)
	g.busyCount--
	if isHeavy {
		g.heavyCount--
	}
	w.turnEnd = w.now
	// A saturated worker never spins, but may share its CPU with a thread that it has woken.
	if w.spinner.IsRescheduleDue(w.now) || w.now-start > 100*time.Microsecond && tuneRelax == 1 {
		g.mutex.Unlock()
		w.relax()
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
	g.threads.start(job{work: loop.background.runFn})
	w.now = readMonotonic()
	g.mutex.Lock()
}

// relax lets other threads and goroutines run. The caller does not hold the mutex.
func (w *worker) relax() {
	isDue := w.spinner.IsRescheduleDue(w.now)
	isDisplaced := w.spinner.Relax()
	if isDue || isDisplaced {
		w.cpuIndex.Store(int32(cpu.GetIndex()))
	}
	isContended := isDisplaced && contentionBackoff > 0 && isMachineCrowded()
	if readMonotonic()-w.now > 30*time.Microsecond {
		trace('Y', w.now, 0, 0)
	}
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
		if traceEvents != nil && readMonotonic()-w.now > 50*time.Microsecond {
			trace('P', w.now, 0, 0)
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
		w.spinner.SleepOnOwnCPU(canPin, func() { events = g.poller.wait(&w.events) })
	}
	w.cpuIndex.Store(int32(cpu.GetIndex()))
	trace('S', w.now, 0, 0)
	w.now = readMonotonic()
	g.mutex.Lock()
	g.hasSleeper, w.isAvailable = false, true
	g.dispatchLocked(events, w.now)
}
