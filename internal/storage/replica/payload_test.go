package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
	"twindisk/test/simulation/world"
)

// payloadLogSize gives each volume a share of 8 blocks.
const payloadLogSize = 4 * wal.MinSize

var firstImagePath = getTestPaths(0).Image

// newPayloadNode returns a node whose first 16 blocks of each volume hold the value 1.
func newPayloadNode(t *testing.T, volumeCount int) *testNode {
	n := newNodeWithLog(t, newTestWorld(1), block.NodeA, volumeCount, payloadLogSize)
	for _, r := range n.replicas {
		n.mustRun(r.Scheduler, func(t *task.Task) error { return writeClosed(t, r, rangeset.Range{Count: 16}, 1) })
	}
	return n
}

// tryLogging writes value to blocks of r, leaves the record pending, and reports whether the write was logged.
func (n *testNode) tryLogging(r *Replica, blocks rangeset.Range, value byte) bool {
	w := Write{MayLog: true}
	n.mustRun(r.Scheduler, func(t *task.Task) error { return executeWrite(t, r, &w, blocks, value) })
	return w.IsLogged()
}

// logClosed is writeClosed on the payload path, for a block of the first replica.
func (n *testNode) logClosed(index int64, value byte) {
	require.True(n, n.tryLogging(n.replicas[0], getBlock(index), value))
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		r.CloseRecord(r.GetPosition(), false)
		return t.AwaitError(r.Sync)
	})
}

func (n *testNode) requireImage(index int64, value byte) {
	n.Helper()
	require.Equal(n, getSum(value), checksum.Compute(n.host.Disk.GetDurableBlock(firstImagePath, index)))
}

// requireContent checks each kind of read of a closed block, together with its neighbor.
func (n *testNode) requireContent(index int64, value byte) {
	n.Helper()
	require.Equal(n, getSum(value), n.getCopy(index).Content)
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		for _, blocks := range []rangeset.Range{getBlock(index), {First: index, Count: 2}, {First: index, Count: 8}} {
			buffer, read := newContent(7, blocks.Count), Read{}
			t.Await(func(resume func()) {
				read.OnDone = func(result ReadResult) { require.Equal(n, ReadMatches, result); resume() }
				r.StartRead(&read, blocks, buffer)
			})
			require.Equal(n, contents[value][:block.Size], buffer[:block.Size])
			require.NotEqual(n, make([]byte, ChunkDigestSize), r.Screen(t, blocks, 1, &Screening{}))
		}
		return nil
	})
}

func TestLoggedWriteNeedsOneDiskOperation(t *testing.T) {
	n := newPayloadNode(t, 1)
	n.world.RunFor(100 * time.Millisecond) // The first checkpoint and the close entry of the setup end.
	var paths []string
	n.host.Disk.OnApply = func(path string, _ *store.Op) { paths = append(paths, path) }
	require.True(t, n.tryLogging(n.replicas[0], getBlock(3), 2))
	require.Equal(t, []string{testLogPath}, paths)
	n.world.RunFor(100 * time.Millisecond)
	n.requireImage(3, 2)
}

func TestReadersSeePayloadBeforeAndAfterReplay(t *testing.T) {
	n := newPayloadNode(t, 1)
	n.host.Disk.HoldWrites(firstImagePath)
	n.logClosed(3, 2)
	n.logClosed(3, 3)
	n.requireContent(3, 3)
	n.restart(true)
	n.requireContent(3, 3)
	n.world.RunFor(time.Second)
	n.requireImage(3, 1)
	n.runOnFirst(func(_ *task.Task, r *Replica) error { r.AcceptPayloads(); return nil })
	n.world.RunFor(100 * time.Millisecond)
	n.requireImage(3, 3)
	require.Zero(t, n.store.payloadCount.Load())
}

func TestOnlyAllocatedBlocksAreLogged(t *testing.T) {
	n := newPayloadNode(t, 1)
	require.False(t, n.tryLogging(n.replicas[0], rangeset.Range{First: 15, Count: 2}, 2))
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		r.CloseRecord(r.GetPosition(), false)
		return writeClosed(t, r, getBlock(2), 0)
	})
	require.False(t, n.tryLogging(n.replicas[0], getBlock(2), 2))
	n.restart(false)
	r := n.replicas[0]
	n.runOnFirst(func(t *task.Task, r *Replica) error { r.AcceptPayloads(); return writeClosed(t, r, getBlock(5), 2) })
	n.world.RunFor(100 * time.Millisecond)
	require.True(t, n.tryLogging(r, getBlock(9), 2), "the first write has not listed the allocation")
	require.False(t, n.tryLogging(r, getBlock(40), 2))
}

func TestStalledImageKeepsItsShareAndBlocksNoOtherVolume(t *testing.T) {
	n := newPayloadNode(t, 2)
	n.host.Disk.HoldWrites(firstImagePath)
	for index := range int64(8) {
		n.logClosed(index, 2)
	}
	n.runOnFirst(func(_ *task.Task, r *Replica) error {
		require.False(t, r.takesPayloadPath(&Write{Record: newRecord(r, getBlock(8), 2), MayLog: true}))
		return nil
	})
	require.True(t, n.tryLogging(n.replicas[1], getBlock(0), 2))
	n.wrapLog(n.replicas[1], getBlock(1))
	n.restart(true)
	n.requireImage(0, 1)
	n.requireContent(0, 2)
}

// The log's loop has completed the batch, but the volume's has yet to learn that.
func TestCheckpointKeepsPayloadWhoseCallbackIsPending(t *testing.T) {
	n := newPayloadNode(t, 1)
	n.host.Disk.HoldWrites(firstImagePath)
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		w := Write{Record: newRecord(r, getBlock(3), 2), Data: contents[2][:block.Size], MayLog: true, OnDone: func(error) {}}
		r.Append(&w)
		w.onPayloadLogged = func(error) {}
		w.Apply()
		if err := r.syncLog(t); err != nil {
			return err
		}
		_, err := r.Checkpoint(t)
		return err
	})
	n.restart(true)
	require.Equal(t, getSum(2), n.getCopy(3).Content)
}

func TestPayloadStaysUntilItsRecordEnds(t *testing.T) {
	n := newPayloadNode(t, 2)
	require.True(t, n.tryLogging(n.replicas[0], getBlock(3), 2))
	n.wrapLog(n.replicas[1], getBlock(1))
	n.requireImage(3, 2)
	n.stopProcess(true)
	n.host.Disk.DamageBlock(firstImagePath, 3)
	n.reopen()
	found := n.getCopy(3)
	require.Equal(t, [2]checksum.Sum{getSum(2), getSum(2)}, [2]checksum.Sum{found.OpenSum, found.Content})
}

func TestReplayDoesNotUndoLaterChange(t *testing.T) {
	for name, change := range map[string]func(t *task.Task, r *Replica) (byte, error){
		"write": func(t *task.Task, r *Replica) (byte, error) {
			_, err := writePending(t, r, getBlock(3), 3)
			return 3, err
		},
		"discard": func(t *task.Task, r *Replica) (byte, error) {
			_, err := writePending(t, r, getBlock(3), 0)
			return 0, err
		},
		"repair": func(t *task.Task, r *Replica) (byte, error) {
			record := newRecord(r, getBlock(3), 3)
			r.Reach(record.Position)
			return 3, r.Settle(t, Settlement{Record: record, Change: WriteContent, Data: contents[3][:block.Size]})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newPayloadNode(t, 1)
			require.True(t, n.tryLogging(n.replicas[0], getBlock(3), 2))
			var expected byte
			n.runOnFirst(func(t *task.Task, r *Replica) (err error) {
				r.Abandon(r.GetPosition())
				expected, err = change(t, r)
				return err
			})
			n.restart(true)
			require.Equal(t, getSum(expected), n.getCopy(3).Content)
		})
	}
}

func TestFailedWriteBackKeepsPayloadAndIsRetried(t *testing.T) {
	for _, faults := range []world.DiskFaults{{WriteErrorRate: 1}, {SyncErrorRate: 1}} {
		n := newPayloadNode(t, 1)
		faults.PathSuffix = firstImagePath
		n.host.Disk.Faults = faults
		n.logClosed(3, 2)
		n.world.RunFor(time.Second)
		require.NotNil(t, n.replicas[0].Image.GetLatestError())
		n.runOnFirst(func(t *task.Task, r *Replica) error {
			require.Error(n, executeWrite(t, r, &Write{MayLog: true}, getBlock(12), 2))
			return nil
		})
		n.host.Disk.Faults = world.DiskFaults{}
		n.host.Disk.SetBlock(firstImagePath, 3, contents[1][:block.Size])
		n.requireContent(3, 2)
		n.world.RunFor(time.Second)
		n.requireImage(3, 2)
	}
}

func TestRolledBackLogIsNeverReplayed(t *testing.T) {
	n := newPayloadNode(t, 1)
	n.host.Disk.HoldWrites(firstImagePath)
	n.logClosed(3, 2)
	n.restart(true)
	n.runOnFirst(func(t *task.Task, r *Replica) error { return r.SetCondition(t, volumestate.RolledBack) })
	n.restart(true)
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		var indexes []int64
		r.VisitRejectedPayloads(func(index int64, _ []byte) { indexes = append(indexes, index) })
		require.Equal(n, []int64{3}, indexes)
		r.AcceptPayloads()
		return r.SetCondition(t, volumestate.Current)
	})
	n.world.RunFor(time.Second)
	n.requireImage(3, 1)
	found := n.getCopy(3)
	require.Equal(t, [2]checksum.Sum{getSum(2), getSum(1)}, [2]checksum.Sum{found.Stored, found.Content})
	require.True(t, found.IsBad)
}

func TestCloseCompletesImage(t *testing.T) {
	n := newPayloadNode(t, 1)
	require.True(t, n.tryLogging(n.replicas[0], getBlock(3), 2))
	n.runOnFirst(func(t *task.Task, r *Replica) error { return r.Close(t) })
	n.requireImage(3, 2)
	require.Zero(t, n.store.payloadCount.Load())
}

func TestCheckpointOnFullDiskLeavesPayloadsInLog(t *testing.T) {
	n := newNodeWithLog(t, newTestWorld(1), block.NodeA, 1, 32<<20)
	r, blocks := n.replicas[0], rangeset.Range{Count: DefaultMaxPayloadSize / block.Size}
	for blocks.First = 0; blocks.End() <= testBlockCount; blocks.First += blocks.Count {
		n.runOnFirst(func(t *task.Task, r *Replica) error { return writeClosed(t, r, blocks, 1) })
	}
	n.host.Disk.HoldWrites(firstImagePath)
	for blocks.First = 0; blocks.End() <= testBlockCount; blocks.First += blocks.Count {
		require.True(t, n.tryLogging(r, blocks, 2))
	}
	n.host.Disk.Faults.IsFull = true
	n.runOnFirst(func(t *task.Task, r *Replica) error { _, err := r.Checkpoint(t); return err })
	n.restart(true)
	require.Equal(t, getSum(2), n.getCopy(0).Content)
}
