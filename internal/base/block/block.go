// Package block defines the interface between the front ends and a volume.
package block

import (
	"errors"
	"fmt"
	"time"
)

const (
	// SectorSize is the logical block size that guests see.
	SectorSize = 512
	// Size is the physical block size: the unit of overlap, checksums and resync.
	Size = 4096
	// MaxChunkSize bounds the whole blocks that one read or write Request touches.
	MaxChunkSize = 128 << 10
	// MaxZeroSize bounds the length of one OpZero or OpExtents Request.
	MaxZeroSize = 1 << 30
)

// Op is the operation of a Request.
type Op uint8

// The operations of a Request.
const (
	OpRead Op = iota
	OpWrite
	// OpZero makes a range read as zeros. It serves both discard and write-zeroes.
	OpZero
	// OpFlush makes every write submitted before it durable. It has no range.
	OpFlush
	// OpExtents lists the parts of a range that may hold non-zero data.
	OpExtents
)

// IsWrite reports that the operation changes the volume's content.
func (op Op) IsWrite() bool { return op == OpWrite || op == OpZero }

// The errors of a Request.
var (
	ErrIO          = errors.New("input/output error")
	ErrNoSpace     = errors.New("no space left on the backing store")
	ErrUnavailable = errors.New("this node cannot serve the volume")
	// ErrNotPrimary means that the request may or may not have taken effect, and that the next primary can repeat it.
	// Request.Data is unchanged.
	ErrNotPrimary = fmt.Errorf("%w: it is not the primary", ErrUnavailable)
	// ErrFenced means that Request.Token is not that of the volume's attachment. The request had no effect.
	ErrFenced = errors.New("the client has lost the volume's attachment")
)

// Extent is a byte range.
type Extent struct{ Offset, Length int64 }

// Request is one operation on a Device. A front end owns it, and reuses it after Release.
type Request struct {
	Op Op
	// FUA makes an OpWrite or OpZero durable before it completes.
	FUA bool
	// IsBarrier marks an OpFlush that no guest sees, so a sole node need not tell the witness of it.
	IsBarrier bool
	// KeepAllocated forbids an OpZero to deallocate its range.
	KeepAllocated bool
	// IsAnswered marks an OpExtents that stands for a request which the front end answers by itself.
	// It is admitted, so that the volume's limits apply, and then released.
	IsAnswered bool
	// BypassesPool makes the volume admit the request at once, without a buffer. An OpRead then
	// covers whole blocks, and its owner sets Data to a buffer that is aligned for direct I/O.
	BypassesPool bool
	// IsBackground marks an OpRead for which no guest waits. The volume reads and checks it outside its loop.
	IsBackground bool
	// Offset and Length are in bytes, with any alignment. The front end keeps the
	// range non-empty, inside the device, and within ChunkLength.
	Offset, Length int64
	// Token identifies the client's attachment. It is zero for a client that only reads.
	Token Token

	// Data is a private buffer of Length bytes for OpRead and OpWrite, valid from
	// admission until Release. Copying a payload into it is the freeze copy.
	Data []byte
	// Extents is the sorted, disjoint result of OpExtents.
	Extents []Extent
	// Err is the result: nil, or one of this package's errors.
	Err error

	// OnAdmit is called when a request for which Admit returned false is admitted.
	OnAdmit func()
	// OnDone is called once for each Submit, possibly before Submit returns.
	OnDone func()

	// DeviceState belongs to the Device.
	DeviceState any
	// StartTime belongs to the wrapper that measures latency.
	StartTime time.Duration
	// WindowTime belongs to the wrapper that applies congestion windows.
	WindowTime time.Duration
}

// Device is a volume as front ends see it. Every method and callback runs on the
// volume's event loop. A request goes through Admit, Submit, OnDone and Release.
type Device interface {
	// Size returns the capacity in bytes, a multiple of the block size. It only grows.
	Size() int64
	// Admit reserves the request's buffer. If it returns false, the caller takes
	// no more requests from the same queue or socket until OnAdmit.
	Admit(request *Request) bool
	// Submit starts an admitted request. It cannot be cancelled.
	Submit(request *Request)
	// Release frees a request that is complete, or was never submitted. For one
	// that still waits for admission, it cancels OnAdmit.
	Release(request *Request)
}

// ChunkLength returns the length of the first Request of an operation that has
// remaining bytes at offset.
func ChunkLength(op Op, offset, remaining int64) int64 {
	if op == OpRead || op == OpWrite {
		return min(remaining, MaxChunkSize-offset%Size)
	}
	return min(remaining, MaxZeroSize-offset%Size)
}
