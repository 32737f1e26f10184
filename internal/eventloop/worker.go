package eventloop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pollInterval bounds how long a non-empty ready queue postpones polling.
	pollInterval = 50 * time.Microsecond
	// yieldInterval is shorter than the runtime's 10 ms time slice. A goroutine that exceeds
	// the slice loses its P in its next system call, after which the runtime's monitor thread
	// wakes every 20 µs. Yielding also runs the timers and goroutines queued on that P.
	yieldInterval = 4 * time.Millisecond
	// maxIdleWorkerCount bounds the goroutines kept after a burst of offloaded work.
	maxIdleWorkerCount = 256
)

type workerState uint8

const (
	// idle workers wait on their resume channel.
	idle workerState = iota
	// available workers will soon take a task: they are waking, or in a short turn.
	available
	polling
	runningLongTurn
	offloading
	// stalled workers are in a turn that outlasted the watchdog.
	stalled
	workerStateCount
)

// worker is a goroutine that polls and runs tasks. It is never locked to a thread,
// because callbacks resume coroutines. Unless stated otherwise, its methods
// hold the group's mutex on entry and exit.
type worker struct {
	group     *Group
	resume    chan struct{}
	state     workerState
	isInTurn  bool
	yieldTime time.Duration
}

func (w *worker) setState(state workerState) {
	w.group.stateCounts[w.state]--
	w.group.stateCounts[state]++
	w.state = state
}

// wake resumes a worker that activateWorker returned, and ignores nil. It needs no mutex.
func (w *worker) wake() {
	if w != nil {
		w.resume <- struct{}{}
	}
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
	if g.countRunning() > g.getWorkerLimit() {
		g.watchdog.postpone(now)
		return w.waitUntilResumed()
	}
	if now-w.yieldTime > yieldInterval && g.spin.isBusy {
		w.yieldTime = now
		g.mutex.Unlock()
		runtime.Gosched()
		g.mutex.Lock()
		return true
	}
	if !g.isPolling.Load() && !g.isClosed && (g.ready.head == nil || now-g.pollTime > pollInterval) {
		now = w.pollEvents(now)
		if g.ready.head == nil {
			return true
		}
	}
	switch next := g.ready.pop(); {
	case next == nil:
		return w.spinAsStandby(now) || w.waitUntilResumed()
	case next.work != nil:
		w.runJob(next, now)
	default:
		w.runTurn(next.loop, now)
	}
	return true
}

func (w *worker) runTurn(loop *Loop, start time.Duration) {
	g := w.group
	if loop.task.cost > g.spin.getHandOffCost() {
		w.setState(runningLongTurn)
	}
	w.isInTurn = true
	loop.beginTurnLocked()
	start = w.unlockForTask(start)
	loop.runTurn()
	duration := readMonotonic() - start
	g.mutex.Lock()
	loop.endTurnLocked(duration)
	g.spin.turnCount++
	if loop.task.cost <= longTurn {
		g.spin.turnTime += min(duration, 4*longTurn)
	}
	w.isInTurn = false
	w.setState(available)
}

func (w *worker) runJob(job *task, now time.Duration) {
	g := w.group
	w.setState(offloading)
	w.unlockForTask(now)
	job.work()
	g.mutex.Lock()
	job.loop.postLocked(job.done)
	*job = task{}
	g.freeJobs.push(job)
	w.setState(available)
}

// unlockForTask releases the mutex, leaves the other tasks in the care of a
// worker or the watchdog, and returns the time.
func (w *worker) unlockForTask(now time.Duration) time.Duration {
	g := w.group
	g.watchdog.postpone(now)
	activated, state := g.planWakeUp(), w.state
	g.mutex.Unlock()
	if activated == nil {
		return now
	}
	activated.wake()
	if state != available {
		// The resumed worker takes over this thread at once, and this task waits for another
		// thread. Otherwise the runtime holds the worker back for a further timer slack, 50 µs.
		runtime.Gosched()
	}
	return readMonotonic()
}

// pollEvents dispatches the available events, waiting for one if no task is ready. It returns the time.
func (w *worker) pollEvents(now time.Duration) time.Duration {
	g := w.group
	g.isPolling.Store(true)
	w.setState(polling)
	deadline := now + g.spin.window
	g.mutex.Unlock()
	events := g.poller.poll()
	for len(events) == 0 && g.ready.length.Load() == 0 && readMonotonic() < deadline {
		events = g.poller.poll()
	}
	g.mutex.Lock()
	if len(events) == 0 && g.ready.head == nil && !g.isClosed {
		events = w.sleepUntilEvent()
	}
	g.dispatchLocked(events)
	g.isPolling.Store(false)
	w.setState(available)
	g.pollTime = readMonotonic()
	return g.pollTime
}

// sleepUntilEvent may return no events.
func (w *worker) sleepUntilEvent() (events []unix.EpollEvent) {
	g := w.group
	start := readMonotonic()
	g.isPollerAsleep = true
	if g.spin.isBusy {
		g.mutex.Unlock()
		events = g.poller.wait()
	} else {
		if g.countRunning() == 0 {
			g.watchdog.disarm()
		}
		g.mutex.Unlock()
		events = g.poller.park()
	}
	g.mutex.Lock()
	g.isPollerAsleep = false
	g.spin.sleepTime += readMonotonic() - start
	return events
}

// spinAsStandby waits to replace the poller as soon as that starts a turn. It
// returns false if the worker should become idle instead.
func (w *worker) spinAsStandby(now time.Duration) bool {
	g := w.group
	if g.hasStandby || g.isClosed || !g.spin.needsStandby() {
		return false
	}
	g.hasStandby = true
	deadline := now + g.spin.window
	g.mutex.Unlock()
	for g.isPolling.Load() && g.ready.length.Load() == 0 && readMonotonic() < deadline {
	}
	g.mutex.Lock()
	g.hasStandby = false
	return !g.isPolling.Load() || g.ready.head != nil
}

// waitUntilResumed returns false if the worker must exit.
func (w *worker) waitUntilResumed() bool {
	g := w.group
	if g.isClosed || len(g.idleWorkers) == maxIdleWorkerCount {
		return false
	}
	w.setState(idle)
	g.idleWorkers = append(g.idleWorkers, w)
	g.mutex.Unlock()
	<-w.resume
	w.yieldTime = readMonotonic()
	g.mutex.Lock()
	return true
}
