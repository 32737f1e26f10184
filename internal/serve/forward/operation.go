package forward

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/cpu"
)

// operation is one request on its way to the primary's device. It belongs to one loop at a time.
type operation struct {
	// Request is what the device sees.
	block.Request
	// device has admitted Request, or is asked to. While it is nil, the payload or the result is in buffer.
	device block.Device
	// feeder is nil unless it has the operation.
	feeder *feeder

	// These are set on the client's node. sequence is the order of Submit within the Router.
	router   *Router
	original *block.Request
	sequence uint64

	// These are set on the primary, for a forwarded request.
	connection *connection
	frameID    uint64

	buffer []byte
	claim  bufferpool.Claim
}

// bindCallbacks allocates only for an operation that has never been used.
func (op *operation) bindCallbacks() {
	if op.OnDone == nil {
		op.OnAdmit, op.OnDone, op.claim.OnGrant = op.handleAdmit, op.handleDone, op.handleGrant
	}
}

func (op *operation) handleAdmit() {
	if op.feeder != nil {
		op.feeder.handleAdmit()
		return
	}
	op.original.Data = op.Data
	op.original.OnAdmit()
}

func (op *operation) handleDone() {
	if op.feeder != nil {
		op.feeder.handleDone(op)
		return
	}
	op.router.gate.RecordCompletion()
	op.router.handleResult(op)
}

func (op *operation) handleGrant() {
	op.attachBuffer()
	op.original.OnAdmit()
}

func (op *operation) attachBuffer() {
	op.buffer = op.claim.Buffer[:op.claim.Size]
	op.original.Data = op.buffer
}

// getDataLength returns the length of the payload or of the result of a read.
func (op *operation) getDataLength() int {
	if op.Op == block.OpRead || op.Op == block.OpWrite {
		return int(op.Length)
	}
	return 0
}

// releaseDevice keeps the extents, which belong to the device until then.
func (op *operation) releaseDevice() {
	var extents []block.Extent
	if op.Op == block.OpExtents {
		extents = slices.Clone(op.Extents)
	}
	op.device.Release(&op.Request)
	op.device, op.Data, op.Extents = nil, nil, extents
}

// mailbox passes operations from any loop to one, in order and in batches.
type mailbox struct {
	post      func(callback func())
	onReceive func(operations []*operation)
	onPosted  func()
	spare     []*operation

	mutex   cpu.SpinMutex
	pending []*operation
}

func newMailbox(post func(callback func()), onReceive func(operations []*operation)) *mailbox {
	m := &mailbox{post: post, onReceive: onReceive}
	m.onPosted = m.deliverPending
	return m
}

func (m *mailbox) send(op *operation) {
	m.mutex.Lock()
	m.pending = append(m.pending, op)
	isFirst := len(m.pending) == 1
	m.mutex.Unlock()
	if isFirst {
		m.post(m.onPosted)
	}
}

func (m *mailbox) deliverPending() {
	m.mutex.Lock()
	operations := m.pending
	m.pending = m.spare[:0]
	m.mutex.Unlock()
	m.onReceive(operations)
	m.spare = operations
}
