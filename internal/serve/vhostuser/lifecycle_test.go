package vhostuser

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/serve/attachment"
	"twindisk/test/granttest"
)

func TestOneFrontendAtATime(t *testing.T) {
	f := newFixture(t)
	var isRefusing atomic.Bool
	f.options.CheckReady = func(attachment.Client) error {
		if isRefusing.Load() {
			return errors.New("the volume is being deleted")
		}
		return nil
	}
	f.restartServer()
	info, err := os.Stat(f.options.Path)
	require.NoError(t, err)
	require.EqualValues(t, 0o660, info.Mode().Perm())

	first, second := f.attachFrontend(), f.newFrontend()
	second.dial()
	second.requireDisconnected()
	require.Equal(t, statusOK, first.executeRequest(typeFlush, 0))
	require.True(t, f.volume.IsAttached())

	isRefusing.Store(true)
	first.socket.Close()
	second.dial()
	second.requireDisconnected()
	f.waitForLog("being deleted")
	require.False(t, f.volume.IsAttached())
	f.server.Close()
	require.NoFileExists(t, f.options.Path)
}

func TestFrontendWithoutGrantIsReplaced(t *testing.T) {
	f := newFixture(t)
	idle := f.newFrontend()
	idle.connect()
	time.Sleep(handshakeTimeout)
	require.Equal(t, statusOK, f.attachFrontend().executeRequest(typeFlush, 0))
	idle.requireDisconnected()
}

func TestSuccessorWaitsForSubmittedWrites(t *testing.T) {
	old := newFixture(t).attachFrontend()
	awaitRequest := old.holdRequests()
	old.submitRequest(typeWrite, 0, old.allocate(generateBytes(1, 512)))
	held := awaitRequest()
	old.socket.Close()
	old.disk.SetHook(nil)
	time.AfterFunc(100*time.Millisecond, func() { held.complete(nil) })

	e := old.attachFrontend()
	require.Equal(t, generateBytes(1, 512), e.disk.ReadBytes(0, 512))
	require.False(t, old.hasCompletion(), "guest memory was written after the disconnection")
}

func TestSuspendKeepsFailedAndPartialRequestsInFlight(t *testing.T) {
	e := newFixture(t).attachFrontend()
	const smallCount = 128
	e.disk.SetBufferLimit(smallCount + 1)
	awaitRequest := e.holdRequests()
	var statuses []*byte
	for index := range smallCount {
		statuses = append(statuses, e.submitRequest(typeWrite, uint64(index), e.allocate(generateBytes(byte(index), 512))))
	}
	largeData := generateBytes(200, 2*block.MaxChunkSize)
	statuses = append(statuses, e.submitRequest(typeWrite, 1024, e.allocate(largeData)), e.submitRequest(typeFlush, 0))
	var held []heldRequest
	for range smallCount + 1 {
		held = append(held, awaitRequest())
	}
	e.server.Suspend()
	held[smallCount].complete(nil)
	for index := smallCount - 2; index >= 0; index -= 2 {
		held[index+1].complete(block.ErrUnavailable)
		held[index].complete(nil)
		require.EqualValues(t, index, e.awaitCompletion().Head)
	}
	e.restartServer()
	require.False(t, e.hasCompletion())

	e.connect()
	require.NoError(t, e.startDevice())
	for index := 1; index < smallCount; index += 2 {
		resubmitted := awaitRequest()
		resubmitted.complete(nil)
		require.EqualValues(t, index*512, resubmitted.Offset)
		require.EqualValues(t, index, e.awaitCompletion().Head)
	}
	for range 3 {
		awaitRequest().complete(nil)
	}
	require.ElementsMatch(t, []uint32{smallCount, smallCount + 1}, []uint32{e.awaitCompletion().Head, e.awaitCompletion().Head})
	for _, status := range statuses {
		require.EqualValues(t, statusOK, *status)
	}
	for index := range smallCount {
		require.Equal(t, generateBytes(byte(index), 512), e.disk.ReadBytes(int64(index)*512, 512))
	}
	require.Equal(t, largeData, e.disk.ReadBytes(1024*512, int64(len(largeData))))
}

func TestFrontendOfEarlierTermIsRefused(t *testing.T) {
	e := newFixture(t).attachFrontend()
	e.server.Close()
	e.submitRequest(typeWrite, 0, e.allocate(make([]byte, 512)))
	e.volume.Fence()
	e.restartServer()
	e.connect()
	require.Error(t, e.startDevice())
	e.waitForLog(granttest.ErrFenced.Error())

	e.inflightFD = noFD // The guest resets the device.
	e.connect()
	require.Error(t, e.startDevice())
	e.waitForLog("message 31: " + granttest.ErrFenced.Error())

	e.connect()
	require.Error(t, e.call(messageSetVringKick, e.kickFD, uint64(0)))
	e.waitForLog("message 12: " + granttest.ErrFenced.Error())
	require.Zero(t, e.disk.GetStatistics().Submitted)
}

func TestStopFinishesConsumedRequestsAndLeavesTheRest(t *testing.T) {
	e := newFixture(t).attachFrontend()
	e.disk.SetBufferLimit(1)
	awaitRequest := e.holdRequests()
	e.submitRequest(typeFlush, 0)
	e.submitRequest(typeFlush, 0)
	held := awaitRequest()
	e.waitUntil(func() bool { return e.disk.GetStatistics().Waiting == 1 }, "the second request waits for admission")
	require.NoError(t, e.send(messageGetVringBase, noFD, vringState{}))
	e.waitUntil(func() bool { return e.disk.GetStatistics().Waiting == 0 }, "the admission is cancelled")
	held.complete(nil)
	var state vringState
	_, err := e.receive(&state)
	require.NoError(t, err)
	require.EqualValues(t, 1, state.Value)
	require.True(t, e.hasCompletion())
	e.awaitCompletion()

	e.disk.SetHook(nil)
	require.NoError(t, e.startDevice())
	require.EqualValues(t, 1, e.awaitCompletion().Head)
	require.Equal(t, 2, e.disk.GetStatistics().Submitted[block.OpFlush])
}

func TestMemoryHotPlug(t *testing.T) {
	e := newFixture(t).attachFrontend()
	data := generateBytes(1, 2*block.Size)
	e.disk.WriteBytes(0, data)
	fd, file := e.createMemory(1 << 20)
	const fileOffset = 5000
	region := singleRegion{Region: regionDescription{GuestAddress: testMemorySize, Size: block.Size, FileOffset: fileOffset}}
	require.NoError(t, e.call(messageAddMemReg, fd, region))

	// The removal waits for a read whose buffer spans both regions.
	awaitRequest := e.holdRequests()
	buffer := testDescriptor{Address: testMemorySize - block.Size, Length: 2 * block.Size, Flags: descriptorWrite}
	e.submitRequest(typeRead, 0, buffer)
	held := awaitRequest()
	time.AfterFunc(50*time.Millisecond, func() { held.complete(nil) })
	require.NoError(t, e.call(messageRemMemReg, noFD, region))
	require.Equal(t, data[:block.Size], e.memory[buffer.Address:])
	require.Equal(t, data[block.Size:], file[fileOffset:][:block.Size])
	e.awaitCompletion()

	// A request waits while its buffer, and then its ring, is between removal and addition.
	e.disk.SetHook(nil)
	status := e.submitRequest(typeRead, 0, buffer)
	require.NoError(t, e.call(messageRemMemReg, noFD, singleRegion{Region: baseRegion}))
	require.NoError(t, e.call(messageAddMemReg, fd, region))
	require.False(t, e.hasCompletion())
	require.NoError(t, e.call(messageAddMemReg, e.memoryFD, singleRegion{Region: baseRegion}))
	e.awaitCompletion()
	require.EqualValues(t, statusOK, *status)
}

func TestResizeIsAnnounced(t *testing.T) {
	e := newFixture(t).attachFrontend()
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, e.call(messageSetBackendReqFD, e.adoptFD(fds[0], err)))
	channelFD := e.adoptFD(fds[1], err)
	e.disk.Grow(2 * testDiskSize)
	e.server.NotifyResize()
	require.EqualValues(t, 2*testDiskSize/512, e.readCapacity())
	received := make([]byte, 100)
	length, err := unix.Read(channelFD, received)
	require.NoError(t, err)
	require.Equal(t, []byte{2, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0}, received[:length])
	require.Equal(t, statusOK, e.executeRequest(typeRead, 2*testDiskSize/512-1, e.allocateWritable(512)))
}
