package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

// The checksums of two versions of a block, and of two contents that no write has produced.
const oldSum, newSum, damagedSum, otherDamagedSum checksum.Sum = 1, 2, 3, 4

func makeCopy(actual, stored checksum.Sum, sets blockset.Kinds, versions ...recovery.Version) recovery.Copy {
	return recovery.Copy{Digest: [16]byte{byte(actual)}, Actual: actual, Stored: stored, Sets: sets, Versions: versions}
}

func makeFailedWrite(position writelog.Position) recovery.Version {
	return recovery.Version{Position: position, Sum: newSum, Outcome: recovery.Unacknowledged}
}

// newReconciliation returns a job of a connected primary that has examined one block. Both nodes are listed, and no merge is outstanding.
func newReconciliation(t *testing.T, local, peer recovery.Copy) *reconciliation {
	v := newFixture(t).volume
	v.evidence = [2]recovery.VolumeEvidence{{IsListed: true}, {IsListed: true}}
	return &reconciliation{volume: v, job: Job{Blocks: testBlocks}, caller: &caller{}, copies: [2][]recovery.Copy{{local}, {peer}}, sums: make([]checksum.Sum, 1)}
}

func TestAdoptionCopiesOriginWithoutReport(t *testing.T) {
	for name, originSets := range map[string]blockset.Kinds{"no sets": 0, "origin that awaited a resync": blockset.Outdated | blockset.Unresolved} {
		t.Run(name, func(t *testing.T) {
			r := newReconciliation(t, makeCopy(oldSum, checksum.Unknown, 0), makeCopy(newSum, newSum, originSets))
			r.job.Origin = new(block.NodeB)
			decision := recovery.Decision{Action: recovery.Overwrite, Source: recovery.Peer}
			require.Equal(t, plan{Decision: decision, awaitsMerge: true, needsSums: [2]bool{true, false}}, r.planBlock(0))
			require.Equal(t, newSum, r.sums[0])
		})
	}
}

func TestAdoptionCopiesOnlyReadableOriginWithChecksum(t *testing.T) {
	for name, origin := range map[string]recovery.Copy{"no checksum": makeCopy(newSum, checksum.Unknown, 0), "unreadable": {IsUnreadable: true, Stored: oldSum}} {
		t.Run(name, func(t *testing.T) {
			r := newReconciliation(t, origin, makeCopy(oldSum, oldSum, 0))
			r.job.Origin = new(block.NodeA)
			require.Equal(t, plan{Decision: recovery.Decision{Action: recovery.Retry}, awaitsMerge: true}, r.planBlock(0))
		})
	}
}

func TestAdoptionDoesNotCopyRejectedBlock(t *testing.T) {
	r := newReconciliation(t, makeCopy(damagedSum, checksum.Unknown, blockset.Rejected), makeCopy(oldSum, checksum.Unknown, 0))
	r.job.Origin = new(block.NodeA)
	require.Equal(t, recovery.Reject, r.planBlock(0).Action)
}

func TestCopyThatWasServedAloneOutranksFailedWriteUntilReadmission(t *testing.T) {
	for name, test := range map[string]struct {
		hasServedAlone, isPeerExcluded bool
		expectedSource                 recovery.Side
	}{
		"before the readmission": {true, true, recovery.Local},
		"after the readmission":  {true, false, recovery.Peer},
		"never served alone":     {false, true, recovery.Peer},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReconciliation(t, makeCopy(oldSum, oldSum, blockset.Dirty, makeFailedWrite(1)), makeCopy(newSum, oldSum, blockset.Dirty, makeFailedWrite(1)))
			r.volume.deferred.Add(testBlocks)
			r.volume.evidence[recovery.Local].HasServedAlone, r.volume.policy.RequiresSyncBeforeAck = test.hasServedAlone, test.isPeerExcluded
			require.Equal(t, recovery.Decision{Action: recovery.Overwrite, Source: test.expectedSource}, r.planBlock(0).Decision)
		})
	}
}

func TestEvidenceExplainsNoDamageOnceBlockIsCompared(t *testing.T) {
	good := makeCopy(oldSum, oldSum, 0)
	for name, test := range map[string]struct {
		local, peer recovery.Copy
		// The expected causes while the block awaits a merge, and after it.
		causeBefore, causeAfter divergence.Cause
	}{
		"write of an earlier connection": {makeCopy(damagedSum, oldSum, 0, makeFailedWrite(testEraStart-1)), good, "", divergence.ChecksumMismatch},
		"write of this connection":       {makeCopy(damagedSum, oldSum, 0, makeFailedWrite(testEraStart+1)), good, "", ""},
		"outdated node":                  {makeCopy(damagedSum, oldSum, blockset.Outdated), good, "", divergence.ChecksumMismatch},
		"marked region": {
			makeCopy(damagedSum, oldSum, blockset.Unresolved), makeCopy(otherDamagedSum, oldSum, blockset.Unresolved),
			divergence.Unverified, divergence.NoGoodCopy,
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReconciliation(t, test.local, test.peer)
			r.volume.unsynced.Add(testBlocks)
			require.Equal(t, test.causeBefore, r.planBlock(0).Cause)
			r.volume.unsynced.Remove(testBlocks)
			require.Equal(t, test.causeAfter, r.planBlock(0).Cause)
		})
	}
}

func TestReferredBlockKeepsBothChecksums(t *testing.T) {
	r := newReconciliation(t, makeCopy(oldSum, oldSum, 0), makeCopy(newSum, newSum, 0))
	require.Equal(t, plan{Decision: recovery.Decision{Action: recovery.Refer, Cause: divergence.Undecided}}, r.planBlock(0))
}

func TestOnlyLastAttemptRejectsCopyOfExcludedNode(t *testing.T) {
	for _, isLastAttempt := range []bool{false, true} {
		r := newReconciliation(t, recovery.Copy{IsUnreadable: true, Stored: newSum, Sets: blockset.Dirty}, makeCopy(oldSum, oldSum, 0))
		r.volume.unsynced.Add(testBlocks)
		r.volume.evidence[recovery.Peer].IsListed, r.job.IsLastAttempt = false, isLastAttempt
		result := r.planBlock(0)
		require.Equal(t, recovery.Retry, result.Action)
		require.Equal(t, [2]bool{recovery.Peer: isLastAttempt}, result.needsSums, "IsLastAttempt is %t", isLastAttempt)
	}
}
