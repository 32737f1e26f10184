package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/format4/payload"
	"twindisk/test/simulation/world"
)

// confirmLog completes the image, as a node does once it serves.
func (f *fixture) confirmLog() {
	f.requireSuccess(func(t *task.Task) error {
		f.replica.ConfirmLog()
		return f.replica.CompleteImage(t)
	})
}

// runWithRestoredLog calls check after a restart whose log has a payload with oldStamp for blocks 1 and 2. The image has laterStamp in block 2.
func runWithRestoredLog(t *testing.T, check func(f *fixture, oldStamp, laterStamp uint64)) {
	for name, test := range map[string]struct {
		prepare    func(*fixture)
		laterStamp uint64
		faults     world.DiskFaults
	}{
		"cold":      {prepare: func(*fixture) {}, laterStamp: 99},
		"discarded": {prepare: func(f *fixture) { f.write(0, 2) }},
		"written before the link ended": {laterStamp: 99, prepare: func(f *fixture) {
			f.connect()
			f.write(0, 2)
			f.requireSuccess(f.applyFlush)
		}},
		"after an interrupted write": {laterStamp: 99, prepare: func(f *fixture) {
			f.interruptWrite(0, 1)
			f.restart()
			f.writeAlone(getBlock(1))
		}},
		"unreadable during the start": {prepare: func(*fixture) {}, laterStamp: 99, faults: world.DiskFaults{PathSuffix: testPaths.Image, ReadErrorRate: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			test.prepare(f)
			f.requireSuccess(f.replica.Disconnect)
			f.RunFor(time.Minute)
			oldStamp := f.writeAlone(rangeset.Between(1, 3))
			backup := f.disk.TakeSnapshot()
			f.requireSuccess(func(t *task.Task) error { return f.applyWrite(t, getBlock(2), test.laterStamp, soleFlags) })
			f.requireSuccess(f.replica.CompleteImage)
			f.host.PowerOff()
			for _, path := range backup.ListPaths() {
				if path != testPaths.Image {
					f.disk.RestoreFile(backup, path)
				}
			}
			f.load(0)
			f.disk.Faults = test.faults
			f.recover()
			f.disk.Faults = world.DiskFaults{}
			f.RunFor(time.Minute)
			require.ErrorIs(t, f.run(f.replica.CompleteImage), payload.ErrUnconfirmedLog)
			f.requireInImage(2, test.laterStamp)
			check(f, oldStamp, test.laterStamp)
		})
	}
}

func TestReplayOfRestoredLogKeepsLaterWrite(t *testing.T) {
	runWithRestoredLog(t, func(f *fixture, oldStamp, laterStamp uint64) {
		f.confirmLog()
		f.requireInImage(1, oldStamp)
		f.requireInImage(2, laterStamp)
		f.requireFailedRead(2)
		require.Equal(f.t, []divergence.Content{{Offset: 2 * block.Size, Data: makeContent(oldStamp, 1)}}, f.kept)
	})
}

func TestRolledBackLogLeavesLaterWriteInImage(t *testing.T) {
	runWithRestoredLog(t, func(f *fixture, oldStamp, laterStamp uint64) {
		f.requireSuccess(func(t *task.Task) error { return f.replica.AcceptContent(t, true) })
		f.reboot()
		f.confirmLog()
		f.requireInImage(1, oldStamp)
		f.requireInImage(2, laterStamp)
		require.Equal(f.t, []divergence.Content{{Offset: 2 * block.Size, Data: makeContent(oldStamp, 1)}}, f.kept)
	})
}
