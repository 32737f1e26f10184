package eventloop

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Group runs loops on the fewest workers that their load allows, which share one epoll instance. Waking
// a thread costs more than a turn, so the number of workers follows the load over tens of milliseconds,
// and never a single event. A loop stays on its worker, and so in one CPU's cache, unless it has to
// wait for that worker while another has nothing to do.
//
// Invariant: if a loop is ready or nobody polls, then a worker is active or being
// interrupted, or the armed watchdog will start one.
type Group struct {
	poller          *poller
	offloader       offloader
	loadAverage     *os.File
	hasSpareWorkers atomic.Bool

	mutex  spinMutex
	ready  readyQueue
	timers timers
	// watchers is indexed by file descriptor.
	watchers   []*Watcher
	generation int32
	watchdog   *watchdog
	policy     policy

	workers     map[*worker]struct{}
	idleWorkers []*worker
	stateCounts [workerStateCount]int

	// spinnerCount counts the workers that spin. hasSleeper means that one sleeps for events, and isInterrupted that it is being woken.
	spinnerCount              int
	hasSleeper, isInterrupted bool
	isClosed, isReleased      bool
	// pollTime is the time of the latest poll, and turnEnd the end of the latest turn.
	pollTime, turnEnd time.Duration
}

// NewGroup returns a group without loops.
func NewGroup() (*Group, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	watchdog, err := newWatchdog()
	if err != nil {
		poller.close()
		return nil, err
	}
	loadAverage, _ := os.Open("/proc/loadavg") // Without it, workers do not spin.
	buffer := make([]byte, 128)
	g := &Group{
		poller: poller, watchdog: watchdog, loadAverage: loadAverage, timers: timers{alarm: poller.alarm}, workers: map[*worker]struct{}{},
		policy: policy{
			workerCount: 1, cpuCount: runtime.GOMAXPROCS(0), sharedCPUCount: countSharedCPUs(),
			countRunnable: func() int { return countRunnable(loadAverage, buffer) },
		},
	}
	go watchdog.run(g.replaceStalledWorkers)
	g.planWakeUp().deliver()
	return g, nil
}

// SetSavesCPU selects whether a worker under light load sleeps at once, instead of spinning for the
// reply to what it has sent, and whether a second worker starts later. Any goroutine may call it.
func (g *Group) SetSavesCPU(savesCPU bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.policy.savesCPU = savesCPU
}

// Close waits for the callbacks already posted, but not for offloaded work, and
// releases the group. Its loops must be closed first. A callback must not call it.
func (g *Group) Close() {
	g.mutex.Lock()
	if g.isClosed {
		g.mutex.Unlock()
		return
	}
	g.isClosed = true
	g.poller.interrupt()
	for len(g.idleWorkers) > 0 {
		g.activateWorker().deliver()
	}
	for len(g.workers) > 0 {
		g.mutex.Unlock()
		time.Sleep(100 * time.Microsecond)
		g.mutex.Lock()
	}
	g.isReleased = true
	g.offloader.close()
	g.poller.close()
	_, _ = g.watchdog.file.Close(), g.loadAverage.Close()
	g.mutex.Unlock()
}

// wakeUp is a worker to resume or a poller to interrupt, once the mutex is released.
type wakeUp struct {
	worker *worker
	poller *poller
}

func (w wakeUp) deliver() {
	if w.worker != nil {
		w.worker.resume <- struct{}{}
	} else if w.poller != nil {
		w.poller.interrupt()
	}
}

// planWakeUp restores the group's invariant, and adds a worker if the load calls for one.
func (g *Group) planWakeUp() wakeUp {
	switch {
	case g.isReleased, g.spinnerCount > 0: // A spinning worker sees the queue by itself.
	case g.hasSleeper:
		if !g.ready.isEmpty() && !g.isInterrupted && !g.isClosed {
			g.isInterrupted = true
			return wakeUp{poller: g.poller}
		}
	case g.stateCounts[active] < g.getWorkerLimit() && (!g.ready.isEmpty() || !g.policy.isContended || g.stateCounts[active] == 0):
		return g.activateWorker()
	}
	return wakeUp{}
}

// getWorkerLimit grows with the stalled workers, so that the number of workers
// doubles on each watchdog expiry when a hung disk blocks every turn.
func (g *Group) getWorkerLimit() int { return max(g.policy.workerCount, g.stateCounts[stalled]) }

// activateWorker prefers the worker that became idle last.
func (g *Group) activateWorker() wakeUp {
	var w *worker
	if last := len(g.idleWorkers) - 1; last >= 0 {
		w, g.idleWorkers = g.idleWorkers[last], g.idleWorkers[:last]
	} else {
		w = &worker{group: g, resume: make(chan struct{}, 1)}
		g.workers[w] = struct{}{}
		g.stateCounts[idle]++
		go w.run()
	}
	w.setState(active)
	return wakeUp{worker: w}
}

// replaceStalledWorkers runs when no turn has started for about stallTimeout.
func (g *Group) replaceStalledWorkers() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.watchdog.isArmed = false
	if g.isReleased {
		return
	}
	for w := range g.workers {
		if w.isInTurn {
			w.setState(stalled)
		}
	}
	g.planWakeUp().deliver()
	for range min(len(g.ready.loops)-1, g.getWorkerLimit()-g.stateCounts[active]) {
		g.activateWorker().deliver()
	}
}

// spinMutex is a mutex whose holders never block. It spins longer than sync.Mutex,
// because a worker that parks comes back late, and on another thread.
type spinMutex struct{ sync.Mutex }

func (m *spinMutex) Lock() {
	for range 20_000 {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
