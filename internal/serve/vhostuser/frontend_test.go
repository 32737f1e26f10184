package vhostuser

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The test front end has one queue, and its rings at the start of guest memory.
const (
	testQueueSize     = 256
	testMemorySize    = 16 << 20
	testUserAddress   = 0x7000_0000_0000
	availableOffset   = 0x1000
	usedOffset        = 0x2000
	usedEventOffset   = availableOffset + 4 + 2*testQueueSize
	availEventOffset  = usedOffset + 4 + 8*testQueueSize
	firstBufferOffset = 0x4000

	descriptorNext     = 1
	descriptorWrite    = 2
	descriptorIndirect = 4
)

type testDescriptor struct {
	Address     uint64
	Length      uint32
	Flags, Next uint16
}

type usedElement struct{ Head, Length uint32 }

// frontend plays both QEMU and the guest's driver.
type frontend struct {
	*fixture
	socket   *net.UnixConn
	features uint64
	// announcedQueueSize is the queue size for which the in-flight region is requested.
	announcedQueueSize uint16

	memoryFD, kickFD, callFD, inflightFD int
	inflight                             inflightDescription
	memory                               []byte

	nextBuffer, nextAvailable, nextUsed int
	nextHead                            uint16

	// These are fields so that awaitCompletion does not allocate under the race detector.
	pollFDs [1]unix.PollFd
	counter [8]byte
}

func (f *fixture) adoptFD(fd int, err error) int {
	require.NoError(f.t, err)
	f.t.Cleanup(func() { closeFD(fd) })
	return fd
}

func (f *fixture) createMemory(size int) (fd int, data []byte) {
	fd = f.adoptFD(unix.MemfdCreate("guest", unix.MFD_CLOEXEC))
	require.NoError(f.t, unix.Ftruncate(fd, int64(size)))
	mapped, err := mapFile(fd, 0, uint64(size))
	require.NoError(f.t, err)
	f.t.Cleanup(mapped.unmap)
	return fd, mapped.data
}

func (f *fixture) newFrontend() *frontend {
	e := &frontend{fixture: f, features: offeredFeatures &^ featureLogAll, announcedQueueSize: testQueueSize, inflightFD: noFD, nextBuffer: firstBufferOffset}
	e.memoryFD, e.memory = f.createMemory(testMemorySize)
	e.kickFD, e.callFD = f.adoptFD(unix.Eventfd(0, unix.EFD_CLOEXEC)), f.adoptFD(unix.Eventfd(0, unix.EFD_CLOEXEC))
	return e
}

// attachFrontend returns a new VM with a running queue.
func (f *fixture) attachFrontend() *frontend {
	e := f.newFrontend()
	e.connect()
	e.readCapacity()
	require.NoError(f.t, e.startDevice())
	return e
}

func (e *frontend) dial() {
	socket, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: e.options.Path})
	require.NoError(e.t, err)
	e.t.Cleanup(func() { socket.Close() })
	require.NoError(e.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	e.socket = socket
}

func (e *frontend) connect() {
	e.dial()
	require.NoError(e.t, e.call(messageSetProtocolFeatures, noFD, uint64(offeredProtocolFeatures)))
}

func (e *frontend) send(kind messageType, fd int, values ...any) error {
	var control []byte
	if fd != noFD {
		control = unix.UnixRights(fd)
	}
	_, _, err := e.socket.WriteMsgUnix(encodeMessage(kind, flagNeedReply, values...), control, nil)
	return err
}

func (e *frontend) receive(values ...any) (message, error) {
	var reply message
	err := reply.receive(e.socket)
	for _, value := range values {
		if err == nil {
			err = reply.decode(value)
		}
	}
	return reply, err
}

// call sends a message, and waits for its acknowledgement.
func (e *frontend) call(kind messageType, fd int, values ...any) error {
	if err := e.send(kind, fd, values...); err != nil {
		return err
	}
	return e.receiveAcknowledgement()
}

func (e *frontend) receiveAcknowledgement() error {
	var result uint64
	if _, err := e.receive(&result); err != nil || result == 0 {
		return err
	}
	return errors.New("negative acknowledgement")
}

func (e *frontend) readCapacity() (sectorCount uint64) {
	require.NoError(e.t, e.send(messageGetConfig, noFD, configHeader{Size: 8}, sectorCount))
	_, err := e.receive(&configHeader{}, &sectorCount)
	require.NoError(e.t, err)
	return sectorCount
}

var baseRegion = regionDescription{Size: testMemorySize, UserAddress: testUserAddress}

// startDevice follows QEMU, which passes the used index as the base after a disconnection.
func (e *frontend) startDevice() error {
	if e.inflightFD == noFD {
		sendErr := e.send(messageGetInflightFD, noFD, inflightDescription{QueueCount: 1, QueueSize: e.announcedQueueSize})
		reply, err := e.receive(&e.inflight)
		if err = errors.Join(sendErr, err); err != nil {
			return err
		}
		e.inflightFD = e.adoptFD(reply.takeFD())
	}
	return errors.Join(
		e.call(messageSetFeatures, noFD, e.features),
		e.call(messageSetInflightFD, e.inflightFD, e.inflight),
		e.call(messageSetMemTable, e.memoryFD, memoryTableHeader{RegionCount: 1}, baseRegion),
		e.call(messageSetVringNum, noFD, vringState{Value: testQueueSize}),
		e.call(messageSetVringBase, noFD, vringState{Value: e.loadWord(usedOffset) >> 16}),
		e.call(messageSetVringAddr, noFD, vringAddresses{
			Descriptors: testUserAddress, Available: testUserAddress + availableOffset, Used: testUserAddress + usedOffset,
		}),
		e.call(messageSetVringCall, e.callFD, uint64(0)),
		e.call(messageSetVringKick, e.kickFD, uint64(0)),
		e.call(messageSetVringEnable, noFD, vringState{Value: 1}),
	)
}

func (e *frontend) requireDisconnected() {
	e.t.Helper()
	_, err := io.Copy(io.Discard, e.socket)
	require.NotErrorIs(e.t, err, os.ErrDeadlineExceeded)
}

func (e *frontend) getWord(offset int) *uint32 { return (*uint32)(unsafe.Pointer(&e.memory[offset])) }

func (e *frontend) loadWord(offset int) uint32 { return atomic.LoadUint32(e.getWord(offset)) }

// allocate returns a readable descriptor for new guest memory that holds value.
func (e *frontend) allocate(value any) testDescriptor {
	length, err := binary.Encode(e.memory[e.nextBuffer:], binary.LittleEndian, value)
	require.NoError(e.t, err)
	e.nextBuffer += length
	return testDescriptor{Address: uint64(e.nextBuffer - length), Length: uint32(length)}
}

func (e *frontend) allocateWritable(length int) testDescriptor {
	descriptor := e.allocate(generateBytes(0xff, length))
	descriptor.Flags = descriptorWrite
	return descriptor
}

func (e *frontend) allocateHeader(kind uint32, sector uint64) testDescriptor {
	return e.allocate([]uint64{uint64(kind), sector})
}

func (e *frontend) getBytes(descriptor testDescriptor) []byte {
	return e.memory[descriptor.Address:][:descriptor.Length]
}

// buildIndirect returns a descriptor for an indirect table of the chained descriptors.
func (e *frontend) buildIndirect(descriptors ...testDescriptor) testDescriptor {
	for index := range descriptors[1:] {
		descriptors[index].Flags |= descriptorNext
		descriptors[index].Next = uint16(index + 1)
	}
	table := e.allocate(descriptors)
	table.Flags = descriptorIndirect
	return table
}

// submitChain chains descriptors in the queue's table, and makes them available.
func (e *frontend) submitChain(descriptors ...testDescriptor) (head uint16) {
	head = e.nextHead
	for index, descriptor := range descriptors {
		entry := e.memory[16*int(e.nextHead):]
		e.nextHead = (e.nextHead + 1) % testQueueSize
		if index < len(descriptors)-1 {
			descriptor.Flags |= descriptorNext
			descriptor.Next = e.nextHead
		}
		_, err := binary.Encode(entry, binary.LittleEndian, descriptor)
		require.NoError(e.t, err)
	}
	e.submitHead(head)
	return head
}

// submitHead makes head available, and kicks only if the device asks for it.
func (e *frontend) submitHead(head uint16) {
	binary.LittleEndian.PutUint16(e.memory[availableOffset+4+2*(e.nextAvailable%testQueueSize):], head)
	e.nextAvailable++
	atomic.SwapUint32(e.getWord(availableOffset), uint32(e.nextAvailable)<<16)
	if e.features&featureEventIndex == 0 || uint16(e.loadWord(availEventOffset)) == uint16(e.nextAvailable-1) {
		e.kick()
	}
}

func (e *frontend) kick() { _, _ = unix.Write(e.kickFD, eventIncrement) }

// submitRequest submits an indirect request, and returns its status byte.
func (e *frontend) submitRequest(kind uint32, sector uint64, data ...testDescriptor) *byte {
	status := e.allocateWritable(1)
	e.submitChain(e.buildIndirect(append(append([]testDescriptor{e.allocateHeader(kind, sector)}, data...), status)...))
	return &e.getBytes(status)[0]
}

func (e *frontend) hasCompletion() bool {
	return uint16(e.loadWord(usedOffset)>>16) != uint16(e.nextUsed)
}

// awaitCompletion sleeps on the call eventfd, so a lost interrupt fails the test.
func (e *frontend) awaitCompletion() usedElement {
	atomic.SwapUint32(e.getWord(usedEventOffset), uint32(uint16(e.nextUsed)))
	for !e.hasCompletion() {
		e.pollFDs[0] = unix.PollFd{Fd: int32(e.callFD), Events: unix.POLLIN}
		readyCount, err := unix.Poll(e.pollFDs[:], int(testTimeout.Milliseconds()))
		if readyCount == 0 && err == nil {
			e.t.Fatal("no interrupt arrived")
		}
		_, _ = unix.Read(e.callFD, e.counter[:])
	}
	offset := usedOffset + 4 + 8*(e.nextUsed%testQueueSize)
	e.nextUsed++
	return usedElement{Head: e.loadWord(offset), Length: e.loadWord(offset + 4)}
}

// executeRequest returns the status of a request, which must be the only one outstanding.
func (e *frontend) executeRequest(kind uint32, sector uint64, data ...testDescriptor) int {
	status := e.submitRequest(kind, sector, data...)
	e.awaitCompletion()
	return int(*status)
}
