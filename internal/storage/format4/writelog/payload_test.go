package writelog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

// commitPayload commits an entry and one block that is filled with the low byte of its position.
func (f *fixture) commitPayload() (p *Payload, err error) {
	f.appendWrites(1)
	p = &Payload{
		Position: f.position, Blocks: rangeset.Range{Count: 1}, PreviousSums: []checksum.Sum{checksum.Zero},
		Data: bytes.Repeat([]byte{byte(f.position)}, block.Size),
	}
	f.run(func(t *task.Task) {
		err = t.AwaitError(func(done func(error)) {
			p.OnDone = done
			f.log.CommitPayload(p)
		})
	})
	return p, err
}

// fillWithPayloads returns the payloads that the group has taken before it refuses one.
func (f *fixture) fillWithPayloads() (payloads []*Payload) {
	for {
		p, err := f.commitPayload()
		if err != nil {
			require.ErrorIs(f.t, err, ErrNoPayloadRoom)
			return payloads
		}
		payloads = append(payloads, p)
	}
}

func (f *fixture) releasePayloads(last *Payload) {
	f.run(func(t *task.Task) {
		t.Await(func(resume func()) {
			f.log.ReleasePayloads(last, func(err error) {
				require.NoError(f.t, err)
				resume()
			})
		})
	})
}

// requirePayloads requires that a start after a power loss finds exactly the expected payloads.
func (f *fixture) requirePayloads(expected ...*Payload) {
	f.host.PowerOff()
	f.requireRecovery(0)
	f.run(func(t *task.Task) {
		found := f.group.LoadPayloads(t, testVolumeID)
		require.Len(f.t, found, len(expected))
		for index, p := range expected {
			require.Equal(f.t, p.Position, found[index].Position)
			require.Equal(f.t, p.Data, found[index].Data)
		}
	})
}

func TestFullGroupKeepsPayloadsAndStillCommitsEntries(t *testing.T) {
	f := newJoinedFixture(t)
	f.host.Disk.Faults.IsFull = true
	payloads := f.fillWithPayloads()
	f.commitWrites(4 * int(f.group.capacity/block.Size))
	f.requirePayloads(payloads...)
}

func TestReleaseMakesRoomAndIsDurable(t *testing.T) {
	f := newJoinedFixture(t)
	payloads := f.fillWithPayloads()
	last := len(payloads) - 1
	f.releasePayloads(payloads[last-1])
	next, err := f.commitPayload()
	require.NoError(t, err)
	f.requirePayloads(payloads[last], next)
}

func TestEachStartGivesEveryFileThePayloads(t *testing.T) {
	for _, damage := range fileDamages {
		t.Run(damage.name, func(t *testing.T) {
			f := newJoinedFixture(t)
			old := f.host.Disk.TakeSnapshot()
			payloads := f.fillWithPayloads()
			for _, path := range groupPaths {
				f.host.PowerOff()
				damage.apply(f, path, old)
				f.requirePayloads(payloads...)
			}
		})
	}
}

func TestPayloadOfFailedBatchIsNotFoundAfterLaterCommit(t *testing.T) {
	f := newJoinedFixture(t)
	first, err := f.commitPayload()
	require.NoError(t, err)
	f.host.Disk.Faults = world.DiskFaults{PathSuffix: groupPaths[2], WriteErrorRate: 1}
	_, err = f.commitPayload()
	require.ErrorIs(t, err, unix.EIO)
	f.host.Disk.Faults = world.DiskFaults{}
	second, err := f.commitPayload()
	require.NoError(t, err)
	f.requirePayloads(first, second)
}

func TestUnreadablePayloadsPreventStart(t *testing.T) {
	f := newJoinedFixture(t)
	payloads := f.fillWithPayloads()
	f.host.PowerOff()
	for _, path := range groupPaths {
		f.host.Disk.MarkUnreadable(path, getSegmentOffset(payloads[0].segmentIndex)/block.Size+2)
	}
	_, err := f.tryStartProcess(world.DiskFaults{})
	require.ErrorIs(t, err, unix.EIO)
}

func TestOnlyDeletionOfVolumeDropsItsPayloads(t *testing.T) {
	f := newJoinedFixture(t)
	_, err := f.commitPayload()
	require.NoError(t, err)
	f.run(func(t *task.Task) {
		f.log.Close()
		t.Yield()
		f.group.SetVolumes(VolumeList{})
		require.Equal(f.t, 1, f.group.CountPayloads(t))
		f.group.SetVolumes(VolumeList{DeletedIDs: []uint64{testVolumeID}})
		require.Zero(f.t, f.group.CountPayloads(t))
	})
	f.RunFor(commitDelay)
	f.requirePayloads()
}

func TestReleaseOfDeletedVolumeDoesNotCoverPayloadsAfterItsReturn(t *testing.T) {
	f := newJoinedFixture(t)
	_, err := f.commitPayload()
	require.NoError(t, err)
	f.run(func(t *task.Task) {
		old := f.log
		storage := Storage{
			Files: [2]store.File{old.files[0].file, old.files[1].file}, Tail: make([]byte, TailSize),
			Executor: f.scheduler.Executor, Group: f.group, VolumeID: testVolumeID, Stall: &store.StallMeter{},
		}
		old.Close()
		t.Yield()
		f.group.SetVolumes(VolumeList{DeletedIDs: []uint64{testVolumeID}})
		f.layout, f.appended = PlanLayout(f.layout.ID+1, 0, 0), nil
		f.log, err = Create(t, storage, f.layout)
		require.NoError(f.t, err)
		f.log.MarkTailComplete()
	})
	p, err := f.commitPayload()
	require.NoError(t, err)
	f.requirePayloads(p)
}
