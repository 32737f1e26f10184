package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/statefile"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/metadata"
	"twindisk/test/simulation/world"
)

// newFixtureWithBackup returns a disconnected replica, a copy of its disk, and the checksum that blocks 1 to 3 have had since.
func newFixtureWithBackup(t *testing.T) (f *fixture, backup world.DiskSnapshot, sum checksum.Sum) {
	f = newFixture(t)
	f.writeDurably(1, 2, 3)
	backup = f.disk.TakeSnapshot()
	sum = f.writeDurably(1, 2, 3)
	f.requireSuccess(f.replica.StoreSnapshot)
	f.requireSuccess(f.replica.Disconnect)
	return f, backup, sum
}

func TestOneDamagedFileLosesNothing(t *testing.T) {
	for _, path := range testPaths.ListMetadata() {
		for name, damage := range map[string]func(*world.Disk, world.DiskSnapshot){
			"missing": func(disk *world.Disk, _ world.DiskSnapshot) { disk.RemoveFile(path) },
			"zeroed":  func(disk *world.Disk, _ world.DiskSnapshot) { disk.ZeroFile(path) },
			"stale":   func(disk *world.Disk, backup world.DiskSnapshot) { disk.RestoreFile(backup, path) },
		} {
			t.Run(name+path, func(t *testing.T) {
				f, backup, sum := newFixtureWithBackup(t)
				f.host.PowerOff()
				damage(f.disk, backup)
				f.load(f.replica.GetLogOffset())
				f.recover()
				require.Equal(t, Health{}, f.replica.GetHealth())
				require.Equal(t, sum, f.examine(1).Stored)
			})
		}
	}
}

func TestPositionOfCheckpointSurvivesLossOfFirstLogFile(t *testing.T) {
	f := newFixture(t)
	position := f.replica.GetPosition() + 1
	f.replica.BeginCheckpoint(position)
	f.requireSuccess(f.applyFlush)
	f.host.PowerOff()
	f.disk.RemoveFile(testPaths.MetadataPrefix + logSuffix)
	f.restart()
	require.Equal(t, position, f.replica.GetPosition())
}

func TestStaleStateFileBesideUnreadableOneLosesNothing(t *testing.T) {
	f, backup, sum := newFixtureWithBackup(t)
	f.startProcess()
	path := testPaths.MetadataPrefix + stateSuffix
	f.disk.RestoreFile(backup, path)
	f.disk.Faults = world.DiskFaults{PathSuffix: path + metadata.MirrorSuffix, ReadErrorRate: 1}
	require.ErrorContains(t, f.run(func(t *task.Task) error {
		return f.replica.Load(t, testBlockCount*block.Size, 0)
	}), "an unreadable copy may be intact")
	f.restart()
	require.Equal(t, sum, f.examine(1).Stored)
}

func TestSoleReplicaSurvivesLossOfFirstLogFileAfterFailedCommitOfMirror(t *testing.T) {
	f, _, sum := newFixtureWithBackup(t)
	path := testPaths.MetadataPrefix + logSuffix
	f.disk.Faults = world.DiskFaults{PathSuffix: path + metadata.MirrorSuffix, WriteErrorRate: 1}
	require.Error(t, f.run(f.replica.Disconnect))
	f.RunFor(time.Second)
	minOffset := f.replica.GetLogOffset()
	f.host.PowerOff()
	f.disk.RemoveFile(path)
	f.load(minOffset)
	f.recover()
	require.Equal(t, sum, f.examine(1).Stored)
}

func TestIntentSurvivesLossOfFirstLogFile(t *testing.T) {
	f := newFixture(t)
	f.write(0, 3*logstate.RegionBlocks)
	f.host.PowerOff()
	f.disk.RemoveFile(testPaths.MetadataPrefix + logSuffix)
	f.restart()
	require.True(t, f.findSets(3*logstate.RegionBlocks).Has(blockset.Unresolved))
}

func TestGrowthAfterCrashBeforeCreationIsNoTruncation(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.startProcess()
	f.disk.TruncateFile(testPaths.Image, block.Size)
	f.restart()
	require.EqualValues(t, testBlockCount*block.Size, f.disk.GetSize(testPaths.Image))
}

func TestCrashBeforeCreationIsNoRollback(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.startProcess()
	f.disk.TruncateFile(testPaths.Image, testBlockCount*block.Size)
	f.restart()
	require.Equal(t, Health{HasLostWrites: true, IsOutdated: true}, f.replica.GetHealth())
}

func TestLossOfBothCopiesMakesReplicaOutdated(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, backup world.DiskSnapshot) (minOffset writelog.Offset){
		"missing snapshot": func(f *fixture, _ world.DiskSnapshot) writelog.Offset {
			damageBoth(stateSuffix, f.disk.RemoveFile)
			return 0
		},
		"stale snapshot": func(f *fixture, backup world.DiskSnapshot) writelog.Offset {
			damageBoth(stateSuffix, func(path string) { f.disk.RestoreFile(backup, path) })
			return 0
		},
		"stale log": func(f *fixture, backup world.DiskSnapshot) writelog.Offset {
			damageBoth(logSuffix, func(path string) { f.disk.RestoreFile(backup, path) })
			f.disk.RestoreFile(backup, testGroupPath) // It may hold the log's pages too.
			return 0
		},
		"stale disk": func(f *fixture, backup world.DiskSnapshot) writelog.Offset {
			f.disk.Restore(backup)
			return f.replica.GetLogOffset()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, backup, _ := newFixtureWithBackup(t)
			f.host.PowerOff()
			minOffset := damage(f, backup)
			for range 2 {
				f.load(minOffset)
				f.recover()
				require.Equal(t, Health{HasLostWrites: true, IsOutdated: true, IsRestored: true}, f.replica.GetHealth())
				require.Equal(t, checksum.Unknown, f.examine(1).Stored)
				require.Greater(t, f.replica.GetLogOffset(), minOffset)
			}
		})
	}
}

func TestSnapshotKeepsSetsThatWereMarkedAfterItsRecords(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.requireSuccess(f.replica.syncAll)
	f.reboot()
	f.requireSuccess(f.replica.StoreSnapshot)
	f.restart()
	require.True(t, f.findSets(1).Has(blockset.Unresolved))
}

func TestAcceptedHoleSurvivesPowerLoss(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.startProcess()
	f.requireSuccess(func(t *task.Task) error { return f.replica.Create(t, testBlockCount*block.Size, Unverified, 0) })
	f.requireSuccess(func(t *task.Task) error {
		f.replica.AcceptHole(rangeset.Between(0, 10))
		return f.applyFlush(t)
	})
	f.reboot()
	require.Equal(t, checksum.Zero, f.examine(9).Stored)
	require.Equal(t, checksum.Unknown, f.examine(10).Stored)
}

// FuzzLoad replaces the snapshot's JSON or its entries. The replica must refuse them, or be usable.
func FuzzLoad(f *testing.F) {
	f.Add([]byte(`"block_count":-1`), []byte{})
	f.Add([]byte(`"log":{"page_count":0}`), []byte{})
	for kind := range writelog.Snapshot + 1 {
		entry := writelog.Entry{Kind: kind, Flags: 1, Position: 3, Blocks: rangeset.Between(1, 1<<20)}
		f.Add([]byte(`"position":5`), entry.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, fields, entries []byte) {
		f := newFixture(t)
		f.writeDurably(1)
		f.requireSuccess(func(t *task.Task) error {
			s := f.replica.captureSnapshot(t, f.replica.log.GetLayout())
			s.Encode()
			s.Entries = entries
			payload, _, _ := envelope.Decode(statefile.Magic, s.Encode())
			payload = bytes.Replace(payload, []byte("}\n"), append(append([]byte{','}, fields...), "}\n"...), 1)
			return metadata.WriteMirrored(f.replica.options.Files, testPaths.MetadataPrefix+stateSuffix, envelope.Encode(statefile.Magic, payload))
		})
		f.load(0)
		f.requireSuccess(func(t *task.Task) error { return f.replica.Recover(t, false) })
		f.connect()
		f.writeDurably(2)
	})
}

func TestSnapshotFollowsSyncOfItsWrites(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.requireSuccess(f.replica.StoreSnapshot)
	require.Equal(t, makeContent(f.lastStamp, 1), f.disk.GetDurableBlock(testPaths.Image, 1))
}

func TestSnapshotOfAnotherDiskIsNotUsed(t *testing.T) {
	f, _, _ := newFixtureWithBackup(t)
	f.replica.options.DiskID = "other"
	f.requireSuccess(f.replica.StoreSnapshot)
	f.restart()
	require.True(t, f.replica.GetHealth().IsOutdated)
}

func TestTruncatedImageIsComparedInFull(t *testing.T) {
	f, _, _ := newFixtureWithBackup(t)
	f.disk.TruncateFile(testPaths.Image, 100*block.Size)
	f.restart()
	require.Equal(t, Health{IsRestored: true}, f.replica.GetHealth())
}

// The image may hold the dropped write, so the table must not return to the earlier checksum.
func TestSnapshotKeepsChecksumThatFollowedItsRecords(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.requireSuccess(f.replica.syncAll)
	f.write(0, 1)
	f.failImageSyncs()
	require.Error(t, f.run(f.applyFlush))
	f.restart()
	f.requireSuccess(f.replica.StoreSnapshot)
	f.restart()
	require.Equal(t, checksum.Unknown, f.examine(1).Stored)
}

func TestMissedGrowthIsNoTruncation(t *testing.T) {
	const sizeBytes = 2 * testBlockCount * block.Size
	f, _, _ := newFixtureWithBackup(t)
	f.startProcess()
	f.requireSuccess(func(t *task.Task) error {
		return f.replica.Load(t, sizeBytes, 0)
	})
	f.recover()
	require.Equal(t, Health{}, f.replica.GetHealth())
	require.EqualValues(t, sizeBytes, f.disk.GetSize(testPaths.Image))
	require.Equal(t, blockset.Dirty, f.findSets(testBlockCount))
}

func TestRecoverRewritesLostStateFile(t *testing.T) {
	f, _, sum := newFixtureWithBackup(t)
	for _, suffix := range []string{stateSuffix, stateSuffix + metadata.MirrorSuffix} {
		f.host.PowerOff()
		f.disk.RemoveFile(testPaths.MetadataPrefix + suffix)
		f.restart()
	}
	require.Equal(t, Health{}, f.replica.GetHealth())
	require.Equal(t, sum, f.examine(1).Stored)
}
