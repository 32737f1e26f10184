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
	group, err := NewGroup()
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
			time.Sleep(10 * idleGap)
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

// The state of a node whose disk hangs: every volume is blocked in a system call.
func TestBlockedLoopsDoNotBlockOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	loops, fds := newLoops(t, 401), newSocketPair(t)
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	var blocked sync.WaitGroup
	blockThread := func() { _, _ = unix.Read(pipe[0], make([]byte, 1)); blocked.Done() }
	defer func() { _ = unix.Close(pipe[1]); blocked.Wait(); _ = unix.Close(pipe[0]) }()

	heartbeats := make(chan struct{}, 8)
	watchDescriptor(t, loops[0], fds[0], func(*Watcher) { heartbeats <- struct{}{} })
	start := time.Now()
	for _, loop := range loops[1:] {
		blocked.Add(1)
		loop.Post(blockThread)
	}
	_, err := unix.Write(fds[1], []byte{1})
	require.NoError(t, err)
	receive(t, heartbeats)
	t.Logf("the heartbeat waited %v", time.Since(start))
	loops[0].After(time.Millisecond, func() { heartbeats <- struct{}{} })
	receive(t, heartbeats)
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

func TestTimersFireInOrderOfTheirDeadlines(t *testing.T) {
	loop, order := newLoops(t, 1)[0], make(chan time.Duration, 3)
	start := time.Now()
	for _, delay := range []time.Duration{time.Hour, time.Millisecond, 20 * time.Millisecond} {
		loop.After(delay, func() { order <- delay })
	}
	require.Equal(t, time.Millisecond, receive(t, order))
	require.Equal(t, 20*time.Millisecond, receive(t, order))
	require.GreaterOrEqual(t, time.Since(start), 20*time.Millisecond)
}

func TestClosedWatcherDropsItsPendingEvent(t *testing.T) {
	loop, fds := newLoops(t, 1)[0], newSocketPair(t)
	callCount := 0
	watcher := watchDescriptor(t, loop, fds[0], func(*Watcher) { callCount++ })
	var err error
	loop.Call(func() {
		err = watcher.WatchOutput(true)
		for isPending := false; err == nil && !isPending; time.Sleep(time.Millisecond) {
			loop.inbox.mutex.Lock()
			isPending = watcher.isPending
			loop.inbox.mutex.Unlock()
		}
		watcher.Close()
	})
	require.NoError(t, err)
	loop.Call(func() {})
	require.Zero(t, callCount)
}

func TestCloseRunsEarlierPostsOnly(t *testing.T) {
	loop := newLoops(t, 1)[0]
	var calls []string
	release := make(chan struct{})
	defer close(release)
	loop.Offload(func() { <-release }, func() { calls = append(calls, "offloaded") })
	loop.Post(func() { time.Sleep(2 * stallTimeout) })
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
		loop.Offload(runtime.Gosched, func() {
			value, _ := next()
			values <- value
		})
		require.Equal(t, expected, receive(t, values))
	}
}

func BenchmarkNow(b *testing.B) {
	loop := newLoops(b, 1)[0]
	for b.Loop() {
		loop.Now()
	}
}

func TestLoopRunsWhileACallAfterItsTurnBlocks(t *testing.T) {
	group, err := NewGroup()
	require.NoError(t, err)
	defer group.Close()
	loop, release := group.NewLoop(), make(chan struct{})
	defer loop.Close()
	defer close(release)
	for range 3 {
		loop.Call(func() { loop.RunAfterTurn(func() { <-release }) })
	}
	loop.Call(func() {})
}
