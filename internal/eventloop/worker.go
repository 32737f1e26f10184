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
	// active workers spin, sleep for events, or run a turn.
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
	// now is the latest reading of the monotonic clock.
	now    time.Duration
	events eventBuffer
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
	canPoll := !g.hasSleeper && !g.isClosed
	if canPoll && (!g.ready.isEmpty() && w.now-g.pollTime > pollInterval || g.ready.isEmpty() && g.timers.idle.Len() > 0) {
		w.spinUntil(0)
	}
	isIdle := g.ready.isEmpty() && g.timers.idle.Len() > 0 && !g.isClosed
	if isIdle {
		g.timers.postIdle(w.now)
	}
	switch loop := g.ready.take(w, w.now); {
	case loop != nil:
		w.runTurn(loop, isIdle)
	case isIdle:
	case !g.ready.isEmpty():
		w.spinUntil(g.ready.getStealTime())
	case canPoll && w.now < g.turnEnd+g.policy.window:
		w.spinUntil(g.turnEnd + g.policy.window)
	case !g.hasSleeper && !g.isClosed && g.spinnerCount == 0:
		w.sleepUntilEvent()
	default:
		return w.waitUntilResumed()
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
		g.turnEnd = max(g.turnEnd, w.now)
	}
	w.setState(active)
	if isLong := isSpinning && w.now-start > longTurn; isLong || (isBusy || isIdle) && w.spinner.IsRescheduleDue(w.now) {
		g.mutex.Unlock()
		w.spinner.Relax()
		w.now = readMonotonic()
		g.mutex.Lock()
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
		if w.now = readMonotonic(); len(events) > 0 || g.ready.pushCount.Load() != pushCount || w.now >= deadline {
			break
		}
		if w.now >= yieldTime {
			w.spinner.Relax()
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
	isBusy, deadline := g.policy.isBusy, never
	// The runtime needs a processor for its other goroutines.
	hasSpareCPUs := !g.policy.isContended && g.stateCounts[active]+g.stateCounts[stalled]+2 <= g.policy.cpuCount
	if isBusy {
		deadline = w.now + maxBusySleep
	} else if g.stateCounts[active] == 1 {
		g.watchdog.disarm()
	}
	g.timers.setAlarm(deadline, w.now)
	g.hasSleeper, g.isInterrupted = true, false
	g.mutex.Unlock()
	var events []unix.EpollEvent
	switch {
	case !isBusy:
		events = g.poller.park(&w.events)
	case hasSpareCPUs:
		w.spinner.RunPinned(func() { events = g.poller.waitUnannounced(&w.events) })
	default:
		events = g.poller.wait(&w.events)
	}
	w.now = readMonotonic()
	g.mutex.Lock()
	g.hasSleeper = false
	g.dispatchLocked(events, w.now)
}

// waitUntilResumed returns false if the worker must exit.
func (w *worker) waitUntilResumed() bool {
	g := w.group
	if g.isClosed {
		return false
	}
	w.setState(idle)
	g.idleWorkers = append(g.idleWorkers, w)
	wakeUp := g.planWakeUp() // A loop may have become ready while this worker was spinning.
	g.mutex.Unlock()
	wakeUp.deliver()
	<-w.resume
	w.now = readMonotonic()
	g.mutex.Lock()
	return true
}
