package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

const limitTestSize = 48 << 20

func startSnapshot(t *testing.T, spaceBytes int64) (*fixture, *Snapshot, *fakeFile) {
	f := newFixture(newSimulation(t, 1), limitTestSize)
	s, file := f.newSnapshot(spaceBytes)
	startGroup([]*Snapshot{s})
	f.runUntil("the snapshot is active", func() bool { return s.phase == phaseActive })
	return f, s, file
}

// runRequest returns the virtual time that request took, and the data that it read.
func (f *fixture) runRequest(device block.Device, request *block.Request) (duration time.Duration, content image) {
	startTime, isDone := f.now, false
	startRequest(device, request, nil, func() { isDone, content = true, decodeImage(request.Data) })
	f.runUntil("the request is complete", func() bool { return isDone })
	return f.now - startTime, content
}

// overwriteVolume writes zeros in order, and returns the sum of the delays above those of the volume itself.
func (f *fixture) overwriteVolume(s *Snapshot) (totalDelay time.Duration) {
	for offset := int64(0); offset < limitTestSize; offset += block.MaxChunkSize {
		request := &block.Request{Op: block.OpWrite, Offset: offset, Length: block.MaxChunkSize}
		duration, _ := f.runRequest(f.device, request)
		require.NoError(f.t, request.Err)
		require.LessOrEqual(f.t, len(s.scratch.segments)+len(s.scratch.freeSegments), maxBufferedBlockCount/segmentBlockCount+1)
		totalDelay += max(0, duration-10*time.Millisecond)
	}
	require.True(f.t, f.content.isZero())
	return totalDelay
}

func (f *fixture) requireFailure(s *Snapshot, message string) {
	require.ErrorContains(f.t, s.getFailure(), message)
	request := &block.Request{Op: block.OpRead, Length: block.Size}
	f.runRequest(&s.reader, request)
	require.ErrorIs(f.t, request.Err, block.ErrIO)
	f.runUntil("the gate is removed", func() bool { return f.device.gate == nil })
}

func (f *fixture) requireContent(s *Snapshot, expected image) {
	for offset := int64(0); offset < limitTestSize; offset += block.MaxChunkSize {
		request := &block.Request{Op: block.OpRead, Offset: offset, Length: block.MaxChunkSize}
		_, actual := f.runRequest(&s.reader, request)
		require.NoError(f.t, request.Err)
		require.True(f.t, slices.Equal(expected.selectSectors(request), actual), "offset %d", offset)
	}
}

func TestHungScratchDiskDelaysTheGuestOnce(t *testing.T) {
	f, s, file := startSnapshot(t, limitTestSize)
	file.isHung = true
	require.LessOrEqual(t, f.overwriteVolume(s), defaultMaxScratchDelay+maxCheckInterval)
	f.requireFailure(s, "--max-delay")
}

func TestHungScratchDiskFailsReads(t *testing.T) {
	f, s, file := startSnapshot(t, limitTestSize)
	f.overwriteVolume(s)
	file.isHung = true
	f.runRequest(&s.reader, &block.Request{Op: block.OpRead, Length: block.Size})
	f.requireFailure(s, "completed no operation for 30s")
}

func TestSlowScratchDiskDoesNotThrottleTheGuest(t *testing.T) {
	f, s, file := startSnapshot(t, limitTestSize)
	file.delay = 400 * time.Millisecond // 1.25 MiB/s.
	require.LessOrEqual(t, f.overwriteVolume(s), defaultMaxScratchDelay+file.delay)
	f.requireFailure(s, "to write 8 MiB")
}

func TestScratchDiskThatIsSlowerThanTheGuestSuffices(t *testing.T) {
	f, s, file := startSnapshot(t, limitTestSize)
	expected := slices.Clone(f.content)
	file.delay = 50 * time.Millisecond // 10 MiB/s.
	require.Positive(t, f.overwriteVolume(s))
	f.requireContent(s, expected)
}

func TestExhaustedSpaceFailsOnlyTheSnapshot(t *testing.T) {
	f, s, file := startSnapshot(t, 4<<20)
	require.Zero(t, f.overwriteVolume(s))
	f.requireFailure(s, "more than its 4.0 MiB of scratch space")
	require.LessOrEqual(t, len(file.content), 4<<20)
	require.True(t, file.isClosed)
}

func TestSnapshotReturnsItsSpaceToAFullFileSystem(t *testing.T) {
	f, s, file := startSnapshot(t, limitTestSize)
	f.freeBytes = s.minFreeBytes - 1
	f.runUntil("the scratch file is closed", func() bool { return file.isClosed })
	f.requireFailure(s, "less than 1.0 MiB free")
}

func TestDiscardCopiesOnlyData(t *testing.T) {
	f := newFixture(newSimulation(t, 1), limitTestSize)
	data := &block.Request{Offset: 5 << 20, Length: 20 << 20}
	clear(f.content[:data.Offset/block.SectorSize])
	clear(f.content[(data.Offset+data.Length)/block.SectorSize:])
	expected := slices.Clone(f.content)
	s, _ := f.newSnapshot(data.Length)
	startGroup([]*Snapshot{s})
	f.runUntil("the snapshot is active", func() bool { return s.phase == phaseActive })

	f.runRequest(f.device, &block.Request{Op: block.OpZero, Offset: 512, Length: limitTestSize - 1024})
	require.True(t, f.content.isZero())
	require.Equal(t, []int64{data.Length, data.Length}, []int64{f.readBytes, s.scratch.usedBytes.Load()})
	f.content[0] = 7
	listing := &block.Request{Op: block.OpExtents, Length: limitTestSize}
	f.runRequest(&s.reader, listing)
	require.Equal(t, []block.Extent{{Offset: data.Offset, Length: data.Length}}, listing.Extents)
	f.requireContent(s, expected)
}

func TestFragmentedListingEndsWithData(t *testing.T) {
	f, s, _ := startSnapshot(t, limitTestSize)
	for offset := int64(0); offset < limitTestSize; offset += 2 * block.Size {
		clear(f.content.selectSectors(&block.Request{Offset: offset, Length: block.Size}))
	}
	listing := &block.Request{Op: block.OpExtents, Length: limitTestSize}
	f.runRequest(&s.reader, listing)
	require.Len(t, listing.Extents, maxExtentCount)
	require.True(t, areHolesZero(f.content, listing))
}

// idleDevice completes nothing, so that a measurement covers only the wrapper.
type idleDevice struct{ block.Device }

func (idleDevice) Admit(*block.Request) bool { return true }
func (idleDevice) Submit(*block.Request)     {}
func (idleDevice) Release(*block.Request)    {}

func TestVolumeWithoutSnapshotNeedsNoAllocationOrClock(t *testing.T) {
	device, request := &Device{volume: idleDevice{}}, &block.Request{Op: block.OpWrite, Length: block.Size}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		device.Admit(request)
		device.Submit(request)
		device.Release(request)
	}))
}
