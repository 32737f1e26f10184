package eventloop

import (
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/cpu"
)

const (
	// pollInterval bounds how long a non-empty ready queue postpones polling.
	pollInterval = 30 * time.Microsecond
	// After a longTurn a worker yields its CPU, since it may never reach its spin loop.
	// Yielding after short turns as well made p99 worse under fio.
	longTurn = 100 * time.Microsecond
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

// worker is a goroutine that polls and runs turns. It is never locked to a thread,
// because callbacks resume coroutines. Its methods hold the group's mutex on entry and exit.
type worker struct {
	group    *Group
	resume   chan struct{}
	state    workerState
	isInTurn bool
	spinner  cpu.Spinner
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
	for !g.isReleased && w.runStep() {
	}
	g.stateCounts[w.state]--
	delete(g.workers, w)
	g.mutex.Unlock()
}

// runStep returns false if the worker must exit.
func (w *worker) runStep() bool {
	g := w.group
	now := readMonotonic()
	g.spin.update(now)
	if g.stateCounts[active] > g.getWorkerLimit() {
		g.watchdog.postpone(now)
		return w.waitUntilResumed()
	}
	if !g.isPolling.Load() && !g.isClosed && (g.ready.head == nil || now-g.pollTime > pollInterval) {
		now = w.pollEvents(now)
		if g.ready.head == nil {
			return true
		}
	}
	if loop := g.ready.pop(); loop != nil {
		w.runTurn(loop, now)
		return true
	}
	return w.spinAsFollower(now) || w.waitUntilResumed()
}

func (w *worker) runTurn(loop *Loop, start time.Duration) {
	g := w.group
	w.isInTurn = true
	loop.beginTurnLocked()
	loop.turnTime = max(loop.turnTime, start)
	g.watchdog.postpone(start)
	wakeUp, isBusy, isSpinning := g.planWakeUp(), g.spin.isBusy, g.spin.window > 0
	g.mutex.Unlock()
	wakeUp.deliver()

	loop.runTurn()

	duration := readMonotonic() - start
	g.mutex.Lock()
	loop.endTurnLocked()
	g.spin.addTurn(duration, &loop.countedPeriodStart)
	w.isInTurn = false
	w.setState(active)
	if isBusy {
		g.mutex.Unlock()
		if isSpinning && duration > longTurn {
			w.spinner.Relax()
		}
		w.spinner.Reschedule()
		g.mutex.Lock()
	}
}

// spinUntil spins, without the mutex, until isReady holds or the spin window has passed since start.
func (w *worker) spinUntil(start time.Duration, isReady func() bool) {
	deadline := start + w.group.spin.window
	w.group.mutex.Unlock()
	for !isReady() && readMonotonic() < deadline {
		w.spinner.Relax()
	}
	w.group.mutex.Lock()
}

// pollEvents dispatches the available events, waiting for one if no loop is ready. It returns the time.
func (w *worker) pollEvents(now time.Duration) time.Duration {
	g := w.group
	g.isPolling.Store(true)
	var events []unix.EpollEvent
	w.spinUntil(now, func() bool {
		events = g.poller.poll()
		return len(events) > 0 || g.ready.length.Load() > 0
	})
	if len(events) == 0 && g.ready.head == nil && !g.isClosed {
		events = w.sleepUntilEvent()
	}
	g.dispatchLocked(events)
	g.isPolling.Store(false)
	g.pollTime = readMonotonic()
	return g.pollTime
}

// sleepUntilEvent may return no events.
func (w *worker) sleepUntilEvent() (events []unix.EpollEvent) {
	g := w.group
	wait := g.poller.wait
	g.isPollerAsleep = true
	switch {
	case !g.spin.isBusy:
		if wait = g.poller.park; g.stateCounts[active] == 1 {
			g.watchdog.disarm()
		}
	case !g.spin.isContended:
		wait = g.poller.waitOnThisCPU
	}
	g.mutex.Unlock()
	events = wait()
	g.mutex.Lock()
	g.isPollerAsleep = false
	return events
}

// spinAsFollower waits to replace the poller as soon as that starts a turn. It
// returns false if the worker should become idle instead.
func (w *worker) spinAsFollower(now time.Duration) bool {
	g := w.group
	hasWork := func() bool { return !g.isPolling.Load() || g.ready.length.Load() > 0 }
	if g.isClosed {
		return false
	}
	w.spinUntil(now, hasWork)
	// Before the end of the window, no work means that another follower was faster.
	return hasWork() || readMonotonic() < now+g.spin.window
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
	g.mutex.Lock()
	return true
}
