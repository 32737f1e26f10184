package writelog

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// commitWrites appends count writes, and commits each to the group.
func (f *fixture) commitWrites(count int) {
	for range count {
		f.appendWrites(1)
		require.NoError(f.t, f.commit(Grouped))
	}
}

func TestAnyTwoDamagedFilesLoseNoGroupedEntry(t *testing.T) {
	paths := slices.Concat(testPaths[:], groupPaths)
	for _, damage := range fileDamages {
		for index, first := range paths {
			for _, second := range paths[index+1:] {
				t.Run(damage.name+first+second, func(t *testing.T) {
					f := newFixture(t, 1)
					f.commitWrites(40) // The group starts another generation.
					old := f.host.Disk.TakeSnapshot()
					f.commitWrites(80)
					f.host.PowerOff()
					damage.apply(f, first, old)
					damage.apply(f, second, old)
					if second != testPaths[1] {
						f.requireRecovery(len(f.appended))
					} else if recovered := f.reopen(0); !recovered.HasGap && recovered.ReadErr == nil {
						require.Len(t, f.appended, 120, "entries were lost without a gap")
					}
				})
			}
		}
	}
}

func TestGroupRestoresNewestPagesOfBothFiles(t *testing.T) {
	f := newFixture(t, 1)
	f.commitWrites(1)
	old := f.host.Disk.TakeSnapshot()
	f.commitWrites(3)
	f.host.PowerOff()
	for _, path := range testPaths {
		f.host.Disk.RestoreFile(old, path)
	}
	f.requireRecovery(4)
}

func TestLossOfWholeGroupIsGap(t *testing.T) {
	f := newFixture(t, 1)
	f.commitWrites(3)
	f.host.PowerOff()
	for _, path := range groupPaths {
		f.host.Disk.RemoveFile(path)
	}
	for range 2 {
		require.True(t, f.reopen(0).HasGap)
		f.host.PowerOff()
	}
}

func TestTailReplacesLostGroup(t *testing.T) {
	f := newFixture(t, 1)
	f.commitWrites(3)
	f.host.Process().Crash()
	for _, path := range groupPaths {
		f.host.Disk.RemoveFile(path)
	}
	f.requireRecovery(3)
	f.commitWrites(2)
	f.host.PowerOff()
	f.requireRecovery(5)
}

func TestUnreadableGroupIsNotLost(t *testing.T) {
	f := newFixture(t, 1)
	f.commitWrites(3)
	f.host.PowerOff()
	_, err := f.tryStartProcess(world.DiskFaults{ReadErrorRate: 1})
	require.ErrorIs(t, err, unix.EIO)
	f.host.PowerOff()
	f.requireRecovery(3)
}

func TestFailedBatchesLoseNoEntry(t *testing.T) {
	f := newFixture(t, 1)
	f.commitWrites(3)
	// Each failure tears what the batch overwrites in every file.
	f.host.Disk.Faults.SyncErrorRate = 1
	f.host.Disk.OnApply = func(path string, op *store.Op) {
		if op.Kind == store.Write {
			f.host.Disk.SetBlock(path, op.Offset/block.Size, nil)
		}
	}
	for range 4 {
		f.appendWrites(1)
		require.ErrorIs(t, f.commit(Grouped), unix.EIO)
	}
	afterFailures := f.host.Disk.TakeSnapshot()
	f.host.Disk.Faults, f.host.Disk.OnApply = world.DiskFaults{}, nil
	f.commitWrites(1)
	f.host.PowerOff()
	f.requireRecovery(8)
	f.host.PowerOff()
	f.host.Disk.Restore(afterFailures)
	f.requireRecovery(3)
}

func TestConcurrentCommitsOfAllLogsShareBatches(t *testing.T) {
	const logCount = 40
	f := newFixture(t, 1)
	logs := f.createLogs(logCount)
	syncCount := 0
	f.host.Disk.OnApply = func(path string, op *store.Op) {
		require.True(t, strings.HasPrefix(path, testGroupPath), path)
		if op.Kind == store.Sync {
			syncCount++
		}
	}
	f.run(func(t *task.Task) {
		_ = task.ForEach(t, logs, logCount, func(t *task.Task, log *Log) error {
			commitEntry(f, t, log)
			return nil
		})
	})
	require.LessOrEqual(t, syncCount, 2*len(groupPaths))

	f.host.PowerOff()
	f.host.Disk.OnApply = nil
	f.startProcess()
	require.Len(t, f.group.states, logCount)
	f.run(func(*task.Task) { f.group.SetVolumes(VolumeList{IDs: []uint64{1, 2}}) })
	require.Len(t, f.group.states, 2)
}

func FuzzApplyRecord(f *testing.F) {
	f.Add(appendRecordPage(appendPagesHeader(nil, 1, 0, 0, 1), make(page, block.Size), headerSize, headerSize+10))
	f.Fuzz(func(t *testing.T, records []byte) {
		content, copied := groupContent{states: groupStates{}}, groupContent{states: groupStates{}}
		content.applyRecords(records)
		rebuilt := content.states.appendRecords(nil, maxGroupPageCount)
		copied.applyRecords(rebuilt)
		require.Equal(t, rebuilt, copied.states.appendRecords(nil, maxGroupPageCount))
	})
}
