package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestCopyOfSoleNodeWaitsForLease(t *testing.T) {
	f := newDegradedFixture(t)
	clone := f.a.clone()
	f.requireNeverServes(clone, f.a)
	require.Contains(t, clone.ListProblems(f.now)[0], "another copy of node a serves")
	require.True(t, f.a.getPermission().IsStandalone)

	clone = f.a.clone() // The renewals have exposed the earlier one.
	for deadline := f.now + 2*WitnessLeaseDuration; !clone.getPermission().Serve; f.run(tickInterval, clone) {
		require.Less(t, f.now, deadline)
	}
	require.False(t, f.a.getPermission().Serve)
	require.Less(t, f.a.GetLeaseExpiry(f.now), f.now)
	f.requireNeverServes(f.a, clone)
	require.Equal(t, Diverged, f.a.GetReplicaState())
}

// The copy and the peer are in sync, and so serve although they do not reach the witness.
func TestReplacedOriginalDoesNotServeAfterWitnessLosesData(t *testing.T) {
	for _, isEmptied := range []bool{false, true} {
		f := newDegradedFixture(t)
		backup := f.witness
		if isEmptied {
			backup = Snapshot{}
		}
		f.run(2*renewalInterval, f.a)
		clone := f.a.clone()
		f.run(2*WitnessLeaseDuration, clone)
		f.resync(clone, f.b)
		f.run(3*time.Second, clone, f.b)
		require.Equal(t, block.Permission{Serve: true}, clone.getPermission())
		f.restoreWitness(backup)
		f.requireNeverServes(f.a)
		require.Contains(t, f.a.ListProblems(f.now)[0], "connect the peer")
		f.requireNeverServes(f.a.restart())
	}
}

func TestOriginalIsOutdatedOnceItsCopyHasServed(t *testing.T) {
	f := newDegradedFixture(t)
	clone := f.a.clone()
	f.a.ReachCheckpoint(f.a.state.Checkpoint + 100) // These were never published.
	f.a.store()
	f.run(2*WitnessLeaseDuration, clone)
	require.True(t, clone.getPermission().IsStandalone)
	f.requireNeverServes(f.a.clone())
}

// The copy learns of the original's rejoin, and then that the original has served alone.
func TestCopyIsOutdatedOnceReadmittedOriginalHasServed(t *testing.T) {
	f := newDegradedFixture(t)
	clone := f.b.clone()
	clone.observe()
	f.applySwap(f.beginRejoin())
	f.run(time.Second, f.a, f.b)
	clone.observe()
	f.disconnect()
	f.run(5*time.Second, f.b)
	require.True(t, f.b.getPermission().IsStandalone)
	clone.ReachCheckpoint(f.b.state.Checkpoint + 100)
	f.requireNeverServes(clone)
}

func TestCopyOfSoleNodeCannotUseExcludedPeer(t *testing.T) {
	f := newDegradedFixture(t)
	clone := f.a.clone()
	plan, err := f.connect(clone, f.b)
	require.NoError(t, err)
	require.True(t, plan.AwaitsNewTerm)
	for range 600 {
		f.run(tickInterval, clone, f.b)
		f.run(tickInterval, f.a)
		require.True(t, f.a.getPermission().IsStandalone && !clone.getPermission().Serve)
	}
}

func TestCopyOfConnectedPrimaryReplacesOriginalAtWitness(t *testing.T) {
	f := newFixture(t)
	clone := f.a.clone()
	_, err := f.connect(clone, f.b)
	require.ErrorContains(t, err, "has yet to expire")
	f.confirm(clone, f.b)
	f.resync(clone, f.b)
	require.True(t, clone.getPermission().Serve)
	f.a.Disconnect()
	f.requireNeverServes(f.a)
	require.Equal(t, Diverged, f.a.GetReplicaState())
}

// Both disks show the record from before the exclusion, which only the witness still knows.
func TestDiskRestoredWithinBootNeedsWitness(t *testing.T) {
	f := newFixture(t)
	backup := f.a.stored
	f.disconnect()
	f.run(2*time.Second, f.a)
	f.a = f.start(block.NodeA, backup, f.a.volatile)
	require.Equal(t, Outdated, f.a.GetState().Defect)
	_, err := f.connect(f.a, f.b)
	require.ErrorContains(t, err, "must learn from the witness")
	f.requireNeverServes(f.b, f.a)
}

// The restored disk has forgotten an exclusion that can still take effect.
func TestDiskRestoredWithinBootAwaitsNewTerm(t *testing.T) {
	f := newFixture(t)
	backup := f.a.stored
	f.disconnect()
	lateExclusion := f.a.awaitNewRecord()
	f.a = f.start(block.NodeA, backup, f.a.GetVolatileState())
	f.a.observe()
	f.confirm(f.a, f.b)
	f.applySwap(lateExclusion)
	require.False(t, f.witness.Record.Degraded)
}

// The peer exposes the rollback, and the disk is then restored again before the node has stored that.
func TestRunDirectoryKeepsForgottenTerm(t *testing.T) {
	f := newFixture(t)
	backup := f.a.clone()
	state := backup.stored
	f.b.LearnPeerCheckpoint(state.Checkpoint + 1)
	_, err := f.connect(backup, f.b)
	require.Error(t, err)
	require.True(t, f.start(block.NodeA, state, backup.GetVolatileState()).GetHello().MustReadWitness)
}

// A copy has taken over from node a, and the witness is restored to before that.
func TestNewIncarnationGrantsNothingBesideLeaseHolder(t *testing.T) {
	for name, isCopyCutOff := range map[string]bool{"copy is cut off": true, "copy's lease has lapsed": false} {
		t.Run(name, func(t *testing.T) {
			f := newDegradedFixture(t)
			backup, clone := f.witness, f.a.clone()
			f.run(WitnessLeaseDuration+2*time.Second, clone)
			require.True(t, clone.getPermission().Serve)
			f.restoreWitness(backup)
			if isCopyCutOff {
				for ; clone.getPermission().Serve; f.run(tickInterval, f.a) {
					require.False(t, f.a.getPermission().Serve)
				}
				return
			}
			f.now += WitnessLeaseDuration
			f.run(time.Second, f.a)
			f.requireNeverServes(f.a, clone)
			require.Equal(t, Diverged, f.a.GetReplicaState())
			require.False(t, clone.getPermission().Serve) // The witness has lost its latest renewal.
			f.resync(clone, f.b)
			clone.confirmPair()
			f.run(time.Second, clone, f.b)
			require.True(t, clone.getPermission().Serve)
		})
	}
}

// A copy from before the exclusion meets the excluded node at a witness from before it.
func TestRebootedPairAwaitsLeaseOfEarlierIncarnation(t *testing.T) {
	f := newFixture(t)
	backup, clone := f.witness, f.a.clone()
	f.disconnect()
	f.run(2*time.Second, f.a)
	f.restoreWitness(backup)
	f.confirm(clone, f.b)
	require.False(t, f.a.getPermission().Serve)
}

func TestLeaseHolderConfirmsWithoutPause(t *testing.T) {
	f := newDegradedFixture(t)
	f.restoreWitness(Snapshot{})
	for deadline := f.now + 2*WitnessLeaseDuration; f.now < deadline; f.run(tickInterval, f.a) {
		require.True(t, f.a.getPermission().Serve)
	}
}

func TestLateReleaseCannotEndLeaseOfNextProcess(t *testing.T) {
	f := newDegradedFixture(t)
	f.a.Stop()
	lateRelease := f.a.ReleaseLease(f.witness)
	restarted, clone := f.a.restart(), f.a.clone()
	restarted.observe()
	f.applySwap(lateRelease)
	f.run(2*time.Second, clone)
	require.True(t, clone.getPermission().Serve)
	require.False(t, restarted.getPermission().Serve)
}

// The backup shows a release, but node a has restarted and renewed its lease since.
func TestReleaseInRestoredWitnessIsNotTrusted(t *testing.T) {
	f := newDegradedFixture(t)
	f.a.Stop()
	f.applySwap(f.a.ReleaseLease(f.witness))
	backup, clone := f.witness, f.a.clone()
	f.a = f.a.restart()
	f.run(time.Second, f.a)
	f.restoreWitness(backup)
	_, err := f.connect(clone, f.b)
	require.NoError(t, err)
	for f.a.getPermission().Serve {
		require.Equal(t, backup.Record, f.witness.Record)
		f.run(tickInterval, clone, f.b)
	}
	f.run(5*time.Second, clone, f.b)
	require.True(t, clone.getPermission().IsStandalone)
}

func TestVolatileRegionBelongsToOneDisk(t *testing.T) {
	region := make(VolatileRegion, VolatileRegionSize)
	require.Zero(t, region.Load("disk"))
	state := VolatileState{Instance: 7, IsUpToDate: true, HasHeldLease: true, IsStopped: true, HasSeenConfirmedRecord: true, Checkpoint: 8, HighestTerm: 9, ForgottenTerm: 10}
	region.Store(state)
	require.Equal(t, state, region.Load("disk"))
	require.Equal(t, VolatileState{ForgottenTerm: 10}, region.Load("other-disk"))
	region.Store(VolatileState{Instance: 3, HighestTerm: 11, ForgottenTerm: 10})
	require.Equal(t, VolatileState{ForgottenTerm: 11}, region.Load("disk"))
}

// The excluded node still believes that both are in sync, so a resync from it would undo the degraded writes.
func TestNewDiskReadsWitnessBeforeResync(t *testing.T) {
	f := newDegradedFixture(t)
	replacement := f.start(block.NodeA, State{Disk: "new-disk"}, VolatileState{})
	f.now += 2 * PeerLeaseDuration
	_, err := f.connect(replacement, f.b)
	require.ErrorContains(t, err, "must learn from the witness")
	replacement.observe()
	_, err = f.connect(replacement, f.b)
	require.ErrorContains(t, err, "should hold the latest writes")
}

func TestReplacedDiskIsOutdated(t *testing.T) {
	f := newDegradedFixture(t)
	backup := f.b.clone()
	f.b = f.start(block.NodeB, State{Disk: "new-disk"}, VolatileState{})
	f.applySwap(f.beginRejoin())
	backup.observe()
	require.Equal(t, Outdated, backup.state.Defect)
}

// requireNewDiskRefused empties the witness, and requires that a new disk in place of id cannot connect to peer.
func (f *fixture) requireNewDiskRefused(id block.NodeID, peer *testNode) {
	f.restoreWitness(Snapshot{})
	replacement := f.start(id, State{Disk: "new-disk"}, VolatileState{})
	replacement.observe()
	f.now += 2 * PeerLeaseDuration
	_, err := f.connect(replacement, peer)
	require.ErrorContains(f, err, "must learn from the witness")
}

func TestSoleNodeResyncsNewDiskAfterWitnessLoss(t *testing.T) {
	f := newDegradedFixture(t)
	f.restoreWitness(Snapshot{})
	f.a, f.b = f.a.clone(), f.start(block.NodeB, State{Disk: "new-disk"}, VolatileState{})
	f.now += 2 * PeerLeaseDuration
	_, err := f.connect(f.a, f.b)
	require.NoError(t, err)
	f.a.confirmPair()
	f.run(WitnessLeaseDuration+2*time.Second, f.a, f.b)
	f.resync(f.a, f.b)
	f.run(3*time.Second, f.a, f.b)
	require.True(t, f.a.IsInSync())
}

// The rejoin may have taken effect, and the lost disk may have taken over.
func TestPendingRejoinDoesNotVouchForLostDisk(t *testing.T) {
	f := newDegradedFixture(t)
	f.applySwap(f.beginRejoin())
	f.restoreWitness(Snapshot{})
	f.a.observe()
	f.requireNewDiskRefused(block.NodeB, f.a)
}

// Node b learns of its own exclusion of node a only from a restored witness. Node a has served alone since.
func TestUnconfirmedExclusionDoesNotVouchForLostDisk(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	f.applySwap(f.b.awaitNewRecord())
	f.restoreWitness(f.witness)
	f.b.observe()
	f.requireNewDiskRefused(block.NodeA, f.b)
}

// The rejoin takes effect while the nodes resync again. Node b lacks no write, so its checksums must count.
func TestReconnectDuringPendingRejoinLeavesNoDefect(t *testing.T) {
	f := newDegradedFixture(t)
	rejoin := f.beginRejoin()
	_, err := f.connect(f.a, f.b)
	require.NoError(t, err)
	f.b.BecomeTarget()
	f.applySwap(rejoin)
	f.a.observe()
	f.b.observe()
	plan, err := f.connect(f.a, f.b)
	require.NoError(t, err)
	require.Equal(t, [2]bool{true, true}, plan.IsAuthority)
}

func TestLeaseExposesRestoredSuperblockOfSoleNode(t *testing.T) {
	f := newDegradedFixture(t)
	backup := f.a.stored
	f.run(2*renewalInterval, f.a)
	restored := f.start(block.NodeA, backup, VolatileState{})
	restored.observe()
	require.Equal(t, Outdated, restored.GetState().Defect)
}

func TestRunDirectoryExposesRestoreAlthoughBootHasStoredNothing(t *testing.T) {
	f := newDegradedFixture(t)
	backup := f.a.stored
	f.run(2*renewalInterval, f.a)
	rebooted := f.a.clone()
	require.Equal(t, Outdated, f.start(block.NodeA, backup, rebooted.GetVolatileState()).GetState().Defect)
}

// The witness has lost every checkpoint, and the peer brings the record.
func TestOwnExclusionExposesBackupThatNeverProposedIt(t *testing.T) {
	f := newFixture(t)
	backup := f.a.clone()
	f.disconnect()
	f.run(2*time.Second, f.a)
	backup.Adopt(f.witness.Record, f.now)
	require.Equal(t, Outdated, backup.GetState().Defect)
}
