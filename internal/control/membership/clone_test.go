package membership

import (
	"testing"
	"time"

	"twindisk/internal/base/block"

	"github.com/stretchr/testify/require"
)

// confirmThroughPeer runs primary beside node b until the witness has applied its swap. Node b does not learn of that.
func (f *fixture) confirmThroughPeer(primary *testNode) {
	f.now += 2 * PeerLeaseDuration
	_, err := f.connect(primary, f.b)
	require.NoError(f, err)
	primary.confirmPair()
	for deadline := f.now + 2*WitnessLeaseDuration; f.witness.Record.Incarnation != f.witness.Incarnation; f.run(tickInterval, primary) {
		require.Less(f, f.now, deadline)
		f.exchangeHeartbeats(primary, f.b)
	}
	f.b.Disconnect()
}

// The clone and node b are in sync, and so serve without the witness. Its backup holds the original's last renewal.
func TestOriginalDoesNotResumeAtWitnessFromBeforeTakeover(t *testing.T) {
	f := newDegradedFixture(t)
	backup, clone := f.witness, f.a.clone()
	f.run(2*WitnessLeaseDuration, clone)
	f.resync(clone, f.b)
	f.run(3*time.Second, clone, f.b)
	require.Equal(t, block.Permission{Serve: true}, clone.getPermission())
	f.restoreWitness(backup)
	f.requireNeverServes(f.a)
	f.requireNeverServes(f.a.restart())
	_, err := f.connect(f.a, f.b)
	require.ErrorContains(t, err, "rejoin --discard-local-writes")
}

// startCloneAfterLostRejoin lets node a's rejoin take effect, empties the witness, and lets a clone of node a confirm
// its degraded record through node b. It returns the clone, which serves alone, and the witness with the rejoin.
func (f *fixture) startCloneAfterLostRejoin() (clone *testNode, backup Snapshot) {
	rejoin := f.beginRejoin()
	clone = f.a.clone()
	f.applySwap(rejoin)
	backup = f.witness
	f.disconnect()
	f.restoreWitness(Snapshot{})
	f.confirmThroughPeer(clone)
	f.run(2*time.Second, clone)
	require.True(f, clone.getPermission().IsStandalone)
	return clone, backup
}

func TestPeerOfCloneDoesNotMirrorUnderEarlierRecord(t *testing.T) {
	f := newDegradedFixture(t)
	clone, backup := f.startCloneAfterLostRejoin()
	f.a.Adopt(backup.Record, f.now)
	f.b = f.b.restart()
	f.run(2*PeerLeaseDuration, clone)
	plan, err := f.connect(f.a, f.b)
	require.NoError(t, err)
	require.True(t, plan.AwaitsNewTerm)
	f.run(time.Second, f.a, f.b)
	require.Equal(t, Diverged, f.a.GetReplicaState())
	require.True(t, clone.getPermission().IsStandalone)
}

// The session starts under the degraded record, and a delayed reply of the witness then brings the rejoin.
func TestEarlierRejoinEndsSessionWithPeerOfClone(t *testing.T) {
	f := newDegradedFixture(t)
	clone, backup := f.startCloneAfterLostRejoin()
	f.resync(f.a, f.b)
	f.a.ObserveWitness(backup, nil, f.now)
	f.a.store()
	require.True(t, clone.getPermission().Serve)
	require.False(t, f.a.getPermission().Serve)
}

// The clone could still answer reads, or confirm its record, under the lease from node b.
func TestListedPrimaryWaitsForPeerLeaseOfClone(t *testing.T) {
	f := newFixture(t)
	f.now += 2 * PeerLeaseDuration
	_, err := f.connect(f.a.clone(), f.b)
	require.NoError(t, err)
	_, err = f.connect(f.a, f.b)
	require.ErrorContains(t, err, "has yet to expire")
	f.confirm(f.a, f.b)
	f.resync(f.a, f.b)
	require.True(t, f.a.IsInSync())
}

// Neither node nor the witness has a trace of the clone, which has raised the term at each of its reboots.
func TestCloneWithLostTermsDoesNotDisplacePair(t *testing.T) {
	f := newDegradedFixture(t)
	clone := f.a
	for range 5 {
		clone = clone.clone()
		f.run(2*WitnessLeaseDuration, clone)
		require.True(t, clone.getPermission().IsStandalone)
	}
	f.restoreWitness(Snapshot{})
	f.now += WitnessLeaseDuration
	f.resync(f.a, f.b)
	f.a.confirmPair()
	f.run(2*WitnessLeaseDuration, f.a, f.b)
	require.True(t, f.a.IsInSync())
	f.requireNeverServes(clone)
	require.Equal(t, Diverged, clone.GetReplicaState())
	_, err := f.connect(clone, f.b)
	require.ErrorContains(t, err, "rejoin --discard-local-writes")
	f.resync(f.a, f.b)
	require.Equal(t, block.Permission{Serve: true}, f.a.getPermission())
}
