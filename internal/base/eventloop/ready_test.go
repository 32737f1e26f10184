package eventloop

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// testInput arrives for the loop with index loopIndex.
type testInput struct {
	loopIndex   int
	time, slack time.Duration
}

// postAt is for a group without workers.
func postAt(l *Loop, now, slack time.Duration) {
	l.group.scheduleLocked(l.addCallback(func() {}, slack), now)
}

func listReadyLoops(g *Group) (loops []*Loop) {
	for !g.ready.isEmpty() {
		loops = append(loops, g.ready.requests.Pop().loop)
	}
	return loops
}

func TestLoopsRunInTheOrderOfTheirDueTimes(t *testing.T) {
	const a, b, c, bulk = 0, 1, 2, 3
	const next, request, batch, idle = continuationSlack, requestSlack, requestSlack + 30*microsecond, time.Millisecond
	for name, test := range map[string]struct {
		inputs        []testInput
		isStreaming   bool
		expectedOrder []int
	}{
		"equal slack":            {[]testInput{{a, 0, request}, {b, 0, request}, {c, 1, request}}, false, []int{a, b, c}},
		"started work":           {[]testInput{{a, 0, request}, {b, 1, next}, {c, request, next}}, false, []int{b, a, c}},
		"batch":                  {[]testInput{{a, 0, batch}, {b, 1, request}, {c, batch - request, request}}, false, []int{b, a, c}},
		"idle work":              {[]testInput{{a, 0, idle}, {b, idle / 2, request}, {c, idle, next}}, false, []int{b, a, c}},
		"more urgent input":      {[]testInput{{a, 0, request}, {b, 0, batch}, {b, 1, next}}, false, []int{b, a}},
		"less urgent input":      {[]testInput{{a, 0, next}, {b, 0, request}, {a, 1, idle}}, false, []int{a, b}},
		"bulk work":              {[]testInput{{a, 1, request}, {bulk, 0, next}, {b, 1, next}}, false, []int{b, bulk, a}},
		"bulk work when streams": {[]testInput{{bulk, 0, next}, {a, 1, request}, {b, maxQueueDelay, request}}, true, []int{a, bulk, b}},
	} {
		g := &Group{} // It has no worker.
		if test.isStreaming {
			g.policy.meanBulkDuration = 1
		}
		loops := []*Loop{g.NewLoop(), g.NewLoop(), g.NewLoop(), g.NewLoop()}
		loops[bulk].announcedBytes = bulkTurnBytes
		for _, input := range test.inputs {
			postAt(loops[input.loopIndex], input.time, input.slack)
		}
		var order []int
		for _, loop := range listReadyLoops(g) {
			order = append(order, slices.Index(loops, loop))
		}
		require.Equal(t, test.expectedOrder, order, name)
	}
}

func TestWorkerPrefersItsOwnLoopsWithinTheAffinitySlack(t *testing.T) {
	g, own, other := &Group{}, &worker{}, &worker{}
	var loops []*Loop
	for index, w := range []*worker{other, other, own, own} {
		loops = append(loops, g.NewLoop())
		loops[index].worker = w
		postAt(loops[index], time.Duration(index)*affinitySlack/2, continuationSlack)
	}
	for _, expectedIndex := range []int{2, 0, 3, 1} {
		require.Same(t, loops[expectedIndex], g.ready.pop(own).loop)
	}
}

func TestWorkerPollsOnceBeforeABatch(t *testing.T) {
	for slack, expected := range map[time.Duration]bool{requestSlack: false, requestSlack + 1: true} {
		g := &Group{}
		postAt(g.NewLoop(), 1, slack)
		require.Equal(t, expected, g.ready.isPollDue(0, 1))
		require.False(t, g.ready.isPollDue(1, 1))
	}
}

func TestOnlyARequestSourceLetsLaterEventsPass(t *testing.T) {
	g := &Group{}
	var watchers []*Watcher
	for fd := range int32(3) {
		watchers = append(watchers, &Watcher{loop: g.NewLoop(), key: watcherKey{fd: fd}})
		g.watchers.Store(watchers[fd].key, watchers[fd])
	}
	watchers[0].MarkRequestSource()
	(&worker{group: g}).dispatchAndLock([]unix.EpollEvent{{Fd: 0}, {Fd: 1}, {Fd: 2}})
	loops := listReadyLoops(g)
	require.Len(t, loops, 3)
	for index, fd := range []int{1, 2, 0} {
		require.Same(t, watchers[fd].loop, loops[index])
	}
}
