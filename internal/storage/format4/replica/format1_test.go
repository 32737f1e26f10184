package replica

import (
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/statefile"
)

// The blocks of the volume of format 1. Each has the content of stamp 1, and its checksum.
const cleanBlock, dirtyBlock, suspectBlock, lostBlock, intentBlock = 1, 2, 3, 4, 2 * logstate.RegionBlocks

func encodeFormat1(magic string, payload []byte) []byte {
	content := envelope.Encode(magic, payload)
	content = content[:len(content)-4]
	binary.LittleEndian.PutUint32(content[len(magic):], 1)
	return binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}

func encodeBlocks(indexes ...int64) []byte {
	var set rangeset.Set
	for _, index := range indexes {
		set.Add(getBlock(index))
	}
	return set.Encode()
}

// createFormat1 writes the files of a crashed volume of format 1.
func (f *fixture) createFormat1() {
	f.startProcess()
	f.disk.TruncateFile(testPaths.Image, testBlockCount*block.Size)
	f.requireSuccess(func(t *task.Task) error {
		table, err := checksum.Open(f.replica.tableFiles, f.replica.Executor, checksum.NewCache(1<<20), testVolumeID, nil)
		require.NoError(f.t, err)
		for _, index := range []int64{cleanBlock, dirtyBlock, suspectBlock, lostBlock, intentBlock} {
			f.disk.SetBlock(testPaths.Image, index, makeContent(1, 1))
			table.Set(index, []checksum.Sum{computeSum(1)})
		}
		write := func(suffix, magic string, payload []byte) {
			require.NoError(f.t, f.replica.options.Files.WriteFile(testPaths.MetadataPrefix+suffix, encodeFormat1(magic, payload)))
		}
		t.Await(func(resume func()) {
			table.Flush(func(summary []byte) {
				write(statefile.Format1SummarySuffix, "TWDKSUMS", summary)
				resume()
			})
		})
		var intent logstate.Regions
		intent.Add(getBlock(intentBlock))
		write(statefile.Format1IntentSuffix, "TWDINTNT", intent[:])
		state, err := json.Marshal(statefile.Format1{VolumeID: testVolumeID, Dirty: encodeBlocks(dirtyBlock), Suspect: encodeBlocks(suspectBlock, lostBlock), Lost: encodeBlocks(lostBlock)})
		write(stateSuffix, statefile.Magic, state)
		return err
	})
}

func (f *fixture) requireUpgraded() {
	for index, expected := range map[int64]struct {
		sets blockset.Kinds
		sum  checksum.Sum
	}{
		cleanBlock:   {0, computeSum(1)},
		dirtyBlock:   {blockset.Dirty, computeSum(1)},
		suspectBlock: {blockset.Dirty | blockset.Unresolved, computeSum(1)},
		lostBlock:    {blockset.Dirty | blockset.Rejected, statefile.Format1LostSum},
		intentBlock:  {blockset.Dirty | blockset.Unresolved, checksum.Unknown},
	} {
		found := f.examine(index)
		require.Equal(f.t, expected.sets, found.Sets, "block %d", index)
		require.Equal(f.t, expected.sum, found.Stored, "block %d", index)
	}
	require.Equal(f.t, Health{HasLostWrites: true}, f.replica.GetHealth())
}

func TestUpgradeSurvivesPowerLossAtAnyPoint(t *testing.T) {
	for eventCount, isFinished := uint64(0), false; !isFinished; eventCount++ {
		f := newEmptyFixture(t, 1)
		f.createFormat1()
		f.load(0)
		f.start(func(t *task.Task) { isFinished = f.replica.Recover(t, false) == nil })
		end := f.EventCount() + eventCount
		f.waitUntil(func() bool { return isFinished || f.EventCount() >= end })
		if isFinished {
			f.requireUpgraded()
			require.NotContains(t, f.disk.ListPaths(), testPaths.MetadataPrefix+statefile.Format1SummarySuffix)
		}
		f.reboot()
		f.requireUpgraded()
	}
}

func TestUpgradeWithoutIntentFileTrustsNoChecksum(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.createFormat1()
	f.disk.RemoveFile(testPaths.MetadataPrefix + statefile.Format1IntentSuffix)
	f.restart()
	require.Equal(t, checksum.Unknown, f.examine(cleanBlock).Stored)
	require.Equal(t, blockset.Dirty|blockset.Unresolved, f.findSets(cleanBlock))
	require.Equal(t, statefile.Format1LostSum, f.examine(lostBlock).Stored)
}

func TestFormat1FilesAfterUpgradeAreOutdated(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.createFormat1()
	backup := f.disk.TakeSnapshot()
	f.restart()
	f.host.PowerOff()
	f.disk.Restore(backup)
	f.load(f.replica.GetLogOffset())
	f.recover()
	require.True(t, f.replica.GetHealth().IsOutdated)
}

func TestUpgradeOfImageThatKeptItsWritesLosesOnlyRecords(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.createFormat1()
	f.startProcess()
	f.replica.options.HasKeptFormat1Writes = true
	f.requireSuccess(func(t *task.Task) error {
		return f.replica.Load(t, testBlockCount*block.Size, 0)
	})
	f.recover()
	for _, restart := range []func(){func() {}, f.restart, f.reboot} {
		restart()
		summary := f.replica.GetSummary()
		require.False(t, summary.HasLostWrites)
		require.True(t, summary.HasLostRecords)
	}
}
