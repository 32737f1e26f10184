package world_test

import (
	"bytes"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

const imagePath = "volumes/vm00.img"

func fillBlocks(value byte, count int) []byte { return bytes.Repeat([]byte{value}, count*block.Size) }

func newWrite(index int64, value byte) *store.Op {
	return &store.Op{Kind: store.Write, Offset: index * block.Size, Data: fillBlocks(value, 1), OnDone: func() {}}
}

func (n *testNode) openFile(t testing.TB) store.File {
	file, err := n.process.FileSystem().Open(imagePath, true, n.executor)
	require.NoError(t, err)
	return file
}

// execute submits the operations together, waits for all, and returns the last one's error.
func (n *testNode) execute(t *testing.T, ops ...*store.Op) error {
	file, remaining := n.openFile(t), len(ops)
	n.run(t, func() {
		for _, op := range ops {
			op.OnDone = func() { remaining-- }
			file.Submit(op)
		}
	})
	require.True(t, n.world.RunUntil(time.Minute, func() bool { return remaining == 0 }))
	require.NoError(t, file.Close())
	return ops[len(ops)-1].Err
}

// collectOutcomes runs scenario for many seeds, and returns the set of values that
// fill block 0 afterwards. -1 stands for a torn block.
func collectOutcomes(scenario func(node *testNode)) []int {
	var outcomes []int
	isSeen := map[int]bool{}
	for seed := range uint64(seedCount) {
		_, node := startWorld(seed)
		scenario(node)
		content := node.process.Host.Disk.GetCurrentBlock(imagePath, 0)
		outcome := int(content[0])
		if !bytes.Equal(content, fillBlocks(content[0], 1)) {
			outcome = -1
		}
		if !isSeen[outcome] {
			isSeen[outcome], outcomes = true, append(outcomes, outcome)
		}
	}
	return outcomes
}

func TestPowerLossKeepsSyncedDataOrAnyLaterVersion(t *testing.T) {
	require.ElementsMatch(t, []int{2, 3, 4, -1}, collectOutcomes(func(node *testNode) {
		for _, op := range []*store.Op{newWrite(0, 1), newWrite(0, 2), {Kind: store.Sync}, newWrite(0, 3), newWrite(0, 4)} {
			require.NoError(t, node.execute(t, op))
		}
		require.Equal(t, fillBlocks(2, 1), node.process.Host.Disk.GetDurableBlock(imagePath, 0))
		node.process.Host.PowerOff()
	}))
}

func TestOperationsInFlightAreUnorderedAndNotSynced(t *testing.T) {
	require.ElementsMatch(t, []int{1, 2}, collectOutcomes(func(node *testNode) {
		require.NoError(t, node.execute(t, newWrite(0, 1), newWrite(0, 2), &store.Op{Kind: store.Sync}))
		require.Equal(t, fillBlocks(0, 1), node.process.Host.Disk.GetDurableBlock(imagePath, 0))
	}))
}

func TestCrashKeepsCompletedWritesAndSomeInFlight(t *testing.T) {
	require.ElementsMatch(t, []int{1, 2}, collectOutcomes(func(node *testNode) {
		require.NoError(t, node.execute(t, newWrite(0, 1)))
		node.run(t, func() { node.openFile(t).Submit(newWrite(0, 2)) })
		node.process.Crash()
		require.NoError(t, startNode(node.world, block.NodeA).execute(t, &store.Op{Kind: store.Sync}))
		disk := node.process.Host.Disk
		require.Equal(t, disk.GetCurrentBlock(imagePath, 0), disk.GetDurableBlock(imagePath, 0))
	}))
}

func TestWriteReadsTheBufferWhileInFlight(t *testing.T) {
	require.ElementsMatch(t, []int{1, 2}, collectOutcomes(func(node *testNode) {
		op := newWrite(0, 1)
		node.world.After(250*time.Microsecond, func() { copy(op.Data, fillBlocks(2, 1)) })
		require.NoError(t, node.execute(t, op))
	}))
}

func TestFailedWritesAndSyncsMayLoseData(t *testing.T) {
	require.ElementsMatch(t, []int{0, 1}, collectOutcomes(func(node *testNode) {
		node.process.Host.Disk.Faults.WriteErrorRate = 1
		require.ErrorIs(t, node.execute(t, newWrite(0, 1)), unix.EIO)
	}))
	require.ElementsMatch(t, []int{0, 1}, collectOutcomes(func(node *testNode) {
		node.process.Host.Disk.Faults.SyncErrorRate = 1
		require.NoError(t, node.execute(t, newWrite(0, 1)))
		require.ErrorIs(t, node.execute(t, &store.Op{Kind: store.Sync}), unix.EIO)
	}))
}

func TestFullAndDamagedDisk(t *testing.T) {
	_, node := startWorld(1)
	disk := node.process.Host.Disk
	require.NoError(t, node.execute(t, newWrite(0, 1)))
	disk.Faults = world.DiskFaults{IsFull: true, PathSuffix: ".img"}
	require.ErrorIs(t, node.execute(t, newWrite(1, 1)), unix.ENOSPC)
	require.NoError(t, node.process.FileSystem().WriteFile("state", nil))

	read := &store.Op{Kind: store.Read, Data: fillBlocks(9, 2)}
	disk.MarkUnreadable(imagePath, 0)
	require.ErrorIs(t, node.execute(t, read), unix.EIO)
	require.NoError(t, node.execute(t, newWrite(0, 2)))
	require.NoError(t, node.execute(t, read))
	require.Equal(t, append(fillBlocks(2, 1), fillBlocks(0, 1)...), read.Data)
	disk.DamageBlock(imagePath, 0)
	require.Equal(t, block.Size-1, bytes.Count(disk.GetDurableBlock(imagePath, 0), []byte{2}))
	disk.Faults.ReadErrorRate = 1
	require.ErrorIs(t, node.execute(t, read), unix.EIO)
}

func TestHungDiskCompletesNothing(t *testing.T) {
	w, node := startWorld(1)
	doneCount := 0
	op := newWrite(0, 1)
	op.OnDone = func() { doneCount++ }
	node.process.Host.Disk.SetHung(true)
	node.run(t, func() { node.openFile(t).Submit(op) })
	node.executor.Offload(func() { require.NoError(t, node.process.FileSystem().WriteFile("state", nil)) }, op.OnDone)
	w.RunFor(time.Minute)
	require.Zero(t, doneCount)
	node.process.Host.Disk.SetHung(false)
	w.RunFor(time.Second)
	require.Equal(t, 2, doneCount)
}

func TestExtentsFollowWritesAndDiscards(t *testing.T) {
	_, node := startWorld(1)
	require.NoError(t, node.execute(t, newWrite(1, 1), newWrite(2, 1), newWrite(3, 1), newWrite(9, 1)))
	require.NoError(t, node.execute(t,
		&store.Op{Kind: store.Discard, Offset: 3 * block.Size, Length: block.Size},
		&store.Op{Kind: store.WriteZeros, Offset: 9 * block.Size, Length: block.Size}))
	list, extend := &store.Op{Kind: store.ListExtents, Length: 1 << 40}, &store.Op{Kind: store.Extend, Length: 1 << 40}
	require.NoError(t, node.execute(t, list, extend))
	require.Equal(t, []block.Extent{{Offset: block.Size, Length: 2 * block.Size}, {Offset: 9 * block.Size, Length: block.Size}}, list.Extents)
	require.EqualValues(t, 10*block.Size, extend.Offset)
	require.EqualValues(t, 1<<40, node.process.Host.Disk.GetSize(imagePath))
	require.Equal(t, fillBlocks(0, 1), node.process.Host.Disk.GetCurrentBlock(imagePath, 9))
}

func TestRestoreAndWipe(t *testing.T) {
	w, node := startWorld(1)
	disk := node.process.Host.Disk
	expected := bytes.Repeat([]byte("old"), 2000)
	require.NoError(t, node.process.FileSystem().WriteFile("state", expected))
	require.NoError(t, node.execute(t, newWrite(0, 1)))
	snapshot := disk.TakeSnapshot()
	require.NoError(t, node.process.FileSystem().Remove("state"))
	require.NoError(t, node.execute(t, newWrite(0, 2)))
	require.Panics(t, disk.Wipe)

	node.process.Crash()
	disk.Restore(snapshot)
	node = startNode(w, block.NodeA)
	content, err := node.process.FileSystem().ReadFile("state")
	require.NoError(t, err)
	require.Equal(t, expected, content)
	require.Equal(t, fillBlocks(1, 1), disk.GetDurableBlock(imagePath, 0))

	node.process.Crash()
	disk.Wipe()
	node = startNode(w, block.NodeA)
	_, err = node.process.FileSystem().Open(imagePath, false, node.executor)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
