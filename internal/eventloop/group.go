package eventloop

import (
	"runtime"
	"sync/atomic"
	"time"

	"twindisk/internal/cpu"
)

// SpareProcessorCount is the amount by which GOMAXPROCS should grow after NewGroup. A thread that sleeps
// in the kernel keeps its Go processor for some time, and the other goroutines must not wait for that.
const SpareProcessorCount = 2*maxWarmThreadCount + 2

// A ready loop that has waited for maxQueueDelay shows that many loops have a burst at once.
const maxQueueDelay = 2 * time.Millisecond

// Group runs loops on one worker, so that their state stays in one CPU's cache. Further workers
// are awake only while there are bulk turns, or while the first is saturated. All workers poll one epoll instance.
//
// Invariant: a worker spins, sleeps for events or is starting, or else the armed watchdog will start one.
type Group struct {
	poller *poller
	// The threads of workers keep their CPUs while they are warm, so they run no other job.
	workerThreads, jobThreads threadPool
	// isIdle means that no thread stays warm.
	isIdle atomic.Bool

	mutex  cpu.SpinMutex
	ready  readyQueue
	timers timers
	// watchers is indexed by file descriptor.
	watchers   []*Watcher
	generation int32
	watchdog   *watchdog
	policy     policy

	// workerCount counts the workers that are started. Of these, busyCount run a turn, and heavyCount that of a heavy loop.
	workerCount, busyCount, heavyCount int
	// backgroundTurnCount counts the background loops that threads are running.
	backgroundTurnCount int
	freeWorkers         []*worker
	// hasSleeper means that a worker sleeps for events, and isInterrupted that it is being woken.
	hasSleeper, isInterrupted bool
	isClosed, isReleased      bool
	pollTime                  time.Duration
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
	g := &Group{poller: poller, watchdog: watchdog, timers: timers{alarm: poller.alarm}}
	g.policy = newPolicy(runtime.GOMAXPROCS(0))
	g.workerThreads.isIdle, g.jobThreads.isIdle = &g.isIdle, &g.isIdle
	go watchdog.run(g.replaceBlockedWorkers)
	g.addWorker().deliver()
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
	for g.workerCount+g.backgroundTurnCount > 0 {
		g.mutex.Unlock()
		time.Sleep(100 * time.Microsecond)
		g.mutex.Lock()
	}
	g.isReleased = true
	g.workerThreads.close()
	g.jobThreads.close()
	g.poller.close()
	_ = g.watchdog.file.Close() // A timer has no output to lose.
}

// wakeUp is a worker to start or a poller to interrupt, once the mutex is released.
type wakeUp struct {
	worker *worker
	poller *poller
}

func (w wakeUp) deliver() {
	if w.worker != nil {
		w.worker.group.workerThreads.start(job{worker: w.worker})
	} else if w.poller != nil {
		w.poller.interrupt()
	}
}

// interruptSleeper makes the sleeping worker, if there is one, look at the ready loops.
func (g *Group) interruptSleeper() wakeUp {
	if !g.hasSleeper || g.isInterrupted || g.isClosed {
		return wakeUp{}
	}
	g.isInterrupted = true
	return wakeUp{poller: g.poller}
}

// planWakeUp follows the scheduling of a loop. A worker that is awake finds the loop by itself.
func (g *Group) planWakeUp() wakeUp {
	if g.workerCount > 1 && g.busyCount == 0 {
		return wakeUp{}
	}
	return g.interruptSleeper()
}

// planSpareWorker makes a worker available beside those that run a turn, if the policy allows it.
func (g *Group) planSpareWorker(now time.Duration) wakeUp {
	switch {
	case g.hasSleeper:
		return g.interruptSleeper()
	case g.workerCount == g.busyCount && g.workerCount < g.policy.getWorkerLimit(now):
		return g.addWorker()
	}
	return wakeUp{}
}

// recordTurnStart provides for the other loops while a worker runs a turn.
func (g *Group) recordTurnStart(now time.Duration, isHeavy bool) wakeUp {
	g.busyCount++
	g.policy.recordTurnStart(now)
	g.watchdog.postpone(now)
	if g.isIdle.Load() && !g.policy.isIdle(now) {
		g.isIdle.Store(false)
	}
	switch {
	case isHeavy:
		g.heavyCount++
		g.policy.recordBurst(g.heavyCount+1, now)
	case g.ready.isEmpty() || now-g.ready.getFirstReadyTime() < handOverDelay:
		return wakeUp{}
	case now-g.ready.getFirstReadyTime() > maxQueueDelay && g.busyCount == g.workerCount:
		g.policy.recordBurst(g.workerCount+1, now)
	}
	return g.planSpareWorker(now)
}

// setAlarm ends the poller's sleep by deadline and by the earliest timer.
func (g *Group) setAlarm(deadline, now time.Duration) {
	g.timers.setAlarm(deadline, max(now, g.pollTime)) // Another worker may have consumed an alarm since now was read.
}

func (g *Group) addWorker() wakeUp {
	g.workerCount++
	if last := len(g.freeWorkers) - 1; last >= 0 {
		w := g.freeWorkers[last]
		g.freeWorkers = g.freeWorkers[:last]
		return wakeUp{worker: w}
	}
	return wakeUp{worker: &worker{group: g}}
}

// replaceBlockedWorkers runs when no turn has started for about stallTimeout. It doubles
// the workers at most, so that it soon gets past any number of loops that a hung disk blocks.
func (g *Group) replaceBlockedWorkers() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.watchdog.isArmed = false
	if g.isReleased || g.workerCount == 0 || g.busyCount < g.workerCount {
		return
	}
	for range max(1, min(len(g.ready.loops), g.workerCount)) {
		g.addWorker().deliver()
	}
}
