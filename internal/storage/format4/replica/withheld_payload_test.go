package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// mixSectors returns a block whose first sector has firstStamp, and whose others have otherStamp.
func mixSectors(firstStamp, otherStamp uint64) []byte {
	return slices.Concat(makeContent(firstStamp, 1)[:block.SectorSize], makeContent(otherStamp, 1)[block.SectorSize:])
}

func (f *fixture) requireFailedRead(index int64) {
	var result ReadResult
	f.requireSuccess(func(t *task.Task) error {
		t.Await(func(resume func()) {
			var read Read
			read.Bind(f.replica, func(found ReadResult) { result = found; resume() })
			read.Start(getBlock(index), make([]byte, block.Size))
		})
		return nil
	})
	require.Equal(f.t, ReadFailed, result)
}

// refuseQuarantine lasts until the next process.
func (f *fixture) refuseQuarantine() {
	f.replica.KeepReplayConflicts = func(*task.Task, []divergence.Content, *rangeset.Set, divergence.Cause) bool { return false }
}

func TestWithheldPayloadStaysWithheldAfterCrashAndYieldsToNewWrite(t *testing.T) {
	f := newSoleFixture(t)
	stamp := f.writeAlone(getBlock(1))
	f.host.PowerOff()
	later := mixSectors(stamp, 99) // No torn write-back over zeros leaves that.
	f.disk.SetBlock(testPaths.Image, 1, later)
	f.restart()
	f.requireFailedRead(1)
	f.restart()
	f.requireFailedRead(1)
	f.confirmLog()
	require.Equal(t, later, f.disk.GetDurableBlock(testPaths.Image, 1))
	require.Equal(t, []divergence.Content{{Offset: block.Size, Data: makeContent(stamp, 1)}}, f.kept)

	stamp = f.writeAlone(getBlock(1))
	f.requireRead(getBlock(1), stamp)
	f.confirmLog()
	f.requireInImage(1, stamp)
}

func TestWriteBackThatMixesSeveralPayloadsIsReplayed(t *testing.T) {
	f := newSoleFixture(t)
	previousStamp := f.writeAlone(getBlock(1))
	f.requireSuccess(f.replica.CompleteImage)
	firstStamp, lastStamp := f.writeAlone(getBlock(1)), f.writeAlone(getBlock(1))
	f.host.PowerOff()
	f.disk.SetBlock(testPaths.Image, 1, mixSectors(firstStamp, previousStamp))
	f.restart()
	f.confirmLog()
	f.requireInImage(1, lastStamp)
}

func TestStateFileKeepsWhatQuarantineRefuses(t *testing.T) {
	for name, isTorn := range map[string]bool{"overwritten content": true, "withheld payload": false} {
		t.Run(name, func(t *testing.T) {
			f := newSoleFixture(t)
			stamp := f.writeAlone(getBlock(1))
			f.host.PowerOff()
			content, discarded := makeContent(99, 1), makeContent(stamp, 1)
			if isTorn {
				content, discarded = mixSectors(stamp, 0), mixSectors(stamp, 0)
			}
			f.disk.SetBlock(testPaths.Image, 1, content)
			f.load(0)
			f.refuseQuarantine()
			f.recover()
			f.RunFor(time.Second)

			f.disk.Faults = world.DiskFaults{PathSuffix: stateSuffix, WriteErrorRate: 1}
			require.Error(t, f.run(func(t *task.Task) error { f.replica.ConfirmLog(); return f.replica.CompleteImage(t) }))
			require.Equal(t, content, f.disk.GetCurrentBlock(testPaths.Image, 1))
			require.NotEmpty(t, f.replica.image.ListPayloads())

			f.disk.Faults = world.DiskFaults{}
			f.confirmLog()
			for range 2 {
				f.reboot()
				f.requireSuccess(func(t *task.Task) error { return f.replica.StoreProgress(t, false) })
				require.Equal(t, []divergence.Content{{Offset: block.Size, Data: discarded}}, f.kept)
			}
		})
	}
}

func TestPayloadReachesImageThatReturnsAfterLossOfStateFiles(t *testing.T) {
	for name, isRecognizedAsReplaced := range map[string]bool{"replaced": true, "unrecognized": false} {
		t.Run(name, func(t *testing.T) {
			f := newSoleFixture(t)
			f.writeAlone(getBlock(1))
			f.requireSuccess(f.replica.CompleteImage)
			original := f.disk.TakeSnapshot()
			stamp := f.writeAlone(rangeset.Between(1, 3))
			f.host.PowerOff()
			damageBoth(stateSuffix, f.disk.RemoveFile)
			f.disk.ZeroFile(testPaths.Image)
			f.load(0)
			f.requireSuccess(func(t *task.Task) error { return f.replica.Recover(t, isRecognizedAsReplaced) })
			f.RunFor(time.Second)
			f.host.PowerOff()
			f.disk.RestoreFile(original, testPaths.Image)
			f.restart()
			for index := int64(1); index < 3; index++ {
				if !isRecognizedAsReplaced {
					f.examine(index) // A read does that for a block without a checksum.
				}
				f.requireInImage(index, stamp)
			}
		})
	}
}
