package vhostuser

import (
	"encoding/binary"
	"fmt"
	"math"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/serve/vhostuser/virtqueue"
)

// The virtio-blk request format.
const (
	requestHeaderSize = 16
	zeroSegmentSize   = 16
	zeroFlagUnmap     = 1

	typeRead        = 0
	typeWrite       = 1
	typeFlush       = 4
	typeGetID       = 8
	typeDiscard     = 11
	typeWriteZeroes = 13
	// typeBarrierFlag is a hint that legacy drivers may add to any type.
	typeBarrierFlag = 1 << 31

	statusOK          = 0
	statusIOError     = 1
	statusUnsupported = 2
)

// request is one virtio-blk request. It is executed as a sequence of chunks.
type request struct {
	chain virtqueue.Chain
	requestState
}

type requestState struct {
	op             block.Op
	keepAllocated  bool
	offset, length int64
	// needsDevice is false for a request that parse has already answered.
	needsDevice bool
	status      byte
	// replyLength counts the data bytes that a successful request stores in guest memory.
	replyLength int64

	submittedLength int64
	pendingChunks   int
	isConsumed      bool
	// isAbandoned keeps the request from completing. If it was consumed, it stays
	// in the in-flight region, so the next connection submits it again.
	isAbandoned bool
}

// parse decodes the chain. An invalid request gets an error status. An error is
// returned only if the chain has no room for the header or the status.
func (r *request) parse(deviceSize int64, serial *[serialLength]byte) error {
	r.requestState = requestState{}
	readable, writable := &r.chain.Readable, &r.chain.Writable
	inputLength, outputLength := readable.Len()-requestHeaderSize, writable.Len()-1
	if inputLength < 0 || outputLength < 0 {
		return fmt.Errorf("request with %d readable and %d writable bytes lacks its header or status", readable.Len(), writable.Len())
	}
	var header [requestHeaderSize]byte
	readable.CopyTo(header[:], 0)
	sector := binary.LittleEndian.Uint64(header[8:])
	switch kind := binary.LittleEndian.Uint32(header[:]) &^ typeBarrierFlag; {
	case kind == typeRead && inputLength == 0:
		r.replyLength = outputLength
		r.setRange(block.OpRead, sector, outputLength, deviceSize)
	case kind == typeWrite && outputLength == 0:
		r.setRange(block.OpWrite, sector, inputLength, deviceSize)
	case kind == typeRead || kind == typeWrite: // The data has the wrong direction.
		r.status = statusIOError
	case kind == typeFlush:
		r.op, r.needsDevice = block.OpFlush, true
	case kind == typeGetID:
		r.replyLength = min(outputLength, serialLength)
		writable.CopyFrom(serial[:r.replyLength], 0)
	case (kind == typeDiscard || kind == typeWriteZeroes) && inputLength == zeroSegmentSize:
		r.parseZeroSegment(kind == typeDiscard, deviceSize)
	default:
		r.status = statusUnsupported
	}
	return nil
}

func (r *request) parseZeroSegment(isDiscard bool, deviceSize int64) {
	var segment [zeroSegmentSize]byte
	r.chain.Readable.CopyTo(segment[:], requestHeaderSize)
	sectorCount, flags := binary.LittleEndian.Uint32(segment[8:]), binary.LittleEndian.Uint32(segment[12:])
	switch {
	case flags&^zeroFlagUnmap != 0 || isDiscard && flags != 0:
		r.status = statusUnsupported
	case sectorCount > maxZeroSectors:
		r.status = statusIOError
	default:
		r.keepAllocated = !isDiscard && flags == 0
		r.setRange(block.OpZero, binary.LittleEndian.Uint64(segment[:]), int64(sectorCount)*block.SectorSize, deviceSize)
	}
}

func (r *request) setRange(op block.Op, sector uint64, length, deviceSize int64) {
	if length%block.SectorSize != 0 || sector > uint64(deviceSize/block.SectorSize) || length > deviceSize-int64(sector)*block.SectorSize {
		r.status = statusIOError
		return
	}
	r.op, r.offset, r.length, r.needsDevice = op, int64(sector)*block.SectorSize, length, length > 0
}

// storeStatus writes the status byte, and returns the length for the used ring. That reaches to
// the status byte, as with QEMU's own device, also if the request has not filled the bytes before it.
func (r *request) storeStatus() uint32 {
	writable := &r.chain.Writable
	writable.SliceFrom(writable.Len() - 1)[0] = r.status
	return uint32(min(writable.Len(), math.MaxUint32))
}

// getStoredLength bounds the data bytes that the request has stored in guest memory. A failed read may have stored some.
func (r *request) getStoredLength() int64 {
	if r.status != statusOK {
		return min(r.replyLength, r.submittedLength)
	}
	return r.replyLength
}

// chunk is the part of a request that one block.Request covers.
type chunk struct {
	block.Request
	queue  *queue
	parent *request
}

// prepare makes the chunk the next unsubmitted part of parent.
func (c *chunk) prepare(parent *request, isWriteThrough bool) {
	c.parent = parent
	c.Op, c.KeepAllocated, c.Err = parent.op, parent.keepAllocated, nil
	if c.IsAnswered = !parent.needsDevice; c.IsAnswered {
		c.Op, c.KeepAllocated, c.FUA, c.Offset, c.Length = block.OpExtents, false, false, 0, block.SectorSize
		return
	}
	c.FUA = isWriteThrough && (c.Op == block.OpWrite || c.Op == block.OpZero)
	c.Offset = parent.offset + parent.submittedLength
	c.Length = block.ChunkLength(c.Op, c.Offset, parent.length-parent.submittedLength)
}

// freezePayload is the freeze copy: the only read of a write's payload from guest memory.
func (c *chunk) freezePayload() {
	payload, offset := &c.parent.chain.Readable, requestHeaderSize+c.Offset-c.parent.offset
	if faultpoint.IsActive("no-freeze-copy") && len(payload.SliceFrom(offset)) >= len(c.Data) {
		c.Data = payload.SliceFrom(offset)[:len(c.Data)]
		return
	}
	payload.CopyTo(c.Data, offset)
}

// storeReadData copies the result of a read to guest memory, which is never read back.
func (c *chunk) storeReadData() {
	c.parent.chain.Writable.CopyFrom(c.Data, c.Offset-c.parent.offset)
}

// All devices share the pools.
var (
	requestPool eventloop.ObjectPool[request]
	chunkPool   eventloop.ObjectPool[chunk]
)
