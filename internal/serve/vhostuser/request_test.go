package vhostuser

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

type zeroSegment struct {
	Sector             uint64
	SectorCount, Flags uint32
}

// splitDescriptor divides a descriptor after length bytes.
func splitDescriptor(whole testDescriptor, length uint32) (first, second testDescriptor) {
	first, second = whole, whole
	first.Length = length
	second.Address += uint64(length)
	second.Length -= length
	return first, second
}

func TestArbitraryFraming(t *testing.T) {
	e := newFixture(t).attachFrontend()
	data := generateBytes(1, 1<<20+512)
	header, payload, status := e.allocateHeader(typeWrite, 3), e.allocate(data), e.allocateWritable(1)
	header.Length += payload.Length // The two are adjacent.
	first, rest := splitDescriptor(header, 5)
	second, third := splitDescriptor(rest, 200_001)
	e.submitChain(first, testDescriptor{}, e.buildIndirect(second, third, status))
	require.Equal(t, usedElement{Head: 0, Length: 1}, e.awaitCompletion())
	require.Equal(t, []byte{statusOK}, e.getBytes(status))
	require.Equal(t, data, e.disk.ReadBytes(3*512, int64(len(data))))

	output := e.allocateWritable(len(data) + 1) // The status shares a descriptor with the data.
	first, second = splitDescriptor(output, 77)
	head := e.submitChain(e.allocateHeader(typeRead, 3), first, second)
	require.Equal(t, usedElement{Head: uint32(head), Length: output.Length}, e.awaitCompletion())
	require.Equal(t, append(data, statusOK), e.getBytes(output))
}

func TestInvalidRequestsGetAStatus(t *testing.T) {
	e := newFixture(t).attachFrontend()
	const sectorCount = testDiskSize / 512
	for name, test := range map[string]struct {
		kind     uint32
		sector   uint64
		data     testDescriptor
		expected int
	}{
		"past the end":       {typeWrite, sectorCount - 1, e.allocate(make([]byte, 1024)), statusIOError},
		"offset overflows":   {typeRead, 1 << 55, e.allocateWritable(512), statusIOError},
		"largest sector":     {typeRead, math.MaxUint64, e.allocateWritable(512), statusIOError},
		"partial sector":     {typeWrite, 0, e.allocate(make([]byte, 100)), statusIOError},
		"writable write":     {typeWrite, 0, e.allocateWritable(512), statusIOError},
		"readable read":      {typeRead, 0, e.allocate(make([]byte, 512)), statusIOError},
		"empty write":        {typeWrite, 0, testDescriptor{}, statusOK},
		"unknown type":       {99, 0, testDescriptor{}, statusUnsupported},
		"discard with unmap": {typeDiscard, 0, e.allocate(zeroSegment{0, 8, zeroFlagUnmap}), statusUnsupported},
		"unknown zero flag":  {typeWriteZeroes, 0, e.allocate(zeroSegment{0, 8, 2}), statusUnsupported},
		"two segments":       {typeDiscard, 0, e.allocate([]zeroSegment{{0, 8, 0}, {8, 8, 0}}), statusUnsupported},
		"oversized discard":  {typeDiscard, 0, e.allocate(zeroSegment{0, maxZeroSectors + 1, 0}), statusIOError},
		"zero past the end":  {typeWriteZeroes, 0, e.allocate(zeroSegment{sectorCount, 1, 0}), statusIOError},
	} {
		require.Equal(t, test.expected, e.executeRequest(test.kind, test.sector, test.data), name)
	}
	require.Zero(t, e.disk.GetStatistics().Submitted)
}

func TestGetID(t *testing.T) {
	e := newFixture(t).attachFrontend()
	serial := e.allocateWritable(serialLength)
	require.Equal(t, statusOK, e.executeRequest(typeGetID, 0, serial))
	require.Equal(t, "serial-number-over-2", string(e.getBytes(serial)))
}

func TestOperationsAndWriteThrough(t *testing.T) {
	for _, isWriteThrough := range []bool{false, true} {
		e := newFixture(t).newFrontend()
		if isWriteThrough {
			e.features &^= featureFlush | featureEventIndex
		}
		e.connect()
		e.readCapacity()
		require.NoError(t, e.startDevice())
		awaitRequest := e.holdRequests()
		e.submitRequest(typeWrite, 1, e.allocate(make([]byte, 512)))
		e.submitRequest(typeDiscard, 0, e.allocate(zeroSegment{2, 3, 0}))
		e.submitRequest(typeWriteZeroes, 0, e.allocate(zeroSegment{4, 5, 0}))
		e.submitRequest(typeWriteZeroes, 0, e.allocate(zeroSegment{6, 7, zeroFlagUnmap}))
		e.submitRequest(typeFlush, 0)
		for _, expected := range []block.Request{
			{Op: block.OpWrite, Offset: 512, Length: 512, FUA: isWriteThrough},
			{Op: block.OpZero, Offset: 2 * 512, Length: 3 * 512, FUA: isWriteThrough},
			{Op: block.OpZero, Offset: 4 * 512, Length: 5 * 512, FUA: isWriteThrough, KeepAllocated: true},
			{Op: block.OpZero, Offset: 6 * 512, Length: 7 * 512, FUA: isWriteThrough},
			{Op: block.OpFlush},
		} {
			held := awaitRequest()
			held.complete(nil)
			held.Data, held.OnAdmit, held.OnDone = nil, nil, nil
			require.Equal(t, expected, held.Request)
			e.awaitCompletion()
		}
	}
}

func TestChunksArePipelinedAndOneFailureFailsTheRequest(t *testing.T) {
	e := newFixture(t).attachFrontend()
	awaitRequest := e.holdRequests()
	status := e.submitRequest(typeWrite, 0, e.allocate(make([]byte, 3*block.MaxChunkSize)))
	chunks := []heldRequest{awaitRequest(), awaitRequest(), awaitRequest()}
	chunks[1].complete(block.ErrNoSpace)
	chunks[2].complete(nil)
	e.waitUntil(func() bool { return e.disk.GetStatistics().Admitted == 1 }, "two chunks are released")
	require.False(t, e.hasCompletion())
	chunks[0].complete(nil)
	e.awaitCompletion()
	require.EqualValues(t, statusIOError, *status)
}

func TestPayloadIsFrozenAtAdmission(t *testing.T) {
	e := newFixture(t).attachFrontend()
	awaitRequest := e.holdRequests()
	data := generateBytes(1, block.Size)
	payload := e.allocate(data)
	e.submitRequest(typeWrite, 0, payload)
	held := awaitRequest()
	clear(e.getBytes(payload))
	held.complete(nil)
	e.awaitCompletion()
	require.Equal(t, data, e.disk.ReadBytes(0, block.Size))
}

// Windows maps one scratch page several times into a read buffer, and keeps changing it.
func TestReadIntoAliasedChangingPages(t *testing.T) {
	e := newFixture(t).attachFrontend()
	data := generateBytes(1, 64*block.Size)
	e.disk.WriteBytes(0, data)
	scratch, last := e.allocateWritable(block.Size), e.allocateWritable(block.Size)
	var isDone atomic.Bool
	var mutator sync.WaitGroup
	mutator.Go(func() {
		for value := byte(0); !isDone.Load(); value++ {
			copy(e.getBytes(scratch), bytes.Repeat([]byte{value}, block.Size))
		}
	})
	defer mutator.Wait()
	defer isDone.Store(true)
	for range 50 {
		clear(e.getBytes(last))
		require.Equal(t, statusOK, e.executeRequest(typeRead, 0, append(slices.Repeat([]testDescriptor{scratch}, 63), last)...))
		require.Equal(t, data[63*block.Size:], e.getBytes(last))
	}
	require.Equal(t, data, e.disk.ReadBytes(0, int64(len(data))))
}

func TestRingOrderAcrossIndexWraparound(t *testing.T) {
	e := newFixture(t).attachFrontend()
	e.disk.SetBufferLimit(3)
	var sectors []int64
	e.disk.SetHook(func(request *block.Request, complete func(error)) {
		sectors = append(sectors, request.Offset/512)
		complete(nil)
	})
	const requestCount, depth = 1<<16 + 1000, 100
	payload := e.allocate(make([]byte, 512))
	for index := range requestCount + depth {
		if index >= depth {
			e.awaitCompletion()
		}
		if index < requestCount {
			e.submitRequest(typeWrite, uint64(index%1000), payload)
		}
	}
	e.server.Close()
	require.Len(t, sectors, requestCount)
	for index, sector := range sectors {
		require.EqualValues(t, index%1000, sector)
	}
}

// nullDevice completes every request inside Submit, without allocating.
type nullDevice struct{ buffer [block.MaxChunkSize]byte }

func (*nullDevice) Size() int64                   { return testDiskSize }
func (*nullDevice) Submit(request *block.Request) { request.OnDone() }
func (*nullDevice) Release(*block.Request)        {}
func (d *nullDevice) Admit(request *block.Request) bool {
	request.Data = d.buffer[:request.Length]
	return true
}

// prepareNullWrites returns a function that executes a batch of 4 KiB writes.
func prepareNullWrites(t testing.TB, batchSize uint16) func() {
	f := newFixture(t)
	f.options.Device = &nullDevice{}
	f.restartServer()
	e := f.attachFrontend()
	for range batchSize {
		require.Equal(t, statusOK, e.executeRequest(typeWrite, 0, e.allocate(make([]byte, block.Size))))
	}
	return func() {
		for head := range batchSize {
			e.submitHead(head)
		}
		for range batchSize {
			e.awaitCompletion()
		}
	}
}

func TestDataPathDoesNotAllocate(t *testing.T) {
	executeBatch := prepareNullWrites(t, 16)
	DropGuestPages() // It ends the periodic residency check, whose allocations would count in proportion to the elapsed time.
	require.Zero(t, testing.AllocsPerRun(200, executeBatch))
}

func BenchmarkWriteDepth1(b *testing.B) {
	for executeBatch := prepareNullWrites(b, 1); b.Loop(); {
		executeBatch()
	}
}

func BenchmarkWriteBatchOf128(b *testing.B) {
	for executeBatch := prepareNullWrites(b, 128); b.Loop(); {
		executeBatch()
	}
}
