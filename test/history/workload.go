package history

import (
	"math/rand/v2"

	"twindisk/internal/tools/guest/client"
)

// ExtentSize is the size of one contiguous part of a working set, and of the largest request.
const ExtentSize = 256 << 10

const (
	hotLength = 16 * BlockSize
	// ColdLength is the size of the range at ColdOffset, which guests write once and then only read.
	ColdLength = 16 * BlockSize
	// ColdOffset follows the first extent.
	ColdOffset = ExtentSize
	// UnusedOffset starts ExtentSize/2 bytes that guests never access.
	UnusedOffset = ColdOffset + ExtentSize/2
)

// Layout spreads a working set of equal extents evenly over a volume. The start of the
// first extent is hot.
type Layout struct {
	VolumeSize  int64
	ExtentCount int64
}

// IsValid reports that the extents fill at most half of the volume.
func (l Layout) IsValid() bool {
	return l.ExtentCount > 0 && l.ExtentCount*2*ExtentSize <= l.VolumeSize
}

// GetExtentOffset returns the offset of the extent with the given index.
func (l Layout) GetExtentOffset(index int64) int64 {
	return index * (l.VolumeSize / l.ExtentCount / BlockSize * BlockSize)
}

// workload draws the requests of one session.
type workload struct {
	Layout
	random *rand.Rand
	info   client.Info
	// largePercent is GuestOptions.LargePercent.
	largePercent int
}

// requestsPerWrite converts a rate of writes to a rate of requests from drawRequest.
const requestsPerWrite = 100.0 / 78

func (w *workload) drawRequest(recentOffset int64) Request {
	var request Request
	switch percentile := w.random.IntN(100); {
	case percentile < 20:
		return w.drawRead(recentOffset)
	case percentile < 22:
		return Request{Op: client.OpFlush}
	case percentile < 23 && w.info.MaxDiscardLength >= ExtentSize:
		request.Op = client.OpDiscard
	case percentile < 24 && w.info.MaxWriteZeroesLength >= ExtentSize:
		request.Op = client.OpWriteZeroes
	default:
		request.Op, request.Mutated = client.OpWrite, w.random.IntN(8) == 0
	}
	request.FUA = w.info.FUA && w.random.IntN(50) == 0
	request.Offset, request.Length = w.drawRange()
	return request
}

// drawRead prefers the block at recentOffset, where a stale copy would differ.
func (w *workload) drawRead(recentOffset int64) Request {
	request := Request{Op: client.OpRead, Offset: recentOffset, Length: BlockSize}
	switch percentile := w.random.IntN(100); {
	case percentile < 5:
		request.Offset = ColdOffset + w.random.Int64N(ColdLength/BlockSize)*BlockSize
	case percentile < 70:
		request.Offset, request.Length = w.drawRange()
	}
	return request
}

// drawBurstRequest returns a one-block write, or now and then a flush.
func (w *workload) drawBurstRequest() Request {
	if w.random.IntN(500) == 0 {
		return Request{Op: client.OpFlush}
	}
	offset := w.GetExtentOffset(w.random.Int64N(w.ExtentCount)) + w.random.Int64N(ExtentSize/BlockSize)*BlockSize
	return Request{Op: client.OpWrite, Offset: offset, Length: BlockSize, Mutated: w.random.IntN(64) == 0}
}

func (w *workload) drawRange() (offset, length int64) {
	start, span, alignment := w.GetExtentOffset(w.random.Int64N(w.ExtentCount)), int64(ExtentSize), int64(BlockSize)
	if w.random.IntN(5) == 0 {
		start, span = 0, hotLength
	}
	switch permille := w.random.IntN(1000); {
	case permille < 3 || w.random.IntN(100) < w.largePercent:
		length, alignment = (1+w.random.Int64N(span/SectorSize))*SectorSize, SectorSize
	case permille < 50:
		length = (2 + w.random.Int64N(7)) * BlockSize
	case permille < 300:
		length, alignment = (1+w.random.Int64N(15))*SectorSize, SectorSize
	default:
		length = BlockSize
	}
	return start + w.random.Int64N((span-length)/alignment+1)*alignment, length
}
