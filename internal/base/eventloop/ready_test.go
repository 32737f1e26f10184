package eventloop

import (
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
		"bulk work":              {[]testInput{{a, 0, request}, {bulk, 0, next}, {b, 1, next}}, false, []int{b, bulk, a}},
		"bulk work when streams": {[]testInput{{bulk, 0, next}, {a, 1, request}, {b, maxQueueDelay, request}}, true, []int{a, bulk, b}},
	} {
		g := &Group{} // It has no worker.
		if test.isStreaming {
			g.policy.meanBulkDuration = 1
		}
		loops := []*Loop{g.NewLoop(), g.NewLoop(), g.NewLoop(), g.NewLoop()}
		loops[bulk].announcedBytes = bulkTurnBytes
		for _, input := range test.inputs {
			loops[input.loopIndex].scheduleLocked(input.time, input.slack)
		}
		for _, index := range test.expectedOrder {
			require.Same(t, loops[index], g.ready.take(&worker{}, 0), name)
		}
		require.True(t, g.ready.isEmpty(), name)
	}
}

func TestWorkerPollsOnceBeforeABatch(t *testing.T) {
	for slack, expected := range map[time.Duration]bool{requestSlack: false, requestSlack + 1: true} {
		g := &Group{}
		g.NewLoop().scheduleLocked(1, slack)
		require.Equal(t, expected, g.ready.isPollDue(0, 1))
		require.False(t, g.ready.isPollDue(1, 1))
	}
}

func TestOnlyARequestSourceLetsLaterEventsPass(t *testing.T) {
	g := &Group{}
	for fd := range int32(3) {
		g.watchers = append(g.watchers, &Watcher{loop: g.NewLoop(), key: watcherKey{fd: fd}})
	}
	g.watchers[0].MarkRequestSource()
	g.dispatchLocked([]unix.EpollEvent{{Fd: 0}, {Fd: 1}, {Fd: 2}}, 0)
	require.Equal(t, []*Loop{g.watchers[1].loop, g.watchers[2].loop, g.watchers[0].loop}, g.ready.loops)
}
