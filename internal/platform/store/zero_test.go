package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

func getAllocatedBytes(t *testing.T, path string) int64 {
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	return status.Blocks * 512
}

// requireDiscardZeroes discards all but the first and the last block of an image with scattered data.
func requireDiscardZeroes(f *fixture, t *testing.T, image File, keepAllocated bool) {
	data := allocateBuffer(t, 3*block.Size, 1)
	for _, offset := range []int64{0, scanChunkSize - block.Size, 5 * scanChunkSize, imageSize - 3*block.Size} {
		f.requireSuccess(image, &Op{Kind: Write, Offset: offset, Data: data})
	}
	f.requireSuccess(image, &Op{Kind: Discard, Offset: block.Size, Length: imageSize - 2*block.Size, KeepAllocated: keepAllocated})
	read, expected := &Op{Kind: Read, Data: allocateBuffer(t, imageSize, 2)}, make([]byte, imageSize)
	f.requireSuccess(image, read, &Op{Kind: Sync})
	copy(expected, data[:block.Size])
	copy(expected[imageSize-block.Size:], data[2*block.Size:])
	require.True(t, bytes.Equal(expected, read.Data))
}

func TestDiscardKeepsThickImageAllocated(t *testing.T) {
	for _, kind := range []string{"ext4", "xfs", "tmpfs"} {
		t.Run(kind, func(t *testing.T) {
			directory := createTemporaryDirectory(t, "/dev/shm")
			if kind != "tmpfs" {
				directory = mountNewFileSystem(t, kind, 512<<20)
			}
			f, path := newFixture(t), filepath.Join(directory, "image")
			image := f.openFile(path, imageSize)
			f.requireSuccess(image, &Op{Kind: WriteZeros, Length: imageSize})
			requireDiscardZeroes(f, t, image, true)
			require.GreaterOrEqual(t, getAllocatedBytes(t, path), int64(imageSize))
		})
	}
}

// A loop device on ramfs has no write-zeroes command, like LVM thin, on which each written block is allocated.
func TestDiscardAllocatesNothingOnThinDevice(t *testing.T) {
	for _, keepAllocated := range []bool{false, true} {
		f, directory := newFixture(t), mountDirectory(t, "ramfs", "ramfs", "")
		device := attachLoopDevice(t, directory, imageSize)
		countWrittenBytes := func() int64 {
			statistics, err := os.ReadFile("/sys/block/" + filepath.Base(device) + "/stat")
			require.NoError(t, err)
			sectorCount, err := strconv.ParseInt(strings.Fields(string(statistics))[6], 10, 64)
			require.NoError(t, err)
			return sectorCount * 512
		}
		before := countWrittenBytes()
		requireDiscardZeroes(f, t, f.openFile(device, imageSize), keepAllocated)
		require.EqualValues(t, (12+10)*block.Size, countWrittenBytes()-before, "only the blocks with data are written again")
	}
}

func TestSlowZeroingShortensItsSteps(t *testing.T) {
	var lengths []int64
	progressCount, nextOffset := 0, int64(block.Size)
	op := &Op{Offset: nextOffset, OnProgress: func() { progressCount++ }}
	require.NoError(t, new(descriptor).zeroInSteps(op, 2<<20, func(offset, length int64) error {
		require.Equal(t, nextOffset, offset)
		nextOffset, lengths = offset+length, append(lengths, length)
		time.Sleep(maxStepDuration + time.Millisecond)
		return nil
	}))
	require.Equal(t, []int64{1 << 20, 512 << 10, 256 << 10, 128 << 10, 128 << 10}, lengths)
	require.Len(t, lengths, progressCount)
}

func TestZeroingAllocatesGrowthBeforeItsFirstStep(t *testing.T) {
	const length = 4 * firstStepSize
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	d := &descriptor{fd: int(file.Fd()), medium: diskFile}
	var status unix.Stat_t
	require.NoError(t, d.zeroInSteps(&Op{Kind: WriteZeros, Length: length}, length, func(int64, int64) error { return unix.Fstat(d.fd, &status) }))
	require.GreaterOrEqual(t, status.Blocks*512, int64(length))
	require.Zero(t, status.Size, "only the steps extend the file")
}

func TestZeroingStepsAreShortButKeepHalfOfTheBandwidth(t *testing.T) {
	const timePerKiB = time.Microsecond
	for _, latency := range []time.Duration{20 * time.Microsecond, 500 * time.Microsecond, 4 * time.Millisecond} {
		getDuration := func(size int64) time.Duration { return latency + time.Duration(size>>10)*timePerKiB }
		sizer := stepSizer{size: firstStepSize}
		for index := range 100 {
			if index%30 == 29 {
				sizer.recordStep(time.Second)
			}
			sizer.recordStep(getDuration(sizer.size))
		}
		require.LessOrEqual(t, getDuration(sizer.size), 3*getDuration(minStepSize), "latency %v", latency)
		require.GreaterOrEqual(t, getDuration(sizer.size), 2*latency, "latency %v", latency)
	}
}

func TestDiskThatIsStillFullIsNotRetried(t *testing.T) {
	f, directory := newFixture(t), mountDirectory(t, "tmpfs", "tmpfs", "size=64k")
	for _, name := range []string{"first", "second"} {
		write := &Op{Kind: Write, Data: allocateBuffer(t, 128<<10, 1)}
		f.runOps(f.openFile(filepath.Join(directory, name), imageSize), write)
		require.ErrorIs(t, write.Err, unix.ENOSPC)
		require.Equal(t, name == "second", errors.Is(write.Err, errStillFull))
	}
}

func TestFrozenFileSystemDoesNotBlockTheControlLoop(t *testing.T) {
	directory, f := mountNewFileSystem(t, "ext4", 64<<20), newFixture(t)
	f.disk.ControlLoop = f.loop
	superblock := f.openFile(filepath.Join(directory, "superblock"), imageSize)
	require.Nil(t, superblock.(*file).queue, "io_submit would block")
	done := make(chan struct{})
	write := &Op{Kind: Write, Data: allocateBuffer(t, block.Size, 1), OnDone: func() { close(done) }}
	runCommand(t, "fsfreeze", "--freeze", directory)
	f.loop.Call(func() { superblock.Submit(write) })
	f.loop.Call(func() {})
	runCommand(t, "fsfreeze", "--unfreeze", directory)
	<-done
	require.NoError(t, write.Err)
}
