package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyRecentEventsPassBatchedPost(t *testing.T) {
	const batched, first, second = 0, 1, 2
	type action func(index int, delay time.Duration)
	for name, test := range map[string]struct {
		addInput      func(post, dispatch action)
		expectedOrder []int
	}{
		"events":        {func(_, dispatch action) { dispatch(first, 0); dispatch(second, 0) }, []int{first, second, batched}},
		"late event":    {func(_, dispatch action) { dispatch(first, 0); dispatch(second, maxBatchDelay) }, []int{first, batched, second}},
		"post":          {func(post, dispatch action) { post(first, 0); dispatch(second, 0) }, []int{batched, first, second}},
		"its own event": {func(_, dispatch action) { dispatch(batched, 0); dispatch(first, 0) }, []int{batched, first}},
	} {
		g := &Group{} // It has no worker.
		for fd := range int32(3) {
			g.watchers = append(g.watchers, &Watcher{loop: g.NewLoop(), key: watcherKey{fd: fd}})
		}
		g.watchers[batched].loop.PostBatched(func() {})
		postTime := g.watchers[batched].loop.readyTime
		require.True(t, g.ready.isPollDue(postTime-1, postTime))
		require.False(t, g.ready.isPollDue(postTime, postTime))
		test.addInput(
			func(index int, _ time.Duration) { g.watchers[index].loop.Post(func() {}) },
			func(index int, delay time.Duration) {
				g.dispatchLocked([]unix.EpollEvent{{Fd: int32(index)}}, postTime+delay)
			})
		require.Len(t, g.ready.loops, len(test.expectedOrder), name)
		for position, index := range test.expectedOrder {
			require.Same(t, g.watchers[index].loop, g.ready.loops[position], name)
		}
	}
}
