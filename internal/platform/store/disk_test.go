package store

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
)

const imageSize = 16 << 20

// fixture is a Disk and the loop on which its files are used.
type fixture struct {
	testing.TB
	group *eventloop.Group
	disk  *Disk
	loop  *eventloop.Loop
}

func newFixture(t testing.TB) *fixture {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	disk, err := NewDisk()
	require.NoError(t, err)
	t.Cleanup(func() { group.Close(); require.NoError(t, disk.Close()) })
	return (&fixture{TB: t, group: group, disk: disk}).withNewLoop()
}

func (f *fixture) withNewLoop() *fixture {
	loop := f.group.NewLoop()
	f.Cleanup(loop.Close)
	return &fixture{TB: f.TB, group: f.group, disk: f.disk, loop: loop}
}

// waitForAIOContext precedes the first openFile of a test that needs AIO. The nodes of other tests can use up fs.aio-max-nr.
func (f *fixture) waitForAIOContext() {
	for deadline := time.Now().Add(5 * time.Minute); f.disk.getQueue(f.loop) == nil; time.Sleep(time.Second) {
		require.True(f, time.Now().Before(deadline), "io_setup has failed for 5 minutes")
		clear(f.disk.queues) // Otherwise the disk does not call io_setup again.
	}
}

func (f *fixture) openFile(path string, size int64) File {
	opened, err := f.disk.Open(path, true, f.loop)
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, opened.Close()) })
	f.requireSuccess(opened, &Op{Kind: Extend, Length: size})
	return opened
}

// runOps submits ops in one batch and waits for all of them.
func (f *fixture) runOps(target File, ops ...*Op) {
	isSubmitting := false
	completions := make(chan bool, len(ops))
	f.loop.Call(func() {
		isSubmitting = true
		for _, op := range ops {
			op.OnDone = func() { completions <- isSubmitting }
			target.Submit(op)
		}
		isSubmitting = false
	})
	for range ops {
		require.False(f, <-completions, "OnDone ran inside Submit")
	}
}

func (f *fixture) requireSuccess(target File, ops ...*Op) {
	f.Helper()
	f.runOps(target, ops...)
	for _, op := range ops {
		require.NoError(f, op.Err)
	}
}

// allocateBuffer returns aligned memory filled with value.
func allocateBuffer(t testing.TB, size int, value byte) []byte {
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(buffer)) })
	copy(buffer, bytes.Repeat([]byte{value}, size))
	return buffer
}

func createTemporaryDirectory(t testing.TB, parent string) string {
	directory, err := os.MkdirTemp(parent, "twindisk-store-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func runCommand(t testing.TB, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s (run `make test` as root): %s", name, output)
	return strings.TrimSpace(string(output))
}

func TestTmpfs(t *testing.T) {
	checkAgainstModel(t, filepath.Join(createTemporaryDirectory(t, "/dev/shm"), "image"))
}

func TestDiskFile(t *testing.T) {
	checkAgainstModel(t, filepath.Join(createTemporaryDirectory(t, "/var/tmp"), "image"))
}

// checkAgainstModel applies batches of disjoint random operations to path and to a byte slice.
func checkAgainstModel(t *testing.T, path string) {
	const regionSize = 32 << 10 // 512 regions make a batch overflow the AIO queue.
	f := newFixture(t)
	image := f.openFile(path, imageSize)
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	expected, buffer := make([]byte, imageSize), allocateBuffer(t, imageSize, 0)
	for range 4 {
		ops := []*Op{{Kind: Sync}, {Kind: Sync}}
		for region := int64(0); region < imageSize; region += regionSize {
			offset, length := region+random.Int64N(4)*block.Size, (1+random.Int64N(4))*block.Size
			op := &Op{Kind: Write, Offset: offset, Length: length}
			if choice := random.IntN(16); choice < 2 {
				op.Kind = []Kind{Discard, WriteZeros}[choice]
				clear(expected[offset:][:length])
			} else {
				op.Data = buffer[offset:][:length]
				_, _ = source.Read(op.Data)
				copy(expected[offset:], op.Data)
				if choice >= 12 { // The buffers of a gathered write are in reverse order in memory.
					blocks := slices.Collect(slices.Chunk(op.Data, block.Size))
					slices.Reverse(blocks)
					op.Data, op.Gathered, op.IsDurable = blocks[0], blocks[1:], choice == 15
					copy(expected[offset:], slices.Concat(blocks...))
				}
			}
			ops = append(ops, op)
		}
		f.requireSuccess(image, ops...)

		_, _ = source.Read(buffer)
		ops = nil
		for region := int64(0); region < imageSize; region += regionSize {
			ops = append(ops, &Op{Kind: Read, Offset: region, Data: buffer[region:][:regionSize]})
		}
		f.requireSuccess(image, ops...)
		require.True(t, bytes.Equal(expected, buffer), "the content differs from the model")

		for _, extent := range listAllExtents(f, image) {
			clear(buffer[extent.Offset:][:extent.Length])
		}
		require.Equal(t, imageSize, bytes.Count(buffer, []byte{0}), "data lies outside the listed extents")
	}
}

func listAllExtents(f *fixture, image File) []block.Extent {
	var extents []block.Extent
	for offset := int64(0); ; {
		op := &Op{Kind: ListExtents, Offset: offset, Length: imageSize - offset}
		f.requireSuccess(image, op)
		require.LessOrEqual(f, len(op.Extents), MaxExtents)
		if extents = append(extents, op.Extents...); len(op.Extents) < MaxExtents {
			return extents
		}
		last := op.Extents[MaxExtents-1]
		offset = last.Offset + last.Length
	}
}

func TestBusyFileLeavesQueueSlotsForOthers(t *testing.T) {
	const backlogLength, quietLength = 10 * aioBatchSize, 8
	f, directory := newFixture(t), createTemporaryDirectory(t, "/var/tmp")
	f.waitForAIOContext()
	busy, quiet := f.openFile(filepath.Join(directory, "busy"), imageSize), f.openFile(filepath.Join(directory, "quiet"), imageSize)
	buffer := allocateBuffer(t, block.Size, 0)
	var pending sync.WaitGroup
	var busySlotCount, quietSlotCount int
	// The counts are read directly after the submission, so before any completion frees a slot.
	f.loop.Call(func() {
		for _, target := range append(slices.Repeat([]File{busy}, backlogLength), slices.Repeat([]File{quiet}, quietLength)...) {
			pending.Add(1)
			target.Submit(&Op{Kind: Read, Data: buffer, OnDone: pending.Done})
		}
		f.loop.Post(func() { busySlotCount, quietSlotCount = busy.(*file).share.slotCount, quiet.(*file).share.slotCount })
	})
	pending.Wait()
	require.Equal(t, maxSlotsPerFile, busySlotCount)
	require.Equal(t, quietLength, quietSlotCount, "the quiet file waited for a request of the busy file to complete")
}

func TestIdleFileIsServedWhileOthersHoldEverySlot(t *testing.T) {
	f := newFixture(t)
	f.waitForAIOContext()
	idle := f.openFile(filepath.Join(createTemporaryDirectory(t, "/var/tmp"), "idle"), imageSize)
	for f.disk.context.takeSlot(&request{}) { // These requests never complete.
	}
	write, read := &Op{Kind: Write, Data: allocateBuffer(t, block.Size, 1)}, &Op{Kind: Read, Data: allocateBuffer(t, block.Size, 0)}
	for _, op := range []*Op{write, {Kind: Sync}, read} {
		f.requireSuccess(idle, op)
	}
	require.Equal(t, write.Data, read.Data)
}

func TestEndOfFileReadsAsZeros(t *testing.T) {
	for _, parent := range []string{"/dev/shm", "/var/tmp"} {
		path := filepath.Join(createTemporaryDirectory(t, parent), "image")
		content := bytes.Repeat([]byte{7}, block.Size+100)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		f := newFixture(t)
		image := f.openFile(path, 0)
		across := &Op{Kind: Read, Data: allocateBuffer(t, 3*block.Size, 1)}
		beyond := &Op{Kind: Read, Offset: imageSize, Data: allocateBuffer(t, block.Size, 1)}
		f.requireSuccess(image, across, beyond)
		require.Equal(t, append(content, make([]byte, 2*block.Size-100)...), across.Data)
		require.Equal(t, make([]byte, block.Size), beyond.Data)
	}
}

func TestExtendNeverShrinks(t *testing.T) {
	f := newFixture(t)
	image := f.openFile(filepath.Join(createTemporaryDirectory(t, "/var/tmp"), "image"), imageSize)
	for _, kind := range []Kind{Extend, Extend, GetSize} {
		op := &Op{Kind: kind, Length: block.Size}
		f.requireSuccess(image, op)
		require.EqualValues(t, imageSize, op.Offset)
	}
}

func TestOpenIsExclusiveAndPrivate(t *testing.T) {
	f := newFixture(t)
	path := filepath.Join(t.TempDir(), "a", "b", "image")
	_, err := f.disk.Open(path, false, f.loop)
	require.ErrorIs(t, err, fs.ErrNotExist)

	f.openFile(path, 0)
	requireMode(t, path, 0o600)
	requireMode(t, filepath.Dir(path), 0o700)
	require.NoError(t, os.Symlink(path, path+".link"))
	_, err = f.disk.Open(path+".link", true, f.loop)
	require.ErrorIs(t, err, ErrInUse)

	require.NoError(t, unix.Mkfifo(path+".fifo", 0o600))
	_, err = f.disk.Open(path+".fifo", false, f.loop)
	require.ErrorContains(t, err, "not a regular file or block device")
}

func requireMode(t *testing.T, path string, expected fs.FileMode) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, expected, info.Mode().Perm())
}

func TestSmallFiles(t *testing.T) {
	disk := newFixture(t).disk
	path := filepath.Join(t.TempDir(), "state", "record")
	require.NoError(t, disk.Remove(path))
	for _, expected := range []string{"the first content", "second"} {
		require.NoError(t, disk.WriteFile(path, []byte(expected)))
		content, err := disk.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	requireMode(t, path, 0o600)
	require.NoError(t, disk.Remove(path))
	_, err := disk.ReadFile(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Empty(t, entries)
}
