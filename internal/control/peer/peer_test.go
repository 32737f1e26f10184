package peer_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/peer"
	"twindisk/internal/platform/transport"
	"twindisk/test/simulation/world"
	"twindisk/test/support/peertest"
)

const seedCount = 20

var (
	// sleepProcedure returns its request after that delay.
	sleepProcedure     = peer.Procedure[time.Duration, time.Duration]{Name: "sleep"}
	failProcedure      = peer.Procedure[string, peer.Empty]{Name: "fail"}
	numberNotification = peer.Notification[int]{Name: "number"}
	errInjected        = errors.New("injected error")
)

type fixture struct {
	*world.World
	primary, secondary *peertest.Node
	// numbers and sleepErrors are the secondary's notifications and the results of its sleepProcedure.
	numbers     []int
	sleepErrors []error
}

func runConnected(t *testing.T, scenario func(f *fixture)) {
	for seed := range uint64(seedCount) {
		f, registry := &fixture{World: world.New(seed, world.DefaultConfig())}, &peer.Registry{}
		sleepProcedure.Handle(registry, func(t *task.Task, c *peer.Connection, delay time.Duration) (time.Duration, error) {
			err := c.Sleep(t, delay)
			f.sleepErrors = append(f.sleepErrors, err)
			return delay, err
		})
		failProcedure.Handle(registry, func(_ *task.Task, _ *peer.Connection, text string) (peer.Empty, error) {
			return peer.Empty{}, admin.Errorf(admin.NoSpace, "%s", text)
		})
		numberNotification.Handle(registry, func(_ *peer.Connection, number int) { f.numbers = append(f.numbers, number) })
		f.primary, f.secondary = peertest.Connect(t, f.World, &peer.Registry{}, registry)
		f.RunFor(time.Second)
		f.primary.CloseErrors, f.secondary.CloseErrors = nil, nil
		scenario(f)
	}
}

// waitForClose returns the reason for which node's connection ends within timeout.
func (f *fixture) waitForClose(t *testing.T, node *peertest.Node, timeout time.Duration) error {
	t.Helper()
	require.True(t, f.RunUntil(timeout, func() bool { return len(node.CloseErrors) > 0 }), "the connection is open after %v", timeout)
	return node.CloseErrors[0]
}

func (f *fixture) requireOpenFor(t *testing.T, duration time.Duration) {
	t.Helper()
	f.RunFor(duration)
	require.Empty(t, f.primary.CloseErrors)
	require.Empty(t, f.secondary.CloseErrors)
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	runConnected(t, func(f *fixture) {
		var replies []time.Duration
		f.primary.RunTask(t, func(parent *task.Task) {
			require.NoError(t, task.ForEach(parent, []time.Duration{3 * time.Second, time.Second, 2 * time.Second}, 3, func(child *task.Task, delay time.Duration) error {
				reply, err := sleepProcedure.Call(child, f.primary.Connection(), delay)
				require.Equal(t, delay, reply)
				replies = append(replies, reply)
				return err
			}))
		})
		require.Equal(t, []time.Duration{time.Second, 2 * time.Second, 3 * time.Second}, replies)
	})
}

func TestFailedCallsLeaveTheConnectionOpen(t *testing.T) {
	runConnected(t, func(f *fixture) {
		f.primary.RunTask(t, func(caller *task.Task) {
			c := f.primary.Connection()
			_, err := failProcedure.Call(caller, c, "no space")
			require.Equal(t, &peer.RemoteError{Node: block.NodeB, Message: "no space", Code: admin.NoSpace}, err)
			_, err = peer.Procedure[int, int]{Name: "absent"}.Call(caller, c, 1)
			require.EqualError(t, err, `node b: unknown procedure "absent"`)
			_, err = peer.Procedure[string, int]{Name: "sleep"}.Call(caller, c, "text")
			require.ErrorContains(t, err, `node b: decode "sleep"`)
		})
		f.requireOpenFor(t, time.Second)
	})
}

func TestEndOfConnectionFailsTheCallAndTheHandlersWait(t *testing.T) {
	runConnected(t, func(f *fixture) {
		c, startedAt := f.primary.Connection(), f.Now()
		f.primary.Scheduler.After(time.Second, func() { c.Close(errInjected) })
		f.primary.RunTask(t, func(caller *task.Task) {
			_, err := sleepProcedure.Call(caller, c, time.Minute)
			require.ErrorIs(t, err, errInjected)
		})
		require.Less(t, f.Now()-startedAt, 2*time.Second)
		f.RunFor(time.Second)
		peertest.WaitUntilConnected(t, f.primary, f.secondary)
		f.primary.RunTask(t, func(caller *task.Task) {
			_, err := sleepProcedure.Call(caller, c, 0)
			require.ErrorIs(t, err, errInjected, "a later connection does not revive an earlier one")
		})
		require.Len(t, f.sleepErrors, 1)
		require.Error(t, f.sleepErrors[0])
	})
}

func TestNotificationsArriveInOrder(t *testing.T) {
	runConnected(t, func(f *fixture) {
		f.primary.RunTask(t, func(*task.Task) {
			numberNotification.Send(nil, 9)
			for number := range 4 {
				numberNotification.Send(f.primary.Connection(), number)
			}
		})
		f.requireOpenFor(t, time.Second)
		require.Equal(t, []int{0, 1, 2, 3}, f.numbers)
		f.secondary.RunTask(t, func(*task.Task) { numberNotification.Send(f.secondary.Connection(), 1) })
		require.EqualError(t, f.waitForClose(t, f.primary, time.Second), `unknown notification "number"`)
	})
}

func TestSecondHandlerOfANamePanics(t *testing.T) {
	var registry peer.Registry
	register := func() { numberNotification.Handle(&registry, func(*peer.Connection, int) {}) }
	register()
	require.Panics(t, register)
}

func TestEachTermIsAnnouncedOnce(t *testing.T) {
	runConnected(t, func(f *fixture) {
		f.primary.RunTask(t, func(*task.Task) {
			for _, term := range []uint64{0, 2, 2, 1, 3} {
				f.primary.Connection().AnnounceRecord(membership.Record{Term: term})
			}
		})
		f.RunFor(time.Second)
		require.Equal(t, []membership.Record{{Term: 2}, {Term: 3}}, f.secondary.Records)
	})
}

func TestRejectedHeartbeatGrantsNoLease(t *testing.T) {
	runConnected(t, func(f *fixture) {
		require.Greater(t, f.primary.LatestEcho, f.primary.Scheduler.Now()-peertest.PeerTimeout)
		f.secondary.HeartbeatErr = errInjected
		rejectedAt := f.primary.Scheduler.Now()
		f.RunFor(time.Second)
		require.LessOrEqual(t, f.primary.LatestEcho, rejectedAt)
		require.ErrorIs(t, f.waitForClose(t, f.secondary, 0), errInjected)
	})
}

func TestEachRoleHasItsOwnTimeout(t *testing.T) {
	runConnected(t, func(f *fixture) {
		f.Network.Cut()
		f.requireOpenFor(t, peertest.PeerTimeout/2)
		require.EqualError(t, f.waitForClose(t, f.primary, peertest.PeerTimeout), "the peer has not answered for 500ms")
		f.RunFor(peertest.TakeoverTimeout / 2)
		require.Empty(t, f.secondary.CloseErrors)
		require.EqualError(t, f.waitForClose(t, f.secondary, peertest.TakeoverTimeout/2), "the peer has not answered for 3s")
		f.Network.Heal()
		peertest.WaitUntilConnected(t, f.primary, f.secondary)
		require.Empty(t, f.primary.Connector.GetProblem())
	})
}

func TestLinkFramesPostponeTheTimeoutUpToALimit(t *testing.T) {
	runConnected(t, func(f *fixture) {
		f.primary.Links.HasFrames, f.secondary.Links.HasFrames = true, true
		f.Network.CutControlFrom(block.NodeA)
		f.requireOpenFor(t, peertest.TakeoverTimeout+time.Second)
		require.Positive(t, f.secondary.LinkActivityCount)
		require.ErrorContains(t, f.waitForClose(t, f.primary, peertest.DiskTimeout), "the control connection has stalled")
	})
}

func TestStalledDiskEndsTheConnectionUnlessBothStall(t *testing.T) {
	runConnected(t, func(f *fixture) {
		f.primary.Health.DiskStall, f.secondary.Health.DiskStall = peertest.DiskTimeout/2, 2*peertest.DiskTimeout
		f.requireOpenFor(t, time.Second)
		f.primary.Health.DiskStall = 0
		require.ErrorIs(t, f.waitForClose(t, f.primary, time.Second), peer.ErrDiskStalled)
	})
}

func TestStalledLinkEndsTheConnectionUnlessADiskExplainsIt(t *testing.T) {
	runConnected(t, func(f *fixture) {
		f.primary.Links.Stall, f.primary.Health.IsDiskBusy = 3*peertest.DiskTimeout, true
		f.requireOpenFor(t, time.Second)
		f.primary.Health.IsDiskBusy = false
		require.ErrorContains(t, f.waitForClose(t, f.primary, time.Second), "a volume's link has stalled")
	})
}

func TestDisconnectReasonReachesThePeer(t *testing.T) {
	for reason, expected := range map[peer.DisconnectReason]error{peer.Stopping: peer.ErrStopping, peer.DiskFailed: peer.ErrDiskFailed, peer.DiskFull: peer.ErrDiskFull} {
		runConnected(t, func(f *fixture) {
			f.secondary.RunTask(t, func(*task.Task) {
				f.secondary.Connector.Stop()
				f.secondary.Connection().Disconnect(reason)
			})
			require.ErrorIs(t, f.waitForClose(t, f.primary, time.Second), expected)
			require.False(t, f.RunUntil(5*time.Second, func() bool { return f.secondary.Connection() != nil }))
		})
	}
}

func TestOnlyAnAbsentDaemonCountsAsARefusedDial(t *testing.T) {
	runConnected(t, func(f *fixture) {
		refusedDialCount := f.primary.RefusedDialCount
		f.primary.HelloErr = errInjected
		f.Network.Cut()
		f.RunFor(10 * time.Second)
		f.Network.Heal()
		require.True(t, f.RunUntil(time.Minute, func() bool { return f.primary.Connector.GetProblem() == errInjected.Error() }))
		require.Equal(t, refusedDialCount, f.primary.RefusedDialCount)
		f.secondary.Process.Crash()
		f.RunFor(2 * time.Second)
		require.Greater(t, f.primary.RefusedDialCount, refusedDialCount)
	})
}

func TestDelayReconnectAppliesToBothNodes(t *testing.T) {
	for _, isPrimary := range []bool{true, false} {
		runConnected(t, func(f *fixture) {
			node := f.secondary
			if isPrimary {
				node = f.primary
			}
			node.RunTask(t, func(*task.Task) {
				node.Connector.DelayReconnect()
				node.Connection().Close(errInjected)
			})
			require.False(t, f.RunUntil(1900*time.Millisecond, func() bool { return node.Connection() != nil }))
			peertest.WaitUntilConnected(t, f.primary, f.secondary)
		})
	}
}

func TestOnlyLinksOfTheCurrentConnectionAreAccepted(t *testing.T) {
	runConnected(t, func(f *fixture) {
		f.primary.RunTask(t, func(caller *task.Task) {
			f.primary.Process.Network().Dial(transport.ConnectionHeader{ControlID: 1, LinkID: 6}, func(_ transport.Connection, err error) { require.NoError(t, err) })
			c := f.primary.Connection()
			_, err := c.DialLink(caller, 7)
			require.NoError(t, err)
			caller.Sleep(time.Second)
			f.primary.Scheduler.Post(func() { c.Close(errInjected) })
			f.Network.Cut()
			link, err := c.DialLink(caller, 8)
			require.ErrorIs(t, err, errInjected)
			require.Nil(t, link)
		})
		require.Equal(t, []uint64{7}, f.secondary.LinkIDs)
	})
}

func TestFailureDelayDoublesUntilItIsReset(t *testing.T) {
	runConnected(t, func(f *fixture) {
		for index, seconds := range []int{2, 4, 8, 16, 16, 2} {
			f.primary.RunTask(t, func(*task.Task) {
				if index == 5 {
					f.primary.Connector.ResetFailureDelay()
				}
				f.primary.Connector.DelayReconnect()
				f.primary.Connector.DelayReconnect()
				f.primary.Connection().Close(errInjected)
			})
			isConnected := func() bool { return f.primary.Connection() != nil }
			require.False(t, f.RunUntil(time.Duration(seconds)*time.Second-100*time.Millisecond, isConnected))
			require.True(t, f.RunUntil(time.Second, isConnected))
		}
	})
}

func TestEndOfASentinelShowsACrashBeforeTheControlConnectionEnds(t *testing.T) {
	for index := range transport.SentinelCount {
		runConnected(t, func(f *fixture) {
			f.secondary.RunTask(t, func(*task.Task) { f.secondary.Sentinels[index].Close() })
			f.secondary.Process.Pause()
			require.ErrorIs(t, f.waitForClose(t, f.primary, peertest.PeerTimeout/5), peer.ErrCrashed)
		})
	}
}

func TestEndOfASentinelIsIgnoredIfThePeerAnswers(t *testing.T) {
	runConnected(t, func(f *fixture) {
		f.secondary.RunTask(t, func(*task.Task) { f.secondary.Sentinels[0].Close() })
		f.requireOpenFor(t, time.Second)
	})
}

func TestPeerTimeoutDoesNotWaitForTheNextTick(t *testing.T) {
	runConnected(t, func(f *fixture) {
		f.Network.Cut()
		require.Error(t, f.waitForClose(t, f.primary, time.Second))
		require.Less(t, f.primary.Scheduler.Now()-f.primary.LatestEcho, peertest.PeerTimeout+peertest.TickInterval/2)
	})
}
