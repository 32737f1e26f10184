package forward

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/cpu"
	"twindisk/internal/base/eventloop"
)

// deviceStage is an operation's progress on its device.
type deviceStage uint8

const (
	awaitingAdmission deviceStage = iota
	admitted
	started
	// completed lasts from the device's OnDone until the front end's Release.
	completed
)

// operation is one request on its way to the primary's device. It belongs to one loop at a time.
type operation struct {
	// Request is what the device sees.
	block.Request
	// device has admitted Request, or is asked to. While it is nil, the payload or the result is in buffer.
	device block.Device
	stage  deviceStage
	// feeder is nil unless it has the operation.
	feeder *feeder

	// These are set on the client's node. sequence is the order of Submit within the Router.
	router   *Router
	sequence uint64
	// original is nil once another operation repeats the request.
	original *block.Request
	// localIndex is the index in Router.local, while device is set.
	localIndex int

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

// fitsInto is false for a client that knows a larger size, which a forced promotion has undone.
func (op *operation) fitsInto(device block.Device) bool {
	return op.Op == block.OpFlush || op.Offset+op.Length <= device.Size()
}

// admitTo reports whether device has admitted the operation at once.
func (op *operation) admitTo(device block.Device) bool {
	op.device, op.stage = device, awaitingAdmission
	if r := op.router; r != nil {
		op.localIndex, r.local = len(r.local), append(r.local, op)
	}
	if device.Admit(&op.Request) {
		op.stage = admitted
	}
	return op.stage == admitted
}

func (op *operation) handleAdmit() {
	op.stage = admitted
	if op.feeder != nil {
		op.feeder.handleAdmit()
		return
	}
	op.original.Data = op.Data
	op.original.OnAdmit()
}

func (op *operation) handleDone() {
	op.stage = completed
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
	if r := op.router; r != nil {
		last := r.local[len(r.local)-1]
		last.localIndex, r.local[op.localIndex], r.local = op.localIndex, last, r.local[:len(r.local)-1]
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

// newBatchingMailbox lets a busy node add further requests to a delivery.
func newBatchingMailbox(executor eventloop.Executor, onReceive func(operations []*operation)) *mailbox {
	const batchDelay = 20 * time.Microsecond
	return newMailbox(func(callback func()) { executor.PostDeferrable(batchDelay, callback) }, onReceive)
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
