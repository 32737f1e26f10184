package membership

import (
	"encoding/json"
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

// runPromotion runs `promote --force` on n until the witness has stored it, or it is refused. others run beside n.
func (n *testNode) runPromotion(others ...*testNode) error {
	f := n.f
	require.NoError(f, n.BeginPromotion(f.now))
	for deadline := f.now + time.Minute; !n.HasWonPromotion(); f.run(tickInterval, n) {
		require.Less(f, f.now, deadline, "the promotion of node %s does not end", n.config.Self)
		if err := n.CheckPromotion(f.now); err != nil {
			n.EndPromotion()
			return err
		}
		for _, other := range others {
			f.run(tickInterval, other)
		}
	}
	return nil
}

// forcePromotion promotes n, and runs it until it serves.
func (n *testNode) forcePromotion() {
	require.NoError(n.f, n.runPromotion())
	require.False(n.f, n.getPermission().Serve, "the content is not accepted yet")
	require.NoError(n.f, n.FinishPromotion())
	n.EndPromotion()
	n.f.run(2*tickInterval, n)
	require.True(n.f, n.getPermission().Serve && n.HoldsWitnessLease())
}

// requireRejoin requires that other is diverged from primary, and that the pair is in sync after its rejoin.
func (f *fixture) requireRejoin(primary, other *testNode) {
	_, err := f.connect(primary, other)
	var diverged *DivergedError
	require.ErrorAs(f, err, &diverged)
	require.Equal(f, &DivergedError{Node: other.config.Self, IsComparable: true}, diverged)
	require.NoError(f, other.DiscardLocalWrites())
	f.run(2*time.Second, primary, other)
	f.resync(primary, other)
	f.run(3*time.Second, primary, other)
	require.True(f, primary.IsInSync() && other.IsInSync() && primary.IsPrimary() && !primary.IsPromoted())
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

func TestPromotionNeedsWitness(t *testing.T) {
	runForEachOrder(t, func(f *fixture, n, _ *testNode) {
		expected := n.state
		require.NoError(f, n.BeginPromotion(f.now))
		require.ErrorContains(f, n.BeginPromotion(f.now), "is running")
		f.runWithoutWitness(2*WitnessLeaseDuration, n)
		require.ErrorIs(f, n.CheckPromotion(f.now), ErrNoWitness)
		require.Equal(f, expected, n.state)
		require.False(f, n.getPermission().Serve)
	})
}

func TestPromotionIsRefusedBesideLiveLease(t *testing.T) {
	f := newDegradedFixture(t)
	require.ErrorContains(t, f.b.runPromotion(f.a), "node a serves alone")
	require.True(t, f.a.getPermission().Serve)
	f.requireNeverServes(f.b, f.a)
}

func TestPromotionIsRefusedBesideConnectedPeer(t *testing.T) {
	require.ErrorIs(t, newFixture(t).b.runPromotion(), errPeerConnected)
}

// Node a is paused, or cut off from both. An empty witness does not show its lease.
func TestPromotionOutwaitsLease(t *testing.T) {
	for _, isEmptied := range []bool{false, true} {
		f := newDegradedFixture(t)
		if isEmptied {
			f.restoreWitness(Snapshot{})
		}
		f.b.forcePromotion()
		require.False(t, f.a.getPermission().Serve, "isEmptied=%v", isEmptied)
		f.requireNeverServes(f.a, f.b)
		f.requireRejoin(f.b, f.a)
	}
}

func TestRenewalDefeatsPromotion(t *testing.T) {
	f := newDegradedFixture(t)
	require.NoError(t, f.b.BeginPromotion(f.now))
	swap := f.b.awaitNewRecord()
	f.run(2*time.Second, f.a)
	f.applySwap(swap)
	f.run(2*time.Second, f.a, f.b)
	require.ErrorContains(t, f.b.CheckPromotion(f.now), "node a serves alone")
	require.True(t, f.a.getPermission().Serve && !f.witness.Record.IsForced)
}

func TestOnlyReadsRuleOutOtherServer(t *testing.T) {
	f := newDegradedFixture(t)
	f.run(time.Second, f.b)
	since := f.now
	f.now += time.Minute
	require.False(t, f.b.hasRuledOutOtherServer(since), "no read has ended")
	f.run(2*time.Second, f.a)
	f.run(WitnessLeaseDuration, f.b)
	require.False(t, f.b.hasRuledOutOtherServer(since), "a holder with a slow witness may still renew")
	f.runWithoutWitness(2*WitnessLeaseDuration, f.b)
	require.False(t, f.b.hasRuledOutOtherServer(since), "failed reads show nothing")
	f.run(2*time.Second, f.b)
	require.True(t, f.b.hasRuledOutOtherServer(since))
}

func TestInterruptedPromotionServesOnlyOnceRepeated(t *testing.T) {
	interruptions := map[string]func(*testNode) *testNode{
		"timeout": func(n *testNode) *testNode { n.EndPromotion(); return n },
		"crash":   (*testNode).restart,
		"reboot":  (*testNode).clone,
	}
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			runForEachOrder(t, func(f *fixture, n, other *testNode) {
				require.NoError(f, n.BeginPromotion(f.now))
				swap := n.awaitNewRecord()
				n = interrupt(n)
				f.applySwap(swap)
				f.requireNeverServes(n, other)
				require.Contains(f, n.joinProblems(), "repeat `twindisk promote --force`")
				require.False(f, n.state.MayBeRolledBack())
				n.forcePromotion()
				f.requireRejoin(n, other)
			})
		})
	}
}

// The terms of the two promotions have either order if the witness is emptied between them.
func TestLaterPromotionPrevails(t *testing.T) {
	for _, isEmptied := range []bool{false, true} {
		for _, earlierCount := range []int{1, 2} {
			runForEachOrder(t, func(f *fixture, earlier, later *testNode) {
				for range earlierCount {
					earlier.forcePromotion()
				}
				if isEmptied {
					f.restoreWitness(Snapshot{})
				}
				later.forcePromotion()
				earlier = earlier.restart()
				_, err := f.connect(earlier, later)
				require.ErrorIs(f, err, errRivalPromotions)
				require.Error(f, earlier.DiscardLocalWrites())
				later.Adopt(earlier.stored.Record, f.now) // A heartbeat has the stored record, which may be behind.
				f.requireNeverServes(earlier, later)
				require.True(f, later.getPermission().Serve)
				f.requireRejoin(later, earlier)
			})
		}
	}
}

// The witness is restored to the earlier promotion, whose term is the higher one.
func TestUnconfirmedPromotionReplacesNoOther(t *testing.T) {
	runForEachOrder(t, func(f *fixture, earlier, later *testNode) {
		earlier.forcePromotion()
		earlier.forcePromotion()
		backup := f.witness
		f.restoreWitness(Snapshot{})
		later.forcePromotion()
		f.restoreWitness(backup)
		f.requireNeverServes(earlier, later)
		require.True(f, later.getPermission().Serve)
	})
}

func TestPromotionsAtTwoWitnessesStopWhenTheyMeet(t *testing.T) {
	runForEachOrder(t, func(f *fixture, kept, other *testNode) {
		other.forcePromotion()
		firstWitness := f.witness
		f.restoreWitness(Snapshot{})
		kept.forcePromotion()
		secondWitness := f.witness
		f.witness = firstWitness
		f.run(2*time.Second, other)
		f.witness = secondWitness
		require.True(f, kept.getPermission().Serve && other.getPermission().Serve)
		_, err := f.connect(kept, other)
		require.ErrorIs(f, err, errRivalPromotions)
		f.requireNeverServes(kept, other)
		require.Equal(f, []ReplicaState{Diverged, Diverged}, []ReplicaState{kept.GetReplicaState(), other.GetReplicaState()})
		kept.forcePromotion()
		f.run(2*time.Second, kept, other)
		f.requireRejoin(kept, other)
	})
}

func TestNodeWithoutRecordDivergesFromPromotedPeer(t *testing.T) {
	runForEachOrder(t, func(f *fixture, promoted, other *testNode) {
		promoted.forcePromotion()
		other = f.start(other.config.Self, State{Disk: "replacement"}, VolatileState{})
		f.run(2*time.Second, promoted, other)
		f.requireRejoin(promoted, other)
	})
}

// Release 0.4.0 has stored this state.
func TestStoredPromotionOfFormat4(t *testing.T) {
	f := newFixture(t)
	unwritten := f.b.stored
	require.NoError(t, json.Unmarshal([]byte(`{"disk":"disk-b","is_contested":true,"history":{"promoted_at":5},
		"record":{"pair_id":"disk-a","term":1048579,"primary":"b","degraded":true,"disks":["disk-a","disk-b"],
		"promotion_term":1048579,"forced_term":1048579,"is_forced":true,"forced_checkpoint":7}}`), &unwritten))
	f.disconnect()
	f.restoreWitness(f.witness)
	promoted := f.start(block.NodeB, unwritten, VolatileState{})
	f.requireNeverServes(promoted)
	require.Contains(t, promoted.joinProblems(), "promote --force")
	promoted.forcePromotion()
	f.requireRejoin(promoted, f.a)
}
