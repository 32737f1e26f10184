package store

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

// attachLoopDevice returns a block device with 4 KiB sectors, backed by a sparse file in directory.
func attachLoopDevice(t *testing.T, directory string, size int64) string {
	backing := filepath.Join(directory, "backing")
	require.NoError(t, os.WriteFile(backing, nil, 0o600))
	require.NoError(t, os.Truncate(backing, size))
	device := runCommand(t, "losetup", "--find", "--show", "--sector-size", "4096", backing)
	t.Cleanup(func() { runCommand(t, "losetup", "--detach", device) })
	return device
}

func mountDirectory(t *testing.T, source, kind, options string) string {
	directory := t.TempDir()
	require.NoError(t, unix.Mount(source, directory, kind, 0, options))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

// mountNewFileSystem returns the root of an empty ext4 or xfs file system.
func mountNewFileSystem(t *testing.T, kind string, size int64, options ...string) string {
	device := attachLoopDevice(t, createTemporaryDirectory(t, "/dev/shm"), size)
	runCommand(t, "mkfs."+kind, append(options, "-q", device)...)
	return mountDirectory(t, device, kind, "")
}

func TestBlockDevice(t *testing.T) {
	// ramfs cannot punch holes, so its loop device has no write-zeroes command.
	for _, directory := range []string{createTemporaryDirectory(t, "/dev/shm"), mountDirectory(t, "ramfs", "ramfs", "")} {
		device := attachLoopDevice(t, directory, imageSize)
		checkAgainstModel(t, device)
		f := newFixture(t)
		_, err := f.disk.Open(device, false, f.loop)
		require.ErrorIs(t, err, ErrInUse)
	}
}

func TestBlockDeviceCannotBeExtended(t *testing.T) {
	f := newFixture(t)
	op := &Op{Kind: Extend, Length: 2 * imageSize}
	f.runOps(f.openFile(attachLoopDevice(t, t.TempDir(), imageSize), imageSize), op)
	require.ErrorContains(t, op.Err, "fewer than the required 33554432")
}

func TestExtentFileSystems(t *testing.T) {
	for _, kind := range []string{"ext4", "xfs"} {
		t.Run(kind, func(t *testing.T) {
			directory := mountNewFileSystem(t, kind, 512<<20)
			// Preallocation makes the model's writes land in unwritten extents.
			path := filepath.Join(directory, "preallocated")
			runCommand(t, "fallocate", "--length", strconv.Itoa(imageSize), path)
			checkAgainstModel(t, path)

			f := newFixture(t)
			path = filepath.Join(directory, "zeroed")
			image := f.openFile(path, imageSize)
			require.Empty(t, listAllExtents(f, image))
			f.requireSuccess(image, &Op{Kind: WriteZeros, Length: imageSize})
			require.Equal(t, []block.Extent{{Length: imageSize}}, listAllExtents(f, image))
			require.NotContains(t, runCommand(t, "filefrag", "-v", path), "unwritten")
			f.requireSuccess(image, &Op{Kind: Discard, Length: imageSize})
			require.Empty(t, listAllExtents(f, image))
		})
	}
}

// ext4 preallocates up to 8 MiB around each write to a large sparse file. These writes fill
// 2% of the file system, but their preallocations exceed it. Without retries, most runs fail.
func TestSparseWritesSurviveTransientNoSpace(t *testing.T) {
	const fileCount, writeCount, fileSize = 64, 1500, 100 << 30
	directory, shared := mountNewFileSystem(t, "ext4", 40<<30, "-O", "^has_journal"), newFixture(t)
	data, random := allocateBuffer(t, 2*block.Size, 1), rand.New(rand.NewPCG(1, 2))
	var writers sync.WaitGroup
	var ops []*Op
	for index := range fileCount {
		f := shared.withNewLoop()
		image := f.openFile(filepath.Join(directory, strconv.Itoa(index)), fileSize)
		for range writeCount {
			op := &Op{Kind: Write, Offset: random.Int64N(fileSize) &^ (2*block.Size - 1), Data: data, OnDone: writers.Done}
			ops = append(ops, op)
			writers.Add(1)
			f.loop.Post(func() { image.Submit(op) })
		}
	}
	writers.Wait()
	for _, op := range ops {
		require.NoError(t, op.Err)
	}
}

func TestNoSpaceIsRetriedThenReported(t *testing.T) {
	f := newFixture(t)
	image := f.openFile(filepath.Join(mountDirectory(t, "tmpfs", "tmpfs", "size=64k"), "image"), imageSize)
	data := allocateBuffer(t, 48<<10, 1)
	f.requireSuccess(image, &Op{Kind: Write, Data: data})

	// The first attempt is a short write.
	write := &Op{Kind: Write, Offset: 1 << 20, Data: data}
	f.requireSuccess(image, write, &Op{Kind: Discard, Length: 1 << 20})
	read := &Op{Kind: Read, Offset: write.Offset, Data: allocateBuffer(t, len(data), 0)}
	f.requireSuccess(image, read)
	require.True(t, bytes.Equal(data, read.Data))

	write, start := &Op{Kind: Write, Data: data}, time.Now()
	f.runOps(image, write)
	require.ErrorIs(t, write.Err, unix.ENOSPC)
	require.GreaterOrEqual(t, time.Since(start), noSpaceTimeout)
}

func TestRequestsThatAIORefusesRunOnThreads(t *testing.T) {
	f := newFixture(t)
	image := f.openFile(filepath.Join(createTemporaryDirectory(t, "/var/tmp"), "image"), imageSize).(*file)
	// io_submit fails with EINVAL for this queue, which has no context.
	image.queue = newAIOQueue(&aioContext{freeSlots: []uint64{0}}, f.loop)
	write, read := &Op{Kind: Write, Data: allocateBuffer(t, block.Size, 1)}, &Op{Kind: Read, Data: allocateBuffer(t, block.Size, 0)}
	for _, op := range []*Op{write, {Kind: Sync}, read} {
		f.requireSuccess(image, op)
	}
	require.Equal(t, write.Data, read.Data)
}

// A transfer would be retried after ENOSPC, on either path.
func TestFailedSyncFailsThoseQueuedAndIsNotRetried(t *testing.T) {
	for name, fail := range map[string]func(r *request){
		"AIO":    func(r *request) { r.aioResult = -int64(unix.ENOSPC); r.onAIODone() },
		"thread": func(r *request) { r.err = unix.ENOSPC; r.onResult() },
	} {
		t.Run(name, func(t *testing.T) { testFailedSync(t, fail) })
	}
}

func testFailedSync(t *testing.T, fail func(r *request)) {
	f := newFixture(t)
	image := f.openFile(filepath.Join(createTemporaryDirectory(t, "/var/tmp"), "image"), 0).(*file)
	callCount := 0
	image.syncer = newSyncer(func(op *Op) {
		r := image.getRequest(op)
		if callCount++; callCount == 1 {
			f.loop.Post(func() { fail(r) })
		} else {
			r.start()
		}
	})
	ops := []*Op{{Kind: Sync}, {Kind: Sync}}
	f.runOps(image, ops...)
	for _, op := range ops {
		require.ErrorIs(t, op.Err, unix.EIO)
		require.NotErrorIs(t, op.Err, unix.ENOSPC)
	}
	require.Equal(t, 1, callCount)

	// The first of these starts a sync, which the other two must not share.
	f.requireSuccess(image, &Op{Kind: Sync}, &Op{Kind: Sync}, &Op{Kind: Sync})
	require.Equal(t, 3, callCount)
}

// A write to a frozen file system blocks in io_submit. The control loop, which reports that, has a group of its own.
func TestFrozenFileSystemDoesNotBlockOtherGroups(t *testing.T) {
	directory, f := mountNewFileSystem(t, "ext4", 64<<20), newFixture(t)
	frozen := f.openFile(filepath.Join(directory, "image"), imageSize)
	neighbor := newFixture(t)
	other := neighbor.openFile(filepath.Join(createTemporaryDirectory(t, "/var/tmp"), "image"), imageSize)
	data, done := allocateBuffer(t, block.Size, 1), make(chan struct{})
	write := &Op{Kind: Write, Data: data, OnDone: func() { close(done) }}
	func() {
		runCommand(t, "fsfreeze", "--freeze", directory)
		defer runCommand(t, "fsfreeze", "--unfreeze", directory)
		f.loop.Post(func() { frozen.Submit(write) })
		for range 10 {
			neighbor.requireSuccess(other, &Op{Kind: Write, Data: data}, &Op{Kind: Sync})
		}
		select {
		case <-done:
			require.Fail(t, "a write to a frozen file system completed")
		default:
		}
	}()
	<-done
	require.NoError(t, write.Err)
}

func TestDeviceWithSectorsAboveBlockSizeIsRefused(t *testing.T) {
	f, device := newFixture(t), attachLoopDevice(t, createTemporaryDirectory(t, "/dev/shm"), imageSize)
	if exec.Command("losetup", "--sector-size", "16384", device).Run() != nil {
		t.Skip("the kernel supports no sector size above the page size")
	}
	t.Cleanup(func() { runCommand(t, "losetup", "--sector-size", "512", device) })
	_, err := f.disk.Open(device, false, f.loop)
	require.ErrorContains(t, err, "its sectors have 16384 bytes")
}

func TestOverwritesSucceedOnFullBtrfs(t *testing.T) {
	f, directory := newFixture(t), mountNewFileSystem(t, "btrfs", 320<<20)
	runCommand(t, "chattr", "+c", directory) // New files inherit it.
	image := f.openFile(filepath.Join(directory, "log"), imageSize)
	f.requireSuccess(image, &Op{Kind: WriteZeros, Length: imageSize})
	f.requireSuccess(image, &Op{Kind: Sync})
	fillFileSystem(t, directory)
	f.requireSuccess(image, &Op{Kind: Write, Data: allocateBuffer(t, imageSize, 1), IsDurable: true})
}
