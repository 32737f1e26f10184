package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/test/simulation/world"
)

func TestCheckpointForgetsRecords(t *testing.T) {
	f := newFixture(t)
	f.writeDurably(1)
	sum := f.write(0, 2)
	require.True(t, f.replica.NeedsCheckpoint())
	f.connect()
	require.Empty(t, f.listOutcomes(1))
	require.Equal(t, outcomes{sum: recovery.Applied}, f.listOutcomes(2))
	require.EqualValues(t, 1, f.replica.CollectDifferences().Count())
}

func TestSoleWriteMakesEarlierRecordsDirty(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.write(soleFlags, 2)
	f.requireSuccess(f.applyFlush)
	require.False(t, f.replica.NeedsCheckpoint())
	require.Equal(t, blockset.Dirty, f.findSets(1))
	require.Equal(t, blockset.Dirty, f.findSets(2))
}

func TestComparedBlockIsForgottenAfterCheckpointAndSnapshot(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.connect()
	f.replica.MarkCompared(getBlock(1))
	f.connect()
	f.requireSuccess(f.applyCheckpoint)
	require.Equal(t, blockset.Dirty, f.findSets(1), "the peer may not have synced the earlier connection's copy")

	f.replica.MarkCompared(getBlock(1))
	f.requireSuccess(f.applyCheckpoint)
	f.requireSuccess(func(t *task.Task) error { return f.replica.StoreProgress(t, false) })
	f.restart()
	require.Zero(t, f.findSets(1))
	require.Empty(t, f.listOutcomes(1))
}

func TestOnlyCompletePeerLogResolvesRegions(t *testing.T) {
	for name, test := range map[string]struct {
		hasLostRecords, isBehind bool
		expectedCount            int64
	}{
		"complete":        {expectedCount: 1},
		"lost its tail":   {hasLostRecords: true, expectedCount: logstate.RegionBlocks},
		"was rolled back": {isBehind: true, expectedCount: logstate.RegionBlocks},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeDurably(1)
			f.reboot()
			peer := Summary{Position: f.replica.GetCheckpoint(), HasLostRecords: test.hasLostRecords}
			if test.isBehind {
				peer.Position--
			}
			var differences rangeset.Set
			differences.Add(getBlock(5))
			f.connectTo(peer, &differences)
			require.Equal(t, test.expectedCount, f.replica.CollectMarked().Count())
		})
	}
}

func TestPeerCheckpointExposesRollback(t *testing.T) {
	f := newFixture(t)
	f.writeDurably(1)
	f.connectTo(Summary{Position: f.replica.GetPosition(), PeerSync: f.replica.GetPosition()}, &rangeset.Set{})
	require.Equal(t, Health{}, f.replica.GetHealth())
	f.connectTo(Summary{Position: f.replica.GetPosition() + 1, PeerSync: f.replica.GetPosition() + 1}, &rangeset.Set{})
	f.restart()
	require.Equal(t, Health{IsOutdated: true, IsRestored: true}, f.replica.GetHealth())
}

func TestFinishMergeKeepsWritesThatFailedDuringIt(t *testing.T) {
	f := newFixture(t)
	f.interruptWrite(0, 1)
	f.restart()
	f.connect()
	f.replica.MarkCompared(getBlock(1))
	f.requireSuccess(f.applyCheckpoint)
	f.disk.Faults.IsFull = true
	require.Error(t, f.run(func(t *task.Task) error { return f.applyWrite(t, getBlock(2), 99, 0) }))
	f.requireSuccess(f.replica.FinishMerge)
	require.Zero(t, f.findSets(1))
	require.Equal(t, blockset.Dirty, f.findSets(2))
}

func TestMarkedRegionsOfBothNodesOutlastMergeAndRestart(t *testing.T) {
	f := newFixture(t)
	f.writeDurably(1)
	f.reboot()
	var peerMarked rangeset.Set
	peerMarked.Add(rangeset.Range{First: 3 * logstate.RegionBlocks, Count: logstate.RegionBlocks})
	f.connectTo(Summary{HasLostRecords: true, Marked: peerMarked}, &rangeset.Set{})
	require.Zero(t, f.replica.CountAwaitingMerge())
	f.requireSuccess(f.replica.FinishMerge)
	f.restart()
	require.Equal(t, Health{}, f.replica.GetHealth())
	require.EqualValues(t, 2*logstate.RegionBlocks, f.replica.CollectMarked().Count())
}

func TestReplayDoesNotReopenComparedRegions(t *testing.T) {
	f := newFixture(t)
	f.writeDurably(1)
	f.reboot()
	f.connect()
	require.True(t, f.replica.HasMarked())
	f.replica.MarkCompared(f.replica.GetBlocks())
	f.requireSuccess(f.applyCheckpoint)
	f.restart()
	require.False(t, f.replica.HasMarked())
}

func TestBlockWithoutVerdictKeepsItsVersionsAfterMerge(t *testing.T) {
	f := newFixture(t)
	sum := f.interruptWrite(0, 1)
	f.restart()
	f.connect()
	f.requireSuccess(f.replica.FinishMerge)
	f.restart()
	require.Equal(t, outcomes{sum: recovery.Unacknowledged}, f.listOutcomes(1))
	require.Equal(t, blockset.Dirty, f.findSets(1))
}

func TestRepeatedFailureOfOneWriteTakesBoundedSpace(t *testing.T) {
	f := newFixture(t)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, IsFull: true}
	for stamp := range uint64(200) {
		require.Error(t, f.run(func(t *task.Task) error { return f.applyWrite(t, getBlock(1), stamp+1, 0) }))
	}
	require.Len(t, f.listOutcomes(1), logstate.MaxFailureCount)
	require.Zero(t, f.replica.state.CountRecords())
}

func TestWriteAfterLateDisconnectMayBeLost(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.replica.Disconnect)
	f.write(0, 1)
	f.reboot()
	require.True(t, f.replica.GetHealth().HasLostWrites)
}

// A backup from before a comparison lacks its result, although no write has followed.
func TestCheckpointOfComparisonHasNewPosition(t *testing.T) {
	f := newFixture(t)
	f.writeDurably(1)
	position := f.replica.GetPosition()
	f.replica.MarkCompared(getBlock(1))
	f.requireSuccess(f.applyCheckpoint)
	require.Greater(t, f.replica.GetCheckpoint(), position)
}

func TestMergeLeavesUnsyncedWriteClean(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.connect()
	f.write(0, 1)
	f.replica.MarkCompared(getBlock(1))
	f.requireSuccess(f.replica.FinishMerge)
	require.Zero(t, f.findSets(1))
}
