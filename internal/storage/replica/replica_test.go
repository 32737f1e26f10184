package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
	"twindisk/test/simulation/world"
)

func newSingleNode(t *testing.T, volumeCount int) *testNode {
	return newTestNode(t, newTestWorld(1), block.NodeA, volumeCount)
}

func (n *testNode) writeClosed(blocks rangeset.Range, value byte) {
	n.runOnFirst(func(t *task.Task, r *Replica) error { return writeClosed(t, r, blocks, value) })
}

func (n *testNode) writeAbandoned(blocks rangeset.Range, value byte) {
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		position, err := writePending(t, r, blocks, value)
		r.Abandon(position)
		return err
	})
}

func TestStalledImageDoesNotPinLog(t *testing.T) {
	n := newSingleNode(t, 2)
	n.writeClosed(getBlock(3), 1)
	n.host.Disk.HoldWrites(getTestPaths(0).Image)
	stalled := n.replicas[0]
	stalled.Post(func() { stalled.Go(func(t *task.Task) { _, _ = writePending(t, stalled, getBlock(3), 2) }) })
	n.wrapLog(n.replicas[1], getBlock(0))
	n.restart(true)
	found := n.getCopy(3)
	require.Equal(t, []checksum.Sum{getSum(1), getSum(2)}, []checksum.Sum{found.Stored, found.OpenSum})
}

func TestLaterRecordTakesPreviousSumFromOpenOne(t *testing.T) {
	n := newSingleNode(t, 1)
	n.writeAbandoned(rangeset.Range{First: 2, Count: 4}, 1)
	n.writeAbandoned(getBlock(3), 2)
	n.writeAbandoned(getBlock(5), 1)
	n.writeClosed(getBlock(4), 3)
	for range 3 {
		var stored, open []checksum.Sum
		for index := range int64(4) {
			found := n.getCopy(2 + index)
			stored, open = append(stored, found.Stored), append(open, found.OpenSum)
		}
		require.Equal(t, []checksum.Sum{checksum.Zero, getSum(1), getSum(3), checksum.Zero}, stored)
		require.Equal(t, []checksum.Sum{getSum(1), getSum(2), 0, getSum(1)}, open)
		n.restart(true)
		n.wrapLog(n.replicas[0], getBlock(50))
	}
}

func TestOpenRecordFailsRead(t *testing.T) {
	n := newSingleNode(t, 1)
	readBlock := func() (result ReadResult) {
		n.runOnFirst(func(t *task.Task, r *Replica) error {
			t.Await(func(resume func()) {
				r.StartRead(&Read{OnDone: func(found ReadResult) { result = found; resume() }}, getBlock(3), newContent(0, 1))
			})
			return nil
		})
		return result
	}
	n.writeClosed(getBlock(3), 1)
	require.Equal(t, ReadMatches, readBlock())
	n.writeAbandoned(getBlock(3), 1)
	require.Equal(t, ReadMismatches, readBlock())
	n.writeClosed(getBlock(3), 2)
	require.Equal(t, ReadMatches, readBlock())
	n.host.Disk.DamageBlock(getTestPaths(0).Image, 3)
	require.Equal(t, ReadMismatches, readBlock())
	n.host.Disk.MarkUnreadable(getTestPaths(0).Image, 3)
	require.Equal(t, ReadFailed, readBlock())
}

func TestOldOrLostMetadataRollsReplicaBack(t *testing.T) {
	logPaths, statePaths := []string{testLogPath, testLogPath + wal.MirrorSuffix}, getTestPaths(0).ListMetadata()
	for name, paths := range map[string][]string{"log": logPaths, "state": statePaths} {
		for _, isRestored := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				n := newSingleNode(t, 1)
				n.writeAbandoned(getBlock(3), 1)
				backup := n.host.Disk.TakeSnapshot()
				n.writeClosed(getBlock(4), 2)
				n.wrapLog(n.replicas[0], getBlock(50))
				n.stopProcess(true)
				for _, path := range paths {
					if isRestored {
						n.host.Disk.RestoreFile(backup, path)
					} else {
						n.host.Disk.RemoveFile(path)
					}
				}
				for range 2 {
					n.reopen()
					summary := n.getSummary()
					require.Equal(t, volumestate.RolledBack, summary.Condition)
					require.Empty(t, summary.Open)
					require.EqualValues(t, testBlockCount, summary.Dirty.Count())
					require.Contains(t, []checksum.Sum{checksum.Zero, getSum(2), checksum.Lost}, n.getCopy(4).Stored)
					n.stopProcess(true)
				}
			})
		}
	}
}

// The lost entries may have had a checksum for the block, so its content is no longer accepted unchecked.
func TestRollbackMakesBlockWithoutChecksumBad(t *testing.T) {
	n := newSingleNode(t, 1)
	n.replicas[0].state.Table.Fill(3, 1, checksum.Unknown)
	require.False(t, n.getCopy(3).IsBad)
	n.runOnFirst(func(t *task.Task, r *Replica) error { return r.SetCondition(t, volumestate.RolledBack) })
	n.restart(true)
	require.True(t, n.getCopy(3).IsBad)
}

func TestTruncatedImageCountsAsReplaced(t *testing.T) {
	n := newSingleNode(t, 1)
	n.writeAbandoned(getBlock(80), 1)
	n.stopProcess(false)
	n.host.Disk.TruncateFile(getTestPaths(0).Image, 10*block.Size)
	n.reopen()
	require.Equal(t, volumestate.ImageReplaced, n.replicas[0].GetCondition())
	require.NotZero(t, n.getCopy(80).OpenPosition, "a current peer must be able to adopt the record")
	n.runOnFirst(func(t *task.Task, r *Replica) error { return r.CloseUnprovenRecords(t) })
	found := n.getCopy(80)
	require.Zero(t, found.OpenPosition, "the zeros must not pass as the previous content")
	require.Equal(t, getSum(1), found.Stored)
}

func TestPeerAdoptsOnlyRecordsThatItLacks(t *testing.T) {
	w := newTestWorld(1)
	ahead, behind := newTestNode(t, w, block.NodeA, 1), newTestNode(t, w, block.NodeB, 1)
	behind.writeClosed(getBlock(1), 1)
	ahead.writeAbandoned(getBlock(1), 1)
	ahead.writeAbandoned(rangeset.Range{First: 2, Count: 2}, 2)
	summary := ahead.getSummary()
	behind.runOnFirst(func(t *task.Task, r *Replica) error {
		if err := r.Adopt(t, &summary); err != nil {
			return err
		}
		return r.Advance(t, summary.Position.GetNextSeries())
	})
	behind.wrapLog(behind.replicas[0], getBlock(50))
	behind.restart(true)
	require.Zero(t, behind.getCopy(1).OpenPosition)
	found := behind.getCopy(3)
	require.Equal(t, Copy{Digest: found.Digest, OpenPosition: 2, OpenSum: getSum(2), IsAdopted: true}, found)
}

func TestPeerPositionExposesRestore(t *testing.T) {
	w := newTestWorld(1)
	kept, restored := newTestNode(t, w, block.NodeA, 1), newTestNode(t, w, block.NodeB, 1)
	backup := restored.host.Disk.TakeSnapshot()
	for _, n := range []*testNode{kept, restored} {
		n.writeClosed(getBlock(1), 1)
		n.restart(true)
	}
	peer, own := kept.getSummary(), restored.getSummary()
	require.False(t, own.IsRolledBack(&peer))
	restored.stopProcess(true)
	restored.host.Disk.Restore(backup)
	restored.reopen()
	own = restored.getSummary()
	require.True(t, own.IsRolledBack(&peer))
}

func TestCloseThroughSkipsAbandonedRecord(t *testing.T) {
	n := newSingleNode(t, 1)
	n.runOnFirst(func(task *task.Task, r *Replica) error {
		for index := range int64(4) {
			_, err := writePending(task, r, getBlock(index), 1)
			require.NoError(t, err)
		}
		r.Abandon(2)
		r.CloseThrough(3)
		require.EqualValues(t, 3, r.GetClosedPosition())
		return task.AwaitError(r.Sync)
	})
	n.restart(true)
	open := n.getSummary().Open
	require.Len(t, open, 2)
	require.Equal(t, []Position{2, 4}, []Position{open[0].Position, open[1].Position})
}

func TestBadBlockEndsWithWrite(t *testing.T) {
	n := newSingleNode(t, 1)
	n.writeClosed(getBlock(3), 1)
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		sums := []checksum.Sum{checksum.Lost, checksum.Unknown}
		return r.Settle(t, Settlement{Record: Record{Position: 9, Blocks: rangeset.Range{First: 3, Count: 2}, Sums: sums}, IsBad: true})
	})
	n.restart(true)
	require.True(t, n.getCopy(3).IsBad)
	require.Equal(t, []checksum.Sum{getSum(1), checksum.Lost}, []checksum.Sum{n.getCopy(3).Stored, n.getCopy(4).Stored})
	n.writeClosed(getBlock(3), 2)
	n.restart(true)
	require.False(t, n.getCopy(3).IsBad)
}

func TestFullDiskFailsOnlyWritesToHoles(t *testing.T) {
	n := newSingleNode(t, 2)
	n.writeClosed(getBlock(3), 1)
	n.host.Disk.Faults = world.DiskFaults{IsFull: true}
	for _, r := range n.replicas {
		err := n.run(r.Scheduler, func(t *task.Task) error {
			position, err := writePending(t, r, getBlock(4), 1)
			r.Abandon(position)
			return err
		})
		require.ErrorIs(t, err, unix.ENOSPC)
	}
	n.wrapLog(n.replicas[0], getBlock(3))
	n.restart(true)
	require.Equal(t, getSum(9), n.getCopy(3).Stored)
}

func TestLogRecoversFromWriteError(t *testing.T) {
	n := newSingleNode(t, 1)
	n.host.Disk.Faults = world.DiskFaults{PathSuffix: testLogPath, WriteErrorRate: 1}
	r := n.replicas[0]
	require.Error(t, n.run(r.Scheduler, func(t *task.Task) error {
		position, err := writePending(t, r, getBlock(3), 1)
		r.Abandon(position)
		return err
	}))
	require.Empty(t, n.host.Disk.ListDataBlocks(getTestPaths(0).Image))
	n.host.Disk.Faults = world.DiskFaults{}
	n.world.RunFor(time.Second)
	n.writeClosed(getBlock(4), 2)
	n.restart(true)
	require.Equal(t, getSum(1), n.getCopy(3).OpenSum)
	require.Equal(t, getSum(2), n.getCopy(4).Stored)
}

func TestGrowthIsDurable(t *testing.T) {
	n := newSingleNode(t, 1)
	grown := Layout{SizeBytes: 2 * testLayout.SizeBytes, IsSparse: true}
	n.runOnFirst(func(t *task.Task, r *Replica) error { return r.Resize(t, grown.SizeBytes, false) })
	n.stopProcess(true)
	n.startProcess(func(t *task.Task, r *Replica) error { return r.Open(t, grown) })
	require.Equal(t, volumestate.Current, n.replicas[0].GetCondition())
	require.EqualValues(t, 2*testBlockCount, n.replicas[0].GetBlocks().Count)
	require.Equal(t, checksum.Unknown, n.getCopy(testBlockCount).Stored)
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add((&entry{kind: kindRecord, volumeID: 1, position: 2, blocks: getBlock(3), sums: []checksum.Sum{4}}).appendTo(nil))
	f.Add((&entry{kind: kindClose, flags: flagDirty}).appendTo(nil))
	f.Add((&entry{kind: kindAttachment, attachment: &block.AttachmentValue{1}}).appendTo(nil))
	f.Add(make([]byte, entryHeaderSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeEntry(data, nil); err == nil {
			require.True(t, slices.Equal(data, decoded.appendTo(nil)))
			require.LessOrEqual(t, decoded.blocks.End(), int64(maxBlockCount))
		}
	})
}

// Entries that need no room, such as close entries, can fill the ring while the oldest record is open.
func TestFullLogDoesNotBlockCheckpoint(t *testing.T) {
	n := newSingleNode(t, 1)
	n.writeAbandoned(getBlock(3), 1)
	n.host.Disk.Faults = world.DiskFaults{PathSuffix: ".checkpoint", WriteDelay: time.Second}
	n.runOnFirst(func(t *task.Task, r *Replica) (err error) {
		for count := 0; err == nil && count < 4*wal.MinSize/block.Size; count++ {
			err = r.Advance(t, r.GetPosition()+1)
		}
		return err
	})
	n.restart(true)
	require.Equal(t, getSum(1), n.getCopy(3).OpenSum)
}

// The log is retired up to the outdated state, and storeCondition omits the entry of kindStored, as a crash would.
func TestOutdatedStateBeforeInterruptedReadmissionIsRolledBack(t *testing.T) {
	n := newTestNode(t, newTestWorld(1), block.NodeA, 1)
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		return errors.Join(r.SetCondition(t, volumestate.Outdated), n.store.Checkpoint(t))
	})
	backup := n.host.Disk.TakeSnapshot()
	n.runOnFirst(func(t *task.Task, r *Replica) error { return r.storeCondition(t, volumestate.Current) })
	n.restart(true)
	require.Equal(t, volumestate.Current, n.replicas[0].GetCondition())

	n.restoreState(backup)
	require.Equal(t, volumestate.RolledBack, n.replicas[0].GetCondition())
}
