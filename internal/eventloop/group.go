package eventloop

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/cpu"
	"twindisk/internal/tune"
)

// SpareProcessorCount is the amount by which GOMAXPROCS should grow after NewGroup, so
// that the other goroutines find a Go processor also while every CPU has a worker.
const SpareProcessorCount = 4

// A ready loop that has waited for maxQueueDelay while all workers are busy gets a further one.
const maxQueueDelay = 200 * time.Microsecond

// Group runs loops on one worker, so that their state stays in one CPU's cache. Further workers
// are awake only around bulk turns, or while the others are saturated. All workers poll one epoll instance.
//
// Invariant: workers is not empty until Close. If all of them are blocked, the armed watchdog replaces them.
type Group struct {
	poller  *poller
	threads threadPool

	mutex  cpu.SpinMutex
	ready  readyQueue
	timers timers
	// watchers is indexed by file descriptor.
	watchers   []*Watcher
	generation int32
	watchdog   *watchdog
	policy     policy

	// workers holds the workers that poll and run turns, in the order in which they were woken.
	// spareWorkers is a stack of those that sleep until they are needed.
	workers, spareWorkers []*worker
	// busyCount of workers run a turn, and their turns' chunkCount adds up to chunkCount.
	busyCount, chunkCount int
	// detachedTurnCount counts the turns outside workers: those of background loops, and of replaced workers.
	detachedTurnCount int
	backgroundThreads []*backgroundThread
	// hasSleeper means that the only worker sleeps for events, and isInterrupted that it is being woken.
	hasSleeper, isInterrupted bool
	// isReleased follows isClosed once no turn can start.
	isClosed, isReleased bool
	pollTime             time.Duration
}

var loopIDs, workerIDs atomic.Int32 //T

// NewGroup returns a group without loops, which uses up to GOMAXPROCS workers.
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
	g := &Group{poller: poller, watchdog: watchdog, timers: timers{alarm: poller.alarm}, policy: newPolicy(runtime.GOMAXPROCS(0))}
	go watchdog.run(g.replaceBlockedWorkers)
	g.addWorker().wake()
	return g, nil
}

// SetPolling replaces BalancedPolling. Any goroutine may call it.
func (g *Group) SetPolling(polling Polling) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.policy.Polling = polling
}

// Close waits for the callbacks already posted, but not for offloaded work, and
// releases the group. Its loops must be closed first. A callback must not call it.
func (g *Group) Close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return
	}
	g.isClosed = true
	g.poller.interrupt()
	for len(g.workers)+g.detachedTurnCount > 0 {
		g.mutex.Unlock()
		time.Sleep(100 * time.Microsecond)
		g.mutex.Lock()
	}
	for _, w := range g.spareWorkers {
		w.isDismissed = true
		w.wake()
	}
	g.isReleased = true
	for _, thread := range g.backgroundThreads {
		thread.signal.Raise()
	}
	g.threads.close()
	g.poller.close()
	_ = g.watchdog.file.Close() // A timer has no output to lose.
}

// claimInterrupt reports whether the caller must interrupt the poller, so that the worker looks at the ready loops.
func (g *Group) claimInterrupt() bool {
	if !g.hasSleeper || g.isInterrupted || g.isClosed {
		return false
	}
	g.isInterrupted = true
	return true
}

// addWorker returns a worker that the caller must wake, after releasing the mutex if it can.
func (g *Group) addWorker() *worker {
	w := popLast(&g.spareWorkers)
	if w == nil {
		w = &worker{group: g}
		w.id = int(workerIDs.Add(1)) //T
		go w.run()
	}
	g.workers = append(g.workers, w)
	return w
}

// removeWorker makes w a spare worker, or dismisses it if there are enough of those.
func (g *Group) removeWorker(w *worker) {
	g.workers = slices.DeleteFunc(g.workers, func(other *worker) bool { return other == w })
	w.isAvailable, w.isDismissed = false, len(g.spareWorkers) >= g.policy.getMaxWorkerCount()
	if !w.isDismissed {
		g.spareWorkers = append(g.spareWorkers, w)
	}
}

// requestWorkers notes that workerCount workers are useful now. It returns nil, or a result of addWorker.
func (g *Group) requestWorkers(workerCount int, now time.Duration) *worker {
	if workerCount <= 1 {
		return nil
	}
	g.policy.recordDemand(workerCount, now)
	if len(g.workers) >= min(workerCount, g.policy.getMaxWorkerCount()) {
		return nil
	}
	if tune.Tracing {
		tune.Trace('+', workerCount, cpu.GetIndex())
	}
	return g.addWorker()
}

// countBulkWorkers returns the workers for the running bulk turns: one for each chunk, and on a busy node one for other requests.
// Their work arrives later than their wake-up, so they are of no use unless they may spin.
func (g *Group) countBulkWorkers() int {
	switch {
	case !g.policy.maySpin(cpu.IsCrowded()):
		return 0
	case g.policy.isDense():
		return min(max(2, g.chunkCount+tPlus.Get()), tSpare.Get())
	}
	return min(g.chunkCount, tSpare.Get())
}

// recordTurnStart returns nil, or a result of addWorker for the loops that are left waiting.
func (g *Group) recordTurnStart(now time.Duration) *worker {
	g.busyCount++
	g.policy.recordTurnStart(now)
	g.watchdog.postpone(now)
	delay := g.ready.getDelay(now)
	if g.busyCount < len(g.workers) || delay < handOverDelay || delay < tQD.Us() && g.busyCount >= g.policy.countLoadedWorkers() {
		return nil
	}
	return g.requestWorkers(g.busyCount+1, now)
}

// setAlarm ends the poller's sleep by the earliest timer.
func (g *Group) setAlarm(now time.Duration) {
	g.timers.setAlarm(max(now, g.pollTime)) // Another worker may have consumed an alarm since now was read.
}

// replaceBlockedWorkers runs when no turn has started for stallTimeout. It doubles
// the threads at most, so that it soon gets past any number of loops that a hung disk blocks.
func (g *Group) replaceBlockedWorkers() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.watchdog.isArmed = false
	if g.busyCount == 0 {
		return
	}
	g.workers = slices.DeleteFunc(g.workers, func(w *worker) bool {
		w.isReplaced = w.isBusy
		return w.isReplaced
	})
	g.detachedTurnCount, g.busyCount, g.chunkCount = g.detachedTurnCount+g.busyCount, 0, 0
	for len(g.workers) < max(1, min(len(g.ready.loops), g.detachedTurnCount)) {
		g.addWorker().wake()
	}
}
