package store

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
)

// countingExecutor counts the calls of Offload.
type countingExecutor struct {
	eventloop.Executor
	offloadCount int
}

func (e *countingExecutor) Offload(work, done func()) {
	e.offloadCount++
	e.Executor.Offload(work, done)
}

// isOffloaded writes data at offset, and reports whether that took a thread.
func isOffloaded(f *fixture, image File, offset int64, data []byte) bool {
	executor := &countingExecutor{Executor: f.loop}
	f.loop.Call(func() { image.(*file).executor = executor })
	f.requireSuccess(image, &Op{Kind: Write, Offset: offset, Data: data})
	return executor.offloadCount > 0
}

func TestOverwritesTakeNoThread(t *testing.T) {
	const writeCount, longestClockTick = 20, 10 * time.Millisecond
	for name, path := range map[string]string{
		"ext4":   filepath.Join(mountNewFileSystem(t, "ext4", 512<<20), "image"),
		"xfs":    filepath.Join(mountNewFileSystem(t, "xfs", 512<<20), "image"),
		"device": attachLoopDevice(t, createTemporaryDirectory(t, "/dev/shm"), imageSize),
	} {
		t.Run(name, func(t *testing.T) {
			f, data := newFixture(t), allocateBuffer(t, block.Size, 1)
			f.waitForAIOContext()
			image := f.openFile(path, imageSize)
			f.requireSuccess(image, &Op{Kind: WriteZeros, Length: imageSize})
			f.requireSuccess(image, &Op{Kind: Write, Data: data})
			for index := range int64(writeCount) {
				time.Sleep(longestClockTick)
				require.False(t, isOffloaded(f, image, index*block.Size, data), "write %d", index)
			}
		})
	}
}

func TestAllocatingWritesOnXFSTakeAThread(t *testing.T) {
	directory := mountNewFileSystem(t, "xfs", 512<<20)
	f, data := newFixture(t), allocateBuffer(t, 2*block.Size, 1)
	path := filepath.Join(directory, "image")
	image := f.openFile(path, imageSize)
	require.True(t, isOffloaded(f, image, 0, data), "a hole")
	require.True(t, isOffloaded(f, image, block.Size, data), "a written block and a hole")

	detector := image.(*file).descriptor.overwrites
	require.True(t, detector.isWritten(0, 3*block.Size))
	runCommand(t, "fallocate", "--length", strconv.Itoa(imageSize), path)
	require.False(t, detector.isWritten(0, 4*block.Size), "a preallocated block")
	runCommand(t, "cp", "--reflink=always", path, path+".copy")
	require.False(t, detector.isWritten(0, block.Size), "a shared block")
}
