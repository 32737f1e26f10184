package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// Each test here fails without one condition under which a replica distrusts itself.

func TestReplacedImageOfFullSizeCountsAsRestored(t *testing.T) {
	f, _, _ := newFixtureWithBackup(t)
	f.load(0)
	f.requireSuccess(func(t *task.Task) error { return f.replica.Recover(t, true) })
	summary := f.replica.GetSummary()
	require.True(t, summary.IsRestored)
	require.False(t, summary.HasAllWrites())
	require.False(t, f.replica.HasMarked(), "the blocks of a defect belong to the resync, not to the background comparison")
	require.True(t, summary.Marked.IsEmpty())
	require.EqualValues(t, testBlockCount, summary.Differences.Count())
}

func TestRolledBackReplicaVouchesForNoWriteAndNoRecord(t *testing.T) {
	f, _, _ := newFixtureWithBackup(t)
	f.requireSuccess(f.replica.MarkOutdated)
	summary := f.replica.GetSummary()
	require.True(t, summary.HasLostWrites)
	require.True(t, summary.HasLostRecords)
}

func TestLostMetadataProvesNoImage(t *testing.T) {
	f, _, _ := newFixtureWithBackup(t)
	f.host.PowerOff()
	damageBoth(stateSuffix, f.disk.RemoveFile)
	f.load(0)
	require.True(t, f.replica.ImageCheck.IsUncheckedAtOpen())
}

// Only missing state files, an empty log and no known offset together show that the creation was interrupted.
func TestVolumeWithEmptyLogsMayHaveLostWrites(t *testing.T) {
	for name, hasStateFiles := range map[string]bool{"damaged state files": true, "known offset": false} {
		t.Run(name, func(t *testing.T) {
			f, _, _ := newFixtureWithBackup(t)
			minOffset := f.replica.GetLogOffset()
			f.host.PowerOff()
			damageBoth(logSuffix, f.disk.RemoveFile)
			if hasStateFiles {
				minOffset = 0
				damageBoth(stateSuffix, f.disk.ZeroFile)
			} else {
				damageBoth(stateSuffix, f.disk.RemoveFile)
			}
			f.load(minOffset)
			f.recover()
			require.True(t, f.replica.GetHealth().IsRestored)
		})
	}
}

func TestScreenPassesOnlyBlocksWithoutHistory(t *testing.T) {
	const index = 1
	for name, test := range map[string]struct {
		prepare func(f *fixture)
		passes  bool
	}{
		"no history":    {func(*fixture) {}, true},
		"marked region": {func(f *fixture) { f.replica.state.Sets.Add(blockset.Unresolved, getBlock(index)) }, true},
		"rejected":      {func(f *fixture) { f.replica.state.Sets.Add(blockset.Rejected, getBlock(index)) }, false},
		"mismatch that has vanished": {func(f *fixture) {
			f.replica.ImageCheck.OnMismatch = func(rangeset.Range) {}
			content := f.disk.GetCurrentBlock(testPaths.Image, index)
			f.disk.DamageBlock(testPaths.Image, index)
			f.examine(index)
			f.disk.SetBlock(testPaths.Image, index, content)
		}, false},
		"version": {func(f *fixture) {
			f.replica.state.Apply(&writelog.Entry{Kind: writelog.Version, Position: 1, Blocks: getBlock(index)})
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeDurably(index)
			test.prepare(f)
			var digests []byte
			f.requireSuccess(func(t *task.Task) error {
				digests = f.replica.Screen(t, getBlock(index), 1, &Screening{})
				return nil
			})
			require.Equal(t, test.passes, !bytes.Equal(digests, make([]byte, ChunkDigestSize)))
		})
	}
}

func TestSummaryListsNoBlockBeyondVolume(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.startProcess()
	const blockCount = 100
	f.requireSuccess(func(t *task.Task) error { return f.replica.Create(t, blockCount*block.Size, Zeroed, 0) })
	f.replica.state.Sets.Add(blockset.Dirty|blockset.Unresolved, rangeset.Between(0, 2*blockCount))
	summary := f.replica.GetSummary()
	require.EqualValues(t, blockCount, summary.Marked.Count())
	require.EqualValues(t, blockCount, summary.Differences.Count())
}
