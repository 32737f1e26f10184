package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newModelGroup returns a group whose workers have no goroutines. Its one awake worker has had a short turn in each interval.
func newModelGroup(t *testing.T, interval time.Duration) (*Group, *worker) {
	watchdog, err := newWatchdog()
	require.NoError(t, err)
	t.Cleanup(func() { _ = watchdog.file.Close() })
	g := &Group{watchdog: watchdog, policy: newPolicy(4)}
	now := recordTurns(&g.policy, 0, interval, 10*microsecond, false)
	for range 4 {
		g.spareWorkers = append(g.spareWorkers, &worker{group: g, now: now})
	}
	first := g.addWorker()
	first.state = polling
	return g, first
}

func TestBulkTurnsWakeWorkersUpToTheLimit(t *testing.T) {
	g, first := newModelGroup(t, 20*microsecond)
	next := first
	for range maxBulkWorkerCount {
		require.NotNil(t, next)
		require.Nil(t, g.recordTurnStart(next))
		next = g.recordBulkTurn(next)
	}
	require.Nil(t, next)
	require.Equal(t, first.now+secondBulkStandby, g.policy.getSpinDeadline(1))
	require.Zero(t, g.policy.getSpinDeadline(2), "a third worker sleeps as soon as it has no work")
}

func TestBulkTurnBesideASmallOneWakesAWorkerOnlyForAQueue(t *testing.T) {
	for queueLength, expectedCount := range map[int]int{minQueueLength - 1: 2, minQueueLength: 3} {
		g, first := newModelGroup(t, 20*microsecond)
		g.recordTurnStart(g.addWorker())
		g.recordTurnStart(first)
		for range queueLength {
			postAt(g.NewLoop(), first.now, requestSlack)
		}
		g.recordBulkTurn(first)
		require.Len(t, g.workers, expectedCount, "queue length %d", queueLength)
	}
}

func TestBulkTurnWakesNoWorkerUnderLightLoad(t *testing.T) {
	g, first := newModelGroup(t, 500*microsecond)
	g.recordTurnStart(first)
	require.Nil(t, g.recordBulkTurn(first))
}

func TestLongQueueDelayAddsOneWorker(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{maxQueueDelay - 1: 1, maxQueueDelay: 2} {
		g, first := newModelGroup(t, 500*microsecond)
		postAt(g.NewLoop(), first.now-delay, requestSlack)
		for range 3 {
			g.recordTurnStart(first)
			g.leaveTurn(first, polling)
		}
		require.Len(t, g.workers, expectedCount, "delay %v", delay)
	}
}

func TestBackgroundWorkAddsNoWorker(t *testing.T) {
	g, first := newModelGroup(t, 500*microsecond)
	postAt(g.NewLoop(), first.now-time.Second, backgroundSlack+1)
	require.Nil(t, g.recordTurnStart(first))
	g.leaveTurn(first, polling)

	first.now = readMonotonic()
	load := g.policy.meanSmallDuration
	request := g.ready.requests.Pop()
	request.loop.addCallback(func() { time.Sleep(idleGap) }, maxSlack)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	first.runTurn(request)
	require.Less(t, g.policy.meanSmallDuration, load)
}

func TestWorkerRetiresOnlyIfAnotherPollsSoon(t *testing.T) {
	g, first := newModelGroup(t, 20*microsecond)
	second := g.addWorker()
	require.False(t, g.canRetire(first), "the other worker has yet to wake")
	g.recordTurnStart(second)
	require.True(t, g.canRetire(first))
	first.now += 2 * maxQueueDelay
	require.False(t, g.canRetire(first), "the other worker may be blocked")
	g.leaveTurn(second, polling)
	require.True(t, g.canRetire(first))
}

func TestGroupReturnsToOneSleepingWorker(t *testing.T) {
	loops := newLoops(t, 32)
	for index, loop := range loops {
		loop.Post(func() {
			loop.AnnounceWork(index * bulkTurnBytes / 4)
			time.Sleep(time.Duration(index) * stallTimeout / 16)
		})
	}
	g := loops[0].group
	require.Eventually(t, func() bool {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return g.hasSleeper && len(g.workers) == 1 && g.ready.isEmpty() && g.busyCount == 0 && g.bulkCount == 0 && g.detachedTurnCount == 0
	}, 30*time.Second, time.Millisecond)
}

func TestSmallTurnsAddWorkersUpToTheLimit(t *testing.T) {
	g, next := newModelGroup(t, 20*microsecond)
	g.policy.standbyDeadlines = make([]time.Duration, 2*maxSmallTurnCount)
	for range maxSmallTurnCount {
		g.spareWorkers = append(g.spareWorkers, &worker{group: g, now: next.now})
	}
	postAt(g.NewLoop(), next.now-maxQueueDelay, requestSlack)
	for next != nil {
		next = g.recordTurnStart(next)
	}
	require.Len(t, g.workers, maxSmallTurnCount)
}
