package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// newReturnedPeerFixture returns a pair whose node a serves again after node b was promoted without the witness.
func newReturnedPeerFixture(t *testing.T) *fixture {
	f := newDegradedFixture(t)
	f.b.forcePromotion()
	f.a = f.a.restart()
	f.b.runCutOff(2*time.Second, f.a)
	require.True(t, f.a.getPermission().Serve && f.b.getPermission().Serve)
	return f
}

// stopAndRelease stops the process of n as a SIGTERM does.
func (n *testNode) stopAndRelease() {
	n.Stop()
	if action := n.ReleaseLease(n.f.witness); action.Kind == SwapRecord {
		n.f.applySwap(action)
	}
}

func TestPromotedNodeAwaitsExpiryOfReplacedLease(t *testing.T) {
	for name, interrupt := range map[string]func(n *testNode) *testNode{
		"running": func(n *testNode) *testNode { return n },
		"restart": (*testNode).restart,
		"reboot":  func(n *testNode) *testNode { n.stopAndRelease(); return n.clone() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newReturnedPeerFixture(t)
			for deadline := f.now + 5*time.Second; f.witness.Record.Primary != block.NodeB; f.run(tickInterval, f.a, f.b) {
				require.Less(t, f.now, deadline)
			}
			f.b = interrupt(f.b)
			require.True(t, f.a.getPermission().Serve)
			for f.a.getPermission().Serve { // Node a no longer reaches the witness.
				require.False(t, f.b.getPermission().Serve)
				f.run(tickInterval, f.b)
			}
			f.run(4*time.Second, f.b)
			require.True(t, f.b.getPermission().Serve)
		})
	}
}

func TestRepeatedPromotionKeepsPrecedence(t *testing.T) {
	f := newReturnedPeerFixture(t)
	f.b.ForcePromotion(true, f.now)
	f.b.store()
	f.runWithoutWitness(tickInterval, f.b)
	_, err := f.connect(f.a, f.b)
	require.Error(t, err)
	require.True(t, f.b.getPermission().Serve)
	require.Equal(t, Diverged, f.a.GetReplicaState())
}

func TestRestartOfLeaseHolderIsNoReturn(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		for _, isLinkUp := range []bool{false, true} {
			f := newDegradedFixture(t)
			f.b.forcePromotion(f.a)
			f.run(2*time.Second, f.a)
			for range 2 {
				if isReleased {
					f.a.stopAndRelease()
				}
				f.a = f.a.restart()
				f.run(2*time.Second, f.a)
			}
			if isLinkUp {
				f.runWithoutWitness(tickInterval, f.b)
				f.exchangeHellos(f.a, f.b)
			}
			f.run(5*time.Second, f.a, f.b)
			f.b.requireContested()
			require.True(t, f.a.getPermission().Serve)
		}
	}
}

func TestPeerThatServedBesidePromotionIsContested(t *testing.T) {
	f := newReturnedPeerFixture(t)
	f.runWithoutWitness(tickInterval, f.b)
	f.exchangeHellos(f.a, f.b)
	f.a.requireContested()
	require.True(t, f.b.getPermission().Serve)
}

func TestReplacedLeaseRulesOutNoServerUntilItExpires(t *testing.T) {
	f := newReturnedPeerFixture(t)
	for deadline := f.now + 5*time.Second; f.witness.Record.Primary != block.NodeB; f.run(tickInterval, f.a, f.b) {
		require.Less(t, f.now, deadline)
	}
	since := f.now
	for ; f.a.getPermission().Serve; f.run(tickInterval, f.b) { // Node a no longer reaches the witness.
		require.False(t, f.b.HasRuledOutOtherServer(since, f.now))
	}
	f.run(4*time.Second, f.b)
	require.True(t, f.b.HasRuledOutOtherServer(since, f.now))
}
