package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	syscpu "golang.org/x/sys/cpu"

	"twindisk/internal/base/cpu"
)

// SpareProcessorCount is the amount by which GOMAXPROCS should grow after NewGroup, so
// that the other goroutines find a Go processor also while every CPU has a worker.
const SpareProcessorCount = 4

// While all workers are busy, a ready loop gets a further one after minQueueDelay if the average load needs that,
// and otherwise after maxQueueDelay.
const minQueueDelay, maxQueueDelay = 10 * time.Microsecond, 200 * time.Microsecond

// Beyond maxSmallTurnCount workers with small turns, further ones would only wait for the group's mutex.
const maxSmallTurnCount = 8

// A bulk turn leaves one of up to maxBulkWorkerCount workers without a bulk turn, and from minQueueLength without any turn.
const maxBulkWorkerCount, minQueueLength = 3, 2

// Group runs loops on one worker, so that their state stays in one CPU's cache. Further workers
// are awake only around bulk turns, or while the others are saturated. All workers poll one epoll instance.
//
// Invariant: workers is not empty until Close. If all of them are blocked, the armed watchdog replaces them.
type Group struct {
	poller  *poller
	threads threadPool
	// watchers maps a watcherKey to its *Watcher.
	watchers   sync.Map
	generation atomic.Int32
	_          syscpu.CacheLinePad

	mutex    cpu.SpinMutex
	ready    readyQueue
	timers   timers
	watchdog *watchdog
	policy   policy

	// workers holds the workers that poll and run turns, in the order in which they were woken.
	// spareWorkers is a stack of those that sleep until they are needed.
	workers, spareWorkers []*worker
	// busyCount of workers run a turn, and bulkCount of those a bulk turn.
	busyCount, bulkCount int
	// detachedTurnCount counts the turns outside workers: those of background loops, and of detached workers.
	detachedTurnCount int
	backgroundThreads []*backgroundThread
	// hasSleeper means that the only worker that has woken sleeps for events, and isInterrupted that it is being woken.
	hasSleeper, isInterrupted bool
	// isReleased follows isClosed once no turn can start.
	isClosed, isReleased bool
	pollTime             time.Duration
}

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
		w.state = dismissed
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
		w = &worker{group: g, index: len(g.workers)}
		go w.run()
	}
	g.workers = append(g.workers, w)
	return w
}

// retireWorker makes w a spare worker, or dismisses it if there are enough of those.
func (g *Group) retireWorker(w *worker) {
	g.workers = slices.DeleteFunc(g.workers, func(other *worker) bool { return other == w })
	w.state = dismissed
	if len(g.spareWorkers) < g.policy.getMaxWorkerCount() {
		w.state, g.spareWorkers = asleep, append(g.spareWorkers, w)
	}
}

// requestWorkers returns nil, or a result of addWorker if there are fewer than workerCount.
func (g *Group) requestWorkers(workerCount int) *worker {
	if len(g.workers) >= min(workerCount, g.policy.getMaxWorkerCount()) {
		return nil
	}
	return g.addWorker()
}

// recordTurnStart returns nil, or a result of addWorker for the loops that are left waiting.
func (g *Group) recordTurnStart(w *worker) *worker {
	w.state, w.turnStart = inSmallTurn, w.now
	g.busyCount++
	g.policy.recordTurnStart(w.now)
	g.watchdog.postpone(w.now)
	delay := g.ready.getDelay(w.now)
	if g.busyCount < len(g.workers) || delay < minQueueDelay || delay < maxQueueDelay && g.busyCount >= g.policy.countLoadedWorkers() {
		return nil
	}
	if g.busyCount-g.bulkCount >= maxSmallTurnCount {
		return nil
	}
	g.policy.recordDemand(g.busyCount+1, w.now+standbyDuration)
	return g.requestWorkers(g.busyCount + 1)
}

// recordBulkTurn returns nil, or a result of addWorker for the other loops during the turn of w. Under light
// load few requests arrive meanwhile, and a worker that may not spin would not wait for them.
func (g *Group) recordBulkTurn(w *worker) *worker {
	if w.state == detached {
		return nil
	}
	w.state = inBulkTurn
	g.bulkCount++
	if !g.policy.isDense() || !g.policy.maySpin() && g.ready.isEmpty() {
		return nil
	}
	if g.policy.isSustained() {
		g.policy.recordDemand(1, w.turnStart+firstBulkStandby)
		g.policy.recordDemand(2, w.turnStart+secondBulkStandby)
	}
	if g.ready.requests.Len() >= minQueueLength {
		return g.requestWorkers(min(g.busyCount+1, maxBulkWorkerCount))
	}
	return g.requestWorkers(min(g.bulkCount+1, maxBulkWorkerCount))
}

// leaveTurn gives w, which is in a turn, a state that is not counted as busy.
func (g *Group) leaveTurn(w *worker, state workerState) {
	g.busyCount--
	if w.state == inBulkTurn {
		g.bulkCount--
	}
	w.state = state
}

// detachSlowWorkers removes the workers whose turns are older than maxQueueDelay, since they may be blocked.
func (g *Group) detachSlowWorkers(now time.Duration) {
	for _, w := range g.workers {
		if w.isInTurn() && now-w.turnStart > maxQueueDelay {
			g.leaveTurn(w, detached)
			g.detachedTurnCount++
		}
	}
	g.workers = slices.DeleteFunc(g.workers, func(w *worker) bool { return w.state == detached })
}

// canRetire reports whether a worker other than w polls, or will soon.
func (g *Group) canRetire(w *worker) bool {
	return slices.ContainsFunc(g.workers, func(other *worker) bool {
		return other != w && (other.state == polling || other.isInTurn() && w.now-other.turnStart <= maxQueueDelay)
	})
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
	g.detachSlowWorkers(readMonotonic())
	for len(g.workers) < max(1, min(g.ready.requests.Len(), g.detachedTurnCount)) {
		g.addWorker().wake()
	}
}

// setAlarm ends the poller's sleep by the earliest timer.
func (g *Group) setAlarm(now time.Duration) {
	g.timers.setAlarm(max(now, g.pollTime)) // Another worker may have consumed an alarm since now was read.
}
