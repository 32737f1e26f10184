package membership

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// runWithoutWitness lets every call of the nodes to the witness fail for duration.
func (f *fixture) runWithoutWitness(duration time.Duration, nodes ...*testNode) {
	for deadline := f.now + duration; f.now < deadline; f.now += tickInterval {
		for _, n := range nodes {
			if kind := n.Next(f.now).Kind; kind == ReadWitness || kind == SwapRecord {
				n.ObserveWitness(Snapshot{}, errors.New("timeout"), f.now)
			}
			n.store()
		}
	}
}

// runCutOff runs n without the witness for duration, and others with it.
func (n *testNode) runCutOff(duration time.Duration, others ...*testNode) {
	for deadline := n.f.now + duration; n.f.now < deadline; {
		n.f.runWithoutWitness(tickInterval, n)
		for _, other := range others {
			n.f.run(tickInterval, other)
		}
	}
}

// forcePromotion promotes n while it cannot reach the witness. Only others run meanwhile.
func (n *testNode) forcePromotion(others ...*testNode) {
	n.runCutOff(2*WitnessLeaseDuration, others...)
	n.ForcePromotion(true, n.f.now)
	n.store()
	n.runCutOff(time.Second, others...)
	require.True(n.f, n.getPermission().Serve)
}

// exchangeHellos tries to connect nodes whose records conflict, often enough for each to act on the other's decision.
func (f *fixture) exchangeHellos(first, second *testNode) {
	for range 3 {
		_, err := f.connect(first, second)
		require.Error(f, err)
	}
}

func (n *testNode) requireContested() {
	require.False(n.f, n.getPermission().Serve)
	require.Equal(n.f, Diverged, n.GetReplicaState())
	require.Contains(n.f, n.joinProblems(), contestedAdvice)
}

// runForEachOrder passes nodes that are disconnected, with each node as the first one.
func runForEachOrder(t *testing.T, body func(f *fixture, first, second *testNode)) {
	for _, first := range []block.NodeID{block.NodeA, block.NodeB} {
		t.Run(first.String(), func(t *testing.T) {
			f := newFixture(t)
			f.disconnect()
			f.a.RevokeUpToDate() // Neither node excludes its peer by itself.
			f.b.RevokeUpToDate()
			nodes := [2]*testNode{f.a, f.b}
			body(f, nodes[first], nodes[first.Peer()])
		})
	}
}

func TestEarlierPromotionYieldsToServingPeer(t *testing.T) {
	for name, witnessRunDuration := range map[string]time.Duration{"unwritten": 0, "written": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runForEachOrder(t, func(f *fixture, earlier, later *testNode) {
				earlier.forcePromotion()
				later.forcePromotion()
				f.run(witnessRunDuration, later)
				promotionTerm := later.state.Record.PromotionTerm
				earlier = earlier.restart()
				require.False(f, earlier.getPermission().Serve, "a new process must look for its peer first")
				f.exchangeHellos(earlier, later)
				for range 100 {
					require.True(f, later.getPermission().Serve)
					earlier.requireContested()
					f.run(tickInterval, earlier, later)
				}
				require.Equal(f, promotionTerm, later.state.Record.PromotionTerm, "its VMs must not restart")
				require.Equal(f, later.state.Record, earlier.state.Record)
				earlier.DiscardLocalWrites()
				f.resync(later, earlier)
				f.run(3*time.Second, later, earlier)
				require.True(f, later.IsInSync() && earlier.IsInSync())
			})
		})
	}
}

func TestServingPromotionOutranksWrittenOneOfStoppedPeer(t *testing.T) {
	runForEachOrder(t, func(f *fixture, earlier, later *testNode) {
		earlier.forcePromotion()
		f.run(2*time.Second, earlier)
		later.forcePromotion()
		for deadline := f.now + 2*WitnessLeaseDuration; f.now < deadline; f.run(tickInterval, later) {
			require.True(f, later.getPermission().Serve)
		}
		require.True(f, later.HoldsWitnessLease())
		earlier = earlier.restart()
		f.run(time.Second, earlier)
		earlier.requireContested()
	})
}

func TestRestartedPromotionYieldsToUnknownOneAtWitness(t *testing.T) {
	runForEachOrder(t, func(f *fixture, earlier, later *testNode) {
		earlier.forcePromotion()
		later.forcePromotion()
		f.run(2*time.Second, later)
		expected := f.witness.Record
		earlier = earlier.restart()
		f.requireNeverServes(earlier)
		require.Equal(f, expected, f.witness.Record)
		later = later.restart()
		f.run(2*time.Second, later)
		require.True(f, later.getPermission().Serve)
		f.run(5*time.Second, later, earlier)
		earlier.requireContested()
		require.True(f, later.getPermission().Serve)
	})
}

func TestUnorderedPromotionsAwaitOperator(t *testing.T) {
	runForEachOrder(t, func(f *fixture, kept, other *testNode) {
		kept.forcePromotion()
		f.runWithoutWitness(2*WitnessLeaseDuration, kept, other)
		other.ForcePromotion(true, f.now)
		f.runWithoutWitness(2*time.Second, kept, other)
		kept, other = kept.restart(), other.restart()
		f.exchangeHellos(kept, other)
		f.requireNeverServes(kept, other)
		kept.requireContested()
		other.requireContested()

		kept.forcePromotion()
		kept = kept.restart()
		f.exchangeHellos(kept, other)
		f.run(5*time.Second, kept, other)
		require.True(f, kept.getPermission().Serve)
		other.requireContested()
	})
}

func TestPromotionStopsBesideLiveLease(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.forcePromotion(f.a)
	for range 3 * renewalInterval / tickInterval {
		f.run(tickInterval, f.a, f.b)
		require.True(t, f.a.getPermission().Serve)
	}
	require.False(t, f.b.getPermission().Serve)
	f.requireNeverServes(f.b, f.a)
	f.b.requireContested()

	f.exchangeHellos(f.a, f.b)
	f.run(3*time.Second, f.a, f.b)
	require.True(t, f.a.getPermission().Serve)
	require.True(t, f.a.state.Record.IsForced, "the merge must keep the volumes that only node b has")
	f.b.DiscardLocalWrites()
	f.resync(f.a, f.b)
	f.run(3*time.Second, f.a, f.b)
	require.True(t, f.a.IsInSync() && f.b.IsInSync())
}

func TestLateRenewalOfDeadPeerOnlySuspendsPromotion(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.forcePromotion()
	f.run(2*time.Second, f.b)
	f.witness.Lease.RenewedAt++
	f.run(2*time.Second, f.b)
	require.False(t, f.b.getPermission().Serve)
	f.run(WitnessLeaseDuration+2*time.Second, f.b)
	require.True(t, f.b.getPermission().Serve && f.b.HoldsWitnessLease())
}

func TestOnlyReadsRuleOutOtherServer(t *testing.T) {
	f := newDegradedFixture(t)
	f.run(time.Second, f.b)
	since := f.now
	f.now += time.Minute
	require.False(t, f.b.HasRuledOutOtherServer(since, f.now), "no read has ended")

	f.run(2*time.Second, f.a)
	f.run(WitnessLeaseDuration, f.b)
	require.False(t, f.b.HasRuledOutOtherServer(since, f.now), "a holder with a slow witness may still renew")
	f.runWithoutWitness(WitnessLeaseDuration, f.b)
	require.False(t, f.b.HasRuledOutOtherServer(since, f.now), "a lease from before the outage may still be valid")
	f.runWithoutWitness(2*time.Second, f.b)
	require.True(t, f.b.HasRuledOutOtherServer(since, f.now))
	f.run(2*time.Second, f.b)
	require.True(t, f.b.HasRuledOutOtherServer(since, f.now))
}
