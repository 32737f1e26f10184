package eventloop

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Group runs the loops of one process on a few workers that share one epoll
// instance. At moderate load a single worker polls and runs every turn, because
// waking a thread costs more than a turn.
//
// Invariant: if a task is ready or nobody polls, then a worker is available or
// being interrupted, or the armed watchdog will start one.
type Group struct {
	poller      *poller
	loadAverage *os.File
	// isPolling is true while a worker owns the poller. It is written under mutex.
	isPolling atomic.Bool

	mutex           sync.Mutex
	ready, freeJobs taskQueue
	watchers        map[watcherKey]*Watcher
	generation      int32
	watchdog        *watchdog
	spin            spinPolicy

	workers     map[*worker]struct{}
	idleWorkers []*worker
	stateCounts [workerStateCount]int

	isPollerAsleep, hasStandby, isClosed, isReleased bool
	pollTime                                         time.Duration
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
	g := &Group{
		poller: poller, watchdog: watchdog, loadAverage: loadAverage,
		watchers: map[watcherKey]*Watcher{}, workers: map[*worker]struct{}{},
		spin: spinPolicy{cpuCount: runtime.GOMAXPROCS(0), countRunnable: func() int { return countRunnable(loadAverage) }},
	}
	go watchdog.run(g.replaceStalledWorkers)
	g.planWakeUp().wake()
	return g, nil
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
		g.activateWorker().wake()
	}
	for len(g.workers) > g.stateCounts[offloading] {
		g.mutex.Unlock()
		time.Sleep(100 * time.Microsecond)
		g.mutex.Lock()
	}
	g.isReleased = true
	g.poller.close()
	_, _ = g.watchdog.file.Close(), g.loadAverage.Close()
	g.mutex.Unlock()
}

// planWakeUp restores the group's invariant, and adds a worker if the backlog is
// long. It returns the worker to wake, preferably after unlocking the mutex, or nil.
func (g *Group) planWakeUp() *worker {
	availableCount := g.stateCounts[available]
	switch {
	case g.isReleased:
	case availableCount > 0 && g.ready.cost <= time.Duration(availableCount)*g.spin.getHandOffCost():
	case g.isPolling.Load():
		// A spinning poller sees the queue by itself. Holding the mutex keeps Close from releasing the eventfd.
		if g.isPollerAsleep && g.ready.head != nil {
			g.isPollerAsleep = false
			g.poller.interrupt()
		}
	case g.countRunning() < g.getWorkerLimit():
		return g.activateWorker()
	}
	return nil
}

func (g *Group) countRunning() int { return g.stateCounts[available] + g.stateCounts[runningLongTurn] }

// getWorkerLimit grows with the stalled workers, so that the number of workers
// doubles on each watchdog expiry when a hung disk blocks every turn.
func (g *Group) getWorkerLimit() int { return g.spin.cpuCount + g.stateCounts[stalled] }

// activateWorker prefers the worker that became idle last.
func (g *Group) activateWorker() *worker {
	var w *worker
	if last := len(g.idleWorkers) - 1; last >= 0 {
		w, g.idleWorkers = g.idleWorkers[last], g.idleWorkers[:last]
	} else {
		w = &worker{group: g, resume: make(chan struct{}, 1)}
		g.workers[w] = struct{}{}
		g.stateCounts[idle]++
		go w.run()
	}
	w.setState(available)
	return w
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
	g.planWakeUp().wake()
	for range min(int(g.ready.length.Load())-1, g.getWorkerLimit()-g.countRunning()) {
		g.activateWorker().wake()
	}
}
