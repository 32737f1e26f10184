package vhostuser

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/serve/vhostuser/virtqueue"
)

// splitIntoSectors returns one descriptor for each sector of whole.
func splitIntoSectors(whole testDescriptor) (sectors []testDescriptor) {
	for whole.Length > 0 {
		var sector testDescriptor
		sector, whole = splitDescriptor(whole, block.SectorSize)
		sectors = append(sectors, sector)
	}
	return sectors
}

// submitScattered submits one indirect table with a segment for each sector of data, and returns the status.
func (e *frontend) submitScattered(kind uint32, data testDescriptor) []byte {
	header, status := []testDescriptor{e.allocateHeader(kind, 0)}, []testDescriptor{e.allocateWritable(1)}
	e.submitChain(e.buildIndirect(slices.Concat(header, splitIntoSectors(data), status)...))
	return e.getBytes(status[0])
}

func TestRequestsBeyondTheAdvertisedSegmentCountComplete(t *testing.T) {
	e := newFixture(t).attachFrontend()
	for _, segmentCount := range []int{maxDataSegments + 1, 512, virtqueue.MaxChainLength - 2} {
		data := generateBytes(byte(segmentCount), segmentCount*block.SectorSize)
		status := e.submitScattered(typeWrite, e.allocate(data))
		e.awaitCompletion()
		require.Equal(t, []byte{statusOK}, status)

		output := e.allocateWritable(len(data))
		status = e.submitScattered(typeRead, output)
		e.awaitCompletion()
		require.Equal(t, []byte{statusOK}, status)
		require.Equal(t, data, e.getBytes(output))
	}
}

func TestChainBeyondTheLimitFailsTheDevice(t *testing.T) {
	e := newFixture(t).attachFrontend()
	e.submitScattered(typeRead, e.allocateWritable((virtqueue.MaxChainLength-1)*block.SectorSize))
	e.requireFailure("more than 1024 descriptors")
}
