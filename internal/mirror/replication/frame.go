package replication

import (
	"sync"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/checksum"
)

// frame is a request that the secondary has received. The link fills it, and its volume releases it.
type frame struct {
	header wire.Header
	// buffer is from the pool. It holds the payload of a Write, or is for the blocks that a request reads.
	buffer  []byte
	channel *channel

	// These belong to the volume's executor. request is nil until the secondary has started the frame.
	payload payloadState
	request *peerRequest
	// isDiscarded means that only a lane still uses the frame.
	isDiscarded bool

	sums [wire.MaxBlockCount]checksum.Sum
	// body is the payload of an Advance or a Bitmap.
	body []byte
}

// payloadState is the progress of a frame's payload.
type payloadState uint8

const (
	payloadComplete payloadState = iota
	// payloadOnLane means that a lane may write to the buffer.
	payloadOnLane
	payloadLost
)

// framePool holds values of type *frame, which refer to nothing.
var framePool sync.Pool

func newFrame() *frame {
	if reused, isReused := framePool.Get().(*frame); isReused {
		return reused
	}
	return &frame{}
}

func (s *Shared) freeFrame(f *frame) {
	if f.buffer != nil {
		s.Pool.Put(f.buffer)
	}
	f.buffer, f.body, f.channel, f.request, f.isDiscarded = nil, nil, nil, nil, false
	framePool.Put(f)
}

func (f *frame) getPayload() []byte { return f.buffer[:f.header.PayloadLength] }

func (f *frame) getSums() []checksum.Sum { return f.sums[:f.header.GetSumsLength()/4] }

// checkPayload compares the blocks of a Write, from index first up to end, with their checksums.
func (f *frame) checkPayload(first, end int) error {
	for index := first; index < end; index++ {
		sum := checksum.Compute(f.buffer[index*block.Size:][:block.Size])
		if sum != f.sums[index] && !faultpoint.IsActive("skip-payload-check") {
			return newDigestError(&f.header)
		}
	}
	return nil
}
