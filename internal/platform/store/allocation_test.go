package store

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
)

// countUnreservedBlocks returns the blocks of the ext4 at directory that are neither allocated nor preallocated.
func countUnreservedBlocks(t *testing.T, directory string) (blockCount int) {
	device := runCommand(t, "findmnt", "--noheadings", "--output", "SOURCE", directory)
	groups, err := os.ReadFile(filepath.Join("/proc/fs/ext4", filepath.Base(device), "mb_groups"))
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`(?m)^#\d+ *: (\d+)`).FindAllSubmatch(groups, -1) {
		count, err := strconv.Atoi(string(match[1]))
		require.NoError(t, err)
		blockCount += count
	}
	require.Positive(t, blockCount)
	return blockCount
}

func TestExactAllocationPreallocatesNothingOnExt4(t *testing.T) {
	const writeCount, strideBytes = 16, 1 << 30
	directory := mountNewFileSystem(t, "ext4", 512<<20)
	f, data, buffer := newFixture(t), allocateBuffer(t, block.Size, 1), allocateBuffer(t, block.Size, 0)
	image := f.openFile(filepath.Join(directory, "image"), writeCount*strideBytes)
	initialCount := countUnreservedBlocks(t, directory)
	for offset := int64(0); offset < writeCount*strideBytes; offset += strideBytes {
		f.requireSuccess(image, &Op{Kind: Write, Offset: offset, Data: data, Allocation: AllocationExact})
		clear(buffer)
		f.requireSuccess(image, &Op{Kind: Read, Offset: offset, Data: buffer})
		require.Equal(t, data, buffer)
	}
	require.LessOrEqual(t, initialCount-countUnreservedBlocks(t, directory), 2*writeCount)
}

// manualExecutor keeps each offloaded function until the test runs it.
type manualExecutor struct {
	eventloop.Executor
	pending []func()
}

func (e *manualExecutor) Offload(work, done func()) {
	e.pending = append(e.pending, func() { work(); done() })
}

func (e *manualExecutor) runPending(index int) {
	callback := e.pending[index]
	e.pending = slices.Delete(e.pending, index, index+1)
	callback()
}

func TestExactAllocationNeverOverlapsRead(t *testing.T) {
	opened, err := os.Create(filepath.Join(t.TempDir(), "image"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	executor := &manualExecutor{}
	image := newFile(opened.Name(), &descriptor{fd: int(opened.Fd())}, nil, executor)
	image.isOnExt4 = true
	var completed []Kind
	submitOp := func(kind Kind, allocation Allocation) {
		op := &Op{Kind: kind, Data: make([]byte, block.Size), Allocation: allocation}
		op.OnDone = func() { require.NoError(t, op.Err); completed = append(completed, kind) }
		image.Submit(op)
	}

	submitOp(Read, AllocationUnlikely)
	submitOp(Write, AllocationExact)
	executor.runPending(1)
	require.Equal(t, []Kind{Write}, completed, "a write beside a read has no allocation step")
	executor.runPending(0)

	completed = nil
	submitOp(Write, AllocationExact)
	submitOp(Read, AllocationUnlikely)
	require.Len(t, executor.pending, 1, "the read has started before the allocation has ended")
	executor.runPending(0)
	require.Empty(t, completed)
	executor.runPending(1)
	executor.runPending(0)
	require.Equal(t, []Kind{Read, Write}, completed)
}
