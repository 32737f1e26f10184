package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestRestartedWitnessPermitsNoTakeoverUntilConfirmed(t *testing.T) {
	f := newFixture(t)
	f.restoreWitness(f.witness)
	f.disconnect()
	f.requireNeverServes(f.b, f.a)
	f.resync(f.a, f.b)
	f.run(2*time.Second, f.a, f.b)
	require.True(t, f.b.IsConfirmed())
	f.disconnect()
	f.run(5*time.Second, f.b)
	require.True(t, f.b.getPermission().IsStandalone)
}

// Node a was paused, and has not noticed that its session is over.
func TestRecordIsConfirmedOnlyUnderPeerLease(t *testing.T) {
	f := newFixture(t)
	f.b.Disconnect()
	f.run(5*time.Second, f.b)
	f.restoreWitness(Snapshot{})
	f.run(5*time.Second, f.a)
	require.Zero(t, f.witness.Record)
}

func TestOldIncarnationStillExcludes(t *testing.T) {
	f := newDegradedFixture(t)
	f.restoreWitness(f.witness)
	f.b.observe()
	require.Equal(t, Outdated, f.b.GetReplicaState())
}

// The rejoin has taken effect, and node b has taken over, before the witness lost both.
func TestPendingRejoinPreventsConfirmingAlone(t *testing.T) {
	f := newDegradedFixture(t)
	f.applySwap(f.beginRejoin())
	f.b.observe()
	f.disconnect()
	f.run(5*time.Second, f.b)
	require.True(t, f.b.getPermission().IsStandalone)
	f.restoreWitness(Snapshot{})
	f.requireNeverServes(f.a)
	require.NotEqual(t, f.witness.Incarnation, f.witness.Record.Incarnation)
}

// The excluder never learned that its swap took effect, and a later restore shows that swap again.
func TestConfirmationOutranksLostExclusion(t *testing.T) {
	for _, id := range []block.NodeID{block.NodeA, block.NodeB} {
		f := newFixture(t)
		f.disconnect()
		excluder, before := []*testNode{f.a, f.b}[id], f.witness
		f.applySwap(excluder.awaitNewRecord())
		lost := f.witness
		f.restoreWitness(before)
		excluder.observe()
		f.confirm(f.a, f.b)
		require.Greater(t, f.witness.Record.Term, lost.Record.Term)
		f.resync(f.a, f.b)
		f.restoreWitness(lost)
		f.run(10*time.Second, f.a, f.b)
		require.True(t, f.a.IsInSync() && f.b.IsInSync() && f.b.IsConfirmed())
	}
}

func TestConfirmationsOfTwoIncarnationsDifferInTerm(t *testing.T) {
	f := newFixture(t)
	var terms []uint64
	for range 2 {
		f.restoreWitness(Snapshot{})
		f.a.observe()
		f.a.RenewPeerLease(f.now)
		terms = append(terms, f.a.awaitNewRecord().Next.Term)
	}
	require.Less(t, terms[0], terms[1])
}

// Only a witness that lost an exclusion unnoticed, such as one restored with its memory, lets the peer take over.
func TestTakeoverWithoutRejoinIsDivergence(t *testing.T) {
	f := newDegradedFixture(t)
	record := f.witness.Record
	record.Term, record.Primary = record.Term+1, block.NodeB
	f.a.Adopt(record, f.now)
	require.Equal(t, Diverged, f.a.GetReplicaState())
}

func TestPublishedCheckpointExposesBackup(t *testing.T) {
	f := newFixture(t)
	f.witness.Checkpoints[block.NodeB] = Checkpoint{Disk: "disk-b", Number: f.b.state.Checkpoint + 1}
	f.b.observe()
	require.Equal(t, Outdated, f.b.GetState().Defect)
}

// The backup may lack writes that were acknowledged after the last checkpoint.
func TestExclusionExposesEarlierBackup(t *testing.T) {
	f := newFixture(t)
	backup := f.a.clone()
	f.disconnect()
	f.applySwap(f.a.awaitNewRecord())
	f.requireNeverServes(backup)
}

func TestPeerCheckpointExposesBackup(t *testing.T) {
	f := newFixture(t)
	backup := f.b.clone()
	f.a.LearnPeerCheckpoint(f.b.state.Checkpoint + 1)
	_, err := f.connect(f.a, backup)
	require.ErrorContains(t, err, "must learn from the witness")
	require.Equal(t, Outdated, backup.GetState().Defect)
}

// Node a has sent a swap that can still take effect, so a lower record from its peer must not let it mirror.
func TestAdoptionKeepsHigherSwapPending(t *testing.T) {
	f := newDegradedFixture(t)
	record := f.witness.Record
	for range 2 {
		f.restoreWitness(Snapshot{})
		f.a.observe()
		f.a.awaitNewRecord()
	}
	record.Term, record.Degraded = record.Term+1, false
	f.b.Adopt(record, f.now)
	f.confirm(f.a, f.b)
	require.Equal(t, NoSwap, f.a.GetState().Pending)
}
