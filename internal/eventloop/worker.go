package eventloop

import (
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/cpu"
)

const (
	// pollInterval bounds how long ready loops postpone polling.
	pollInterval = 5 * time.Microsecond
	// yieldInterval is how often a spinning worker offers its CPU to other threads.
	yieldInterval = 10 * time.Microsecond
	// After a longTurn a worker yields its CPU, since it may never reach its spin loop.
	// Yielding after short turns as well made p99 worse under fio.
	longTurn = 100 * time.Microsecond
	// maxBusySleep bounds a sleep that the Go runtime does not know of.
	maxBusySleep = 4 * time.Millisecond
)

type workerState uint8

const (
	// idle workers wait on their resume channel.
	idle workerState = iota
	// active workers poll, wait to poll, or run a turn.
	active
	// stalled workers are in a turn that outlasted the watchdog.
	stalled
	workerStateCount
)

// worker is a goroutine that polls and runs turns. It is not locked to a thread,
// because callbacks resume coroutines. Its methods hold the group's mutex on entry and exit.
type worker struct {
	group    *Group
	resume   chan struct{}
	state    workerState
	isInTurn bool
	spinner  cpu.Spinner
	// now is the latest reading of the monotonic clock, and turnEnd the end of the latest turn.
	now, turnEnd time.Duration
}

func (w *worker) setState(state workerState) {
	w.group.stateCounts[w.state]--
	w.group.stateCounts[state]++
	w.state = state
}

func (w *worker) run() {
	g := w.group
	<-w.resume
	g.mutex.Lock()
	for w.now = readMonotonic(); !g.isReleased && w.runStep(); {
	}
	w.setState(idle)
	g.stateCounts[idle]--
	delete(g.workers, w)
	g.mutex.Unlock()
}

// runStep returns false if the worker must exit.
func (w *worker) runStep() bool {
	g := w.group
	if g.policy.update(w.now) {
		g.hasSpareWorkers.Store(g.policy.workerCount > 1 && g.policy.window > 0)
	}
	if g.stateCounts[active] > g.getWorkerLimit() {
		g.watchdog.postpone(w.now)
		return w.waitUntilResumed()
	}
	g.timers.postExpired(w.now)
	canPoll := !g.isPolling.Load() && !g.isClosed
	if canPoll && (!g.ready.isEmpty() && w.now-g.pollTime > pollInterval || g.ready.isEmpty() && g.timers.idle.Len() > 0) {
		g.isPolling.Store(true)
		g.mutex.Unlock()
		events := g.poller.poll()
		g.mutex.Lock()
		g.dispatchLocked(events, w.now)
		g.isPolling.Store(false)
	}
	isIdle := g.ready.isEmpty() && g.timers.idle.Len() > 0 && !g.isClosed
	if isIdle {
		g.timers.postIdle(w.now)
	}
	switch loop := g.ready.take(w, w.now); {
	case loop != nil:
		w.runTurn(loop, isIdle)
	case isIdle:
	case canPoll:
		w.awaitEvents()
	case g.ready.isEmpty() && (g.isClosed || w.now-max(w.turnEnd, g.pollTime) >= g.policy.window):
		return w.waitUntilResumed()
	default:
		w.spinUntil(max(w.turnEnd, g.pollTime)+g.policy.window, func() bool { return !g.isPolling.Load() })
	}
	return true
}

// runTurn does not count an idle turn as load, since it only replaces spinning or sleep.
func (w *worker) runTurn(loop *Loop, isIdle bool) {
	g, start := w.group, w.now
	w.isInTurn = true
	loop.beginTurnLocked(start)
	g.watchdog.postpone(start)
	wakeUp, isBusy, isSpinning := g.planWakeUp(), g.policy.isBusy, g.policy.window > 0
	g.mutex.Unlock()
	wakeUp.deliver()

	loop.runTurn()

	w.now = readMonotonic()
	g.mutex.Lock()
	loop.endTurnLocked(w.now)
	if w.isInTurn = false; !isIdle {
		g.policy.addTurn(w.now-start, &loop.countedPeriodStart)
		w.turnEnd = w.now
	}
	w.setState(active)
	if isLong := isSpinning && w.now-start > longTurn; isLong || (isBusy || isIdle) && w.spinner.IsRescheduleDue(w.now) {
		g.mutex.Unlock()
		w.spinner.Relax()
		w.now = readMonotonic()
		g.mutex.Lock()
	}
}

// spinUntil releases the mutex until isDone holds, a loop becomes ready or may be stolen, a timer
// expires, or deadline passes. It tests isDone at least once.
func (w *worker) spinUntil(deadline time.Duration, isDone func() bool) {
	g := w.group
	if !g.ready.isEmpty() {
		deadline = g.ready.getStealTime()
	}
	deadline = min(deadline, g.timers.getEarliest())
	pushCount := g.ready.pushCount.Load()
	g.mutex.Unlock()
	for yieldTime := w.now; ; {
		isOver := isDone() || g.ready.pushCount.Load() != pushCount
		if w.now = readMonotonic(); isOver || w.now >= deadline {
			break
		}
		if w.now >= yieldTime {
			w.spinner.Relax()
			yieldTime = w.now + yieldInterval
		}
	}
	g.mutex.Lock()
}

// awaitEvents makes the worker the poller until it has events or other work, and sometimes returns earlier.
func (w *worker) awaitEvents() {
	g := w.group
	g.isPolling.Store(true)
	var events []unix.EpollEvent
	if deadline := w.turnEnd + g.policy.window; w.now < deadline || !g.ready.isEmpty() {
		w.spinUntil(deadline, func() bool {
			events = g.poller.poll()
			return len(events) > 0
		})
	} else {
		events = w.sleepUntilEvent()
	}
	g.dispatchLocked(events, w.now)
	g.isPolling.Store(false)
}

// sleepUntilEvent may return no events.
func (w *worker) sleepUntilEvent() (events []unix.EpollEvent) {
	g := w.group
	isBusy, deadline := g.policy.isBusy, never
	// The runtime needs a processor for its other goroutines.
	hasSpareCPUs := !g.policy.isContended && g.stateCounts[active]+g.stateCounts[stalled]+2 <= g.policy.cpuCount
	if isBusy {
		deadline = w.now + maxBusySleep
	} else if g.stateCounts[active] == 1 {
		g.watchdog.disarm()
	}
	g.timers.setAlarm(deadline, w.now)
	g.isPollerAsleep = true
	g.mutex.Unlock()
	switch {
	case !isBusy:
		events = g.poller.park()
	case hasSpareCPUs:
		w.spinner.RunPinned(func() { events = g.poller.waitUnannounced() })
	default:
		events = g.poller.wait()
	}
	w.now = readMonotonic()
	g.mutex.Lock()
	g.isPollerAsleep = false
	return events
}

// waitUntilResumed returns false if the worker must exit.
func (w *worker) waitUntilResumed() bool {
	g := w.group
	if g.isClosed {
		return false
	}
	w.setState(idle)
	g.idleWorkers = append(g.idleWorkers, w)
	g.mutex.Unlock()
	<-w.resume
	w.now = readMonotonic()
	g.mutex.Lock()
	return true
}
