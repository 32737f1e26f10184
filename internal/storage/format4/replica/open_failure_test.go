package replica

import (
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/metadata"
	"twindisk/test/simulation/world"
)

func TestReplicaThatCannotLogItsRestartRefusesWrites(t *testing.T) {
	f, _, _ := newFixtureWithBackup(t)
	f.load(0)
	f.disk.Faults = world.DiskFaults{PathSuffix: logSuffix + metadata.MirrorSuffix, WriteErrorRate: 1}
	f.requireSuccess(func(t *task.Task) error { return f.replica.Recover(t, false) })
	require.ErrorIs(t, f.replica.GetFailure(), unix.EIO)
	f.disk.Faults = world.DiskFaults{}
	_, err := f.writeRange(0, getBlock(1))
	require.ErrorIs(t, err, unix.EIO)
}

func TestLogOfUnknownSizeDoesNotProveInterruptedCreation(t *testing.T) {
	f, _, _ := newFixtureWithBackup(t)
	f.host.PowerOff()
	damageBoth(stateSuffix, f.disk.RemoveFile)
	f.load(0)
	f.replica.logFiles[0] = &failingFile{File: f.replica.logFiles[0], scheduler: f.replica.Scheduler, kind: store.GetSize}
	f.recover()
	require.True(t, f.replica.GetHealth().IsRestored)
}

func TestOfflineImageNeedsUsableMetadataOfCurrentFormat(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(f *fixture)
		expected error
	}{
		"current format": {(*fixture).create, nil},
		"format 1":       {(*fixture).createFormat1, fs.ErrNotExist},
		"damaged state files": {func(f *fixture) {
			f.create()
			damageBoth(stateSuffix, f.disk.ZeroFile)
		}, fs.ErrNotExist},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEmptyFixture(t, 1)
			test.prepare(f)
			f.startProcess()
			f.disk.RemoveFile(testPaths.Image)
			f.replica.MayBeOffline = true
			f.requireSuccess(func(t *task.Task) error {
				_, err := f.replica.OpenFiles(t, false)
				return err
			})
			require.ErrorIs(t, f.replica.GetOfflineCause(), fs.ErrNotExist)
			require.ErrorIs(t, f.run(func(t *task.Task) error { return f.replica.Load(t, testBlockCount*block.Size, 0) }), test.expected)
		})
	}
}

func TestPayloadIsReplayedAfterRestoreOfFormat1Files(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.createFormat1()
	backup := f.disk.TakeSnapshot()
	f.restart()
	f.lastStamp = 1 // The volume of format 1 has that stamp.
	stamp := f.writeAlone(getBlock(intentBlock))
	f.host.PowerOff()
	for _, path := range f.disk.ListPaths() {
		if !slices.Contains(listGroupPaths(), path) {
			f.disk.RemoveFile(path)
		}
	}
	for _, path := range backup.ListPaths() {
		if !slices.Contains(listGroupPaths(), path) {
			f.disk.RestoreFile(backup, path)
		}
	}
	f.restart()
	f.confirmLog()
	f.requireInImage(intentBlock, stamp)
}
