package eventloop

import (
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func newLoops(t testing.TB, count int) []*Loop {
	group, err := NewGroup(4)
	require.NoError(t, err)
	t.Cleanup(group.Close)
	loops := make([]*Loop, count)
	for index := range loops {
		loops[index] = group.NewLoop()
		t.Cleanup(loops[index].Close)
	}
	return loops
}

func newSocketPair(t testing.TB) [2]int {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = unix.Close(fds[0]), unix.Close(fds[1]) })
	return fds
}

func watchDescriptor(t testing.TB, loop *Loop, fd int, onReady func(*Watcher)) *Watcher {
	var watcher *Watcher
	var err error
	loop.Call(func() { watcher, err = loop.Watch(fd, func() { onReady(watcher) }) })
	require.NoError(t, err)
	return watcher
}

func receive[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(30 * time.Second):
		require.FailNow(t, "timeout")
	}
	return value
}

func TestCallbacksAreSerialAndOrdered(t *testing.T) {
	const senderCount, postCount = 4, 2000
	loops := newLoops(t, 8)
	var senders sync.WaitGroup
	var violationCount atomic.Int32
	totals := make([]int, len(loops))
	for range senderCount {
		senders.Go(func() {
			expected := make([]int, len(loops))
			for sequence := range postCount {
				for index, loop := range loops {
					loop.Post(func() {
						if expected[index] != sequence {
							violationCount.Add(1)
						}
						expected[index]++
						total := totals[index]
						if sequence%100 == 0 {
							runtime.Gosched()
						}
						totals[index] = total + 1
					})
				}
			}
		})
	}
	senders.Wait()
	for index, loop := range loops {
		loop.Call(func() {})
		require.Equal(t, senderCount*postCount, totals[index])
	}
	require.Zero(t, violationCount.Load())
}

func TestDeferredCallbacksEndTheTurn(t *testing.T) {
	loop := newLoops(t, 1)[0]
	order := make(chan string, 4)
	loop.Post(func() {
		loop.Post(func() { order <- "posted" })
		loop.Defer(func() {
			loop.Defer(func() { order <- "nested" })
			order <- "deferred"
		})
		order <- "callback"
	})
	for _, expected := range []string{"callback", "deferred", "nested", "posted"} {
		require.Equal(t, expected, receive(t, order))
	}
}

// Each round trip races a wake-up with the poller going to sleep, at gaps that cover every kind of wait.
func TestNoWakeUpIsLost(t *testing.T) {
	loop, fds := newLoops(t, 1)[0], newSocketPair(t)
	loop.group.SetPolling(true)
	replies := make(chan struct{}, 1)
	reply := func() { replies <- struct{}{} }
	watchDescriptor(t, loop, fds[0], func(*Watcher) {
		if count, _ := unix.Read(fds[0], make([]byte, 8)); count > 0 {
			reply()
		}
	})
	for round := range 3000 {
		for start := time.Now(); time.Since(start) < time.Duration(round%250)*time.Microsecond; {
		}
		if round%1000 < 8 {
			time.Sleep(2 * loadPeriod)
		}
		switch round % 4 {
		case 0:
			loop.Post(reply)
		case 1:
			loop.Offload(func() {}, reply)
		case 2:
			loop.After(time.Microsecond, reply)
		case 3:
			_, err := unix.Write(fds[1], []byte{1})
			require.NoError(t, err)
		}
		receive(t, replies)
	}
}

// keepBusy makes loop use a whole core until isStopped.
func keepBusy(loop *Loop, isStopped *atomic.Bool) {
	var spin func()
	spin = func() {
		for start := time.Now(); time.Since(start) < 100*time.Microsecond; {
		}
		if !isStopped.Load() {
			loop.Post(spin)
		}
	}
	loop.Post(spin)
}

func getWorker(loop *Loop) *worker {
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	return loop.worker
}

func TestLoopsSpreadUnderLoadAndReturnWithTheirWatchers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	loops, pairs := newLoops(t, 2), [][2]int{newSocketPair(t), newSocketPair(t)}
	received := make(chan int, 2)
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	for index, loop := range loops {
		watchDescriptor(t, loop, pairs[index][0], func(*Watcher) {
			if count, _ := unix.Read(pairs[index][0], make([]byte, 8)); count > 0 {
				received <- index
			}
		})
		keepBusy(loop, &isStopped)
	}
	exchangeUntil := func(isShared bool) {
		for deadline := time.Now().Add(time.Minute); ; {
			isDone := (getWorker(loops[0]) == getWorker(loops[1])) == isShared
			for index, fds := range pairs {
				_, err := unix.Write(fds[1], []byte{1})
				require.NoError(t, err)
				require.Equal(t, index, receive(t, received))
			}
			if isDone {
				return
			}
			require.True(t, time.Now().Before(deadline), "expected loops that share a worker: %v", isShared)
			time.Sleep(time.Millisecond)
		}
	}
	exchangeUntil(false)
	isStopped.Store(true)
	exchangeUntil(true)
}

func TestSelfPostingLoopsYieldToEvents(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	loops, fds := newLoops(t, 9), newSocketPair(t)
	for _, loop := range loops[1:] {
		var repost func()
		repost = func() { loop.Post(repost) }
		repost()
	}
	hangUps := make(chan bool, 8)
	watchDescriptor(t, loops[0], fds[0], func(watcher *Watcher) { hangUps <- watcher.IsHungUp() })
	_, err := unix.Write(fds[1], []byte{1})
	require.NoError(t, err)
	require.False(t, receive(t, hangUps))
	require.NoError(t, unix.Shutdown(fds[1], unix.SHUT_WR))
	require.True(t, receive(t, hangUps))
}

func TestClosedWatcherDropsItsPendingEvent(t *testing.T) {
	loop, pairs := newLoops(t, 1)[0], [][2]int{newSocketPair(t), newSocketPair(t)}
	calls := make(chan struct{}, 2)
	var watchers []*Watcher
	for _, fds := range pairs {
		watchers = append(watchers, watchDescriptor(t, loop, fds[0], func(*Watcher) {
			watchers[0].Close()
			watchers[1].Close()
			calls <- struct{}{}
		}))
	}
	// Both events arrive in one turn.
	loop.Call(func() { _, _ = unix.Write(pairs[0][1], []byte{1}); _, _ = unix.Write(pairs[1][1], []byte{1}) })
	receive(t, calls)
	loop.Call(func() {})
	require.Empty(t, calls)
}

func TestCloseRunsEarlierPostsOnly(t *testing.T) {
	loop := newLoops(t, 1)[0]
	var calls []string
	release := make(chan struct{})
	defer close(release)
	loop.Offload(func() { <-release }, func() { calls = append(calls, "offloaded") })
	loop.Post(func() { time.Sleep(2 * loadPeriod) })
	loop.Post(func() { calls = append(calls, "earlier") })
	loop.Close()
	loop.Post(func() { calls = append(calls, "later") })
	loop.group.Close()
	require.Equal(t, []string{"earlier"}, calls)
}

func TestCoroutineMovesBetweenWorkers(t *testing.T) {
	loop := newLoops(t, 1)[0]
	next, stop := iter.Pull(func(yield func(int) bool) {
		for value := 0; yield(value); value++ {
		}
	})
	defer stop()
	values := make(chan int)
	for expected := range 100 {
		loop.Offload(runtime.Gosched, func() { value, _ := next(); values <- value })
		require.Equal(t, expected, receive(t, values))
	}
}

func BenchmarkNow(b *testing.B) {
	loop := newLoops(b, 1)[0]
	for b.Loop() {
		loop.Now()
	}
}
