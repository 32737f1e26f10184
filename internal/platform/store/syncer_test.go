package store

import (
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

// countFlushes returns the number of cache flushes that device has completed.
func countFlushes(t *testing.T, device string) int {
	content, err := os.ReadFile(filepath.Join("/sys/block", filepath.Base(device), "stat"))
	require.NoError(t, err)
	count, err := strconv.Atoi(strings.Fields(string(content))[15])
	require.NoError(t, err)
	return count
}

func TestEveryChangeIsFlushedOnceItsSyncEnds(t *testing.T) {
	f, device := newFixture(t), attachLoopDevice(t, createTemporaryDirectory(t, "/dev/shm"), imageSize)
	image, data := f.openFile(device, imageSize), allocateBuffer(t, block.Size, 1)
	f.requireSuccess(image, &Op{Kind: Sync})
	for range 2 {
		for _, change := range []Op{{Kind: Write, Data: data, IsDurable: true}, {Kind: Write, Data: data}, {Kind: WriteZeros, Length: block.Size}} {
			flushCount := countFlushes(t, device)
			f.requireSuccess(image, &change)
			f.requireSuccess(image, &Op{Kind: Sync})
			require.Greater(t, countFlushes(t, device), flushCount, "kind %d, IsDurable %t", change.Kind, change.IsDurable)
		}
	}
}

func TestSyncIsSkippedOnlyAfterDurableWrites(t *testing.T) {
	f := newFixture(t)
	image := f.openFile(filepath.Join(createTemporaryDirectory(t, "/var/tmp"), "image"), 0).(*file)
	syncCount := 0
	image.syncer = newSyncer(func(op *Op) {
		syncCount++
		image.getRequest(op).start()
	})
	// finishWrite passes result to a write as if the kernel had returned it.
	finishWrite := func(isDurable bool, result int64) {
		f.loop.Call(func() {
			r := image.getRequest(&Op{Kind: Write, Data: make([]byte, block.Size), IsDurable: isDurable, OnDone: func() {}})
			r.aioResult = result
			r.onAIODone()
		})
	}
	for _, step := range []struct {
		isDurable     bool
		expectedCount int
	}{{true, 1}, {true, 1}, {false, 2}, {true, 2}} { // An earlier process may have left unsynced writes.
		finishWrite(step.isDurable, block.Size)
		f.requireSuccess(image, &Op{Kind: Sync})
		require.Equal(t, step.expectedCount, syncCount)
	}

	// The failure may be that of the write's own sync, which covered the write before it.
	finishWrite(false, block.Size)
	finishWrite(true, -int64(unix.EIO))
	sync := &Op{Kind: Sync}
	f.runOps(image, sync)
	require.ErrorIs(t, sync.Err, unix.EIO)
	f.requireSuccess(image, sync)
}

func TestDurableWriteIsFlushedWithoutSync(t *testing.T) {
	f, device := newFixture(t), attachLoopDevice(t, createTemporaryDirectory(t, "/dev/shm"), imageSize)
	image, data := f.openFile(device, imageSize).(*file), allocateBuffer(t, block.Size, 1)
	for _, queue := range []*aioQueue{image.queue, nil} {
		f.loop.Call(func() { image.queue = queue })
		flushCount := countFlushes(t, device)
		f.requireSuccess(image, &Op{Kind: Write, Data: data, IsDurable: true})
		require.Greater(t, countFlushes(t, device), flushCount, "uses AIO: %t", queue != nil)
	}
}

// The failing sync has dropped the write, and returns only after the write's own sync has succeeded.
func TestDurableWriteIsRepeatedAfterFailureOfConcurrentSync(t *testing.T) {
	f := newFixture(t)
	path := filepath.Join(createTemporaryDirectory(t, "/var/tmp"), "image")
	image, data, done := f.openFile(path, imageSize).(*file), allocateBuffer(t, block.Size, 1), make(chan struct{})
	write := &Op{Kind: Write, Data: data, IsDurable: true, OnDone: func() { close(done) }}
	var failing *request
	f.loop.Call(func() {
		image.queue, failing = nil, image.getRequest(&Op{Kind: Sync, OnDone: func() {}})
		image.confirmer.begin(failing)
		image.Submit(write)
	})
	require.Eventually(t, func() (isIdle bool) {
		f.loop.Call(func() { isIdle = image.blockingCount == 0 })
		return isIdle
	}, time.Minute, time.Millisecond)
	f.requireSuccess(image, &Op{Kind: Write, Data: allocateBuffer(t, block.Size, 2)})
	f.loop.Call(func() {
		failing.err = unix.EIO
		failing.onResult()
	})
	<-done
	require.NoError(t, write.Err)
	read := &Op{Kind: Read, Data: allocateBuffer(t, block.Size, 0)}
	f.requireSuccess(image, read)
	require.Equal(t, data, read.Data)
}

// The write reaches the disk's cache before a sync fails, but its completion arrives afterwards.
func TestWriteInFlightDuringFailedSyncFailsTheNextOne(t *testing.T) {
	for _, failing := range []Op{{Kind: Sync}, {Kind: Write, Data: make([]byte, block.Size), IsDurable: true}} {
		f := newFixture(t)
		image := f.openFile(filepath.Join(createTemporaryDirectory(t, "/dev/shm"), "image"), imageSize).(*file)
		f.requireSuccess(image, &Op{Kind: Sync})
		done := make(chan struct{})
		f.loop.Call(func() {
			image.Submit(&Op{Kind: Write, Data: make([]byte, block.Size), OnDone: func() { close(done) }})
			failing.OnDone = func() {}
			r := image.getRequest(&failing)
			r.aioResult = -int64(unix.EIO)
			r.onAIODone()
		})
		<-done
		sync := &Op{Kind: Sync}
		f.runOps(image, sync)
		require.ErrorIs(t, sync.Err, unix.EIO, "kind %d", failing.Kind)
		f.requireSuccess(image, sync)
	}
}

// The write succeeds when it is repeated without its sync, so that sync has failed.
func TestLackOfSpaceInSyncOfAIOWriteFailsTheNextSync(t *testing.T) {
	f := newFixture(t)
	image := f.openFile(filepath.Join(createTemporaryDirectory(t, "/var/tmp"), "image"), imageSize).(*file)
	data, done := allocateBuffer(t, block.Size, 1), make(chan struct{})
	f.requireSuccess(image, &Op{Kind: Write, Data: data})
	write := &Op{Kind: Write, Offset: block.Size, Data: data, IsDurable: true, OnDone: func() { close(done) }}
	f.loop.Call(func() {
		r := image.getRequest(write)
		r.aioResult = -int64(unix.ENOSPC)
		r.onAIODone()
	})
	<-done
	require.NoError(t, write.Err)
	sync := &Op{Kind: Sync}
	f.runOps(image, sync)
	require.ErrorIs(t, sync.Err, unix.EIO)
}
