package forward

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/serve/token"
)

// resendDelay follows block.ErrNotPrimary, unless a role change comes sooner.
const resendDelay = 10 * time.Millisecond

// Router is one volume's block.Device for the clients of this node, in either role. It passes each request to the
// primary's Gate, and completes it only with that primary's result. It does not support Request.BypassesPool.
//
// On the primary, a request's buffer is the device's own, so nothing is copied. On the other node it comes from the
// Router's pool. After a role change or block.ErrNotPrimary, the Router drains: it waits for all started requests,
// and then sends the unanswered ones again, in their original order and ahead of any new one. A former primary does
// not wait for its own device, whose disk may hang.
type Router struct {
	executor eventloop.Executor
	gate     *token.Gate
	volumeID uint64
	size     atomic.Int64
	// isAborted means that no request is started any more.
	isAborted atomic.Bool
	// isLocal means that this node is the primary.
	isLocal bool
	// isDelayed keeps a drain from ending before resendDelay has elapsed.
	isDraining, isDelayed bool
	// startedCount counts the operations that the gate, the feeder or the client has.
	startedCount int
	lastSequence uint64
	// unsent holds the submitted operations that are not started. None of them holds a buffer of the device.
	unsent fifo.Queue[*operation]
	// waiting holds the requests that await admission behind a backlog. Their DeviceState is the Router.
	waiting []*block.Request
	// local holds the operations that have a device, in no order.
	local []*operation

	operations eventloop.Recycler[operation]
	feeder     feeder
	accounts   accounts
	client     *client
	// inbox leads back from client.
	inbox *mailbox
}

func (e *Endpoint) newRouter(volumeID uint64, executor eventloop.Executor, gate *token.Gate) *Router {
	r := &Router{executor: executor, gate: gate, volumeID: volumeID, isLocal: e.isPrimary}
	r.client = e.getLane(volumeID).client
	r.operations.Initialize(executor, &e.operations)
	r.accounts = e.options.RouterPools.newAccounts((*bufferpool.Pool).NewAccount, executor)
	r.feeder = feeder{executor: executor, gate: gate, onResult: r.handleResult}
	r.feeder.isCancelled = func(*operation) bool { return r.isDraining }
	r.inbox = newMailbox(executor.Post, func(operations []*operation) {
		for _, op := range operations {
			r.handleResult(op)
		}
	})
	return r
}

// Size implements block.Device. Any goroutine may call it.
func (r *Router) Size() int64 { return r.size.Load() }

// SetSize follows a resize, once the primary exports the new size. Any goroutine may call it.
func (r *Router) SetSize(size int64) { r.size.Store(size) }

// Abort fails each request that would be forwarded or repeated with block.ErrUnavailable. It lets the front ends
// close while there is no primary. Any goroutine may call it.
func (r *Router) Abort() {
	r.isAborted.Store(true)
	r.client.executor.Post(r.client.returnAborted)
}

// Admit implements block.Device.
func (r *Router) Admit(request *block.Request) bool {
	if r.hasBacklog() || len(r.waiting) > 0 {
		r.waiting, request.DeviceState = append(r.waiting, request), r
		return false
	}
	return r.admitRequest(request)
}

func (r *Router) hasBacklog() bool {
	return r.isDraining || r.unsent.Len() > 0 || r.feeder.queue.Len() > 0
}

func (r *Router) newOperation(request *block.Request) *operation {
	op := r.operations.Get()
	op.bindCallbacks()
	op.router, op.original, request.DeviceState = r, request, op
	op.Op, op.Offset, op.Length, op.IsAnswered = request.Op, request.Offset, request.Length, request.IsAnswered
	op.FUA, op.IsBarrier, op.KeepAllocated = request.FUA, request.IsBarrier, request.KeepAllocated
	return op
}

func (r *Router) admitRequest(request *block.Request) bool {
	op := r.newOperation(request)
	if device := r.gate.GetDevice(); device != nil && r.isLocal && op.fitsInto(device) {
		isAdmitted := op.admitTo(device)
		request.Data = op.Data
		return isAdmitted
	}
	if request.Op == block.OpFlush {
		r.accounts.write.ResetWindow()
	}
	op.claim.Size = op.getDataLength()
	r.executor.AnnounceWork(op.claim.Size)
	if !r.accounts.get(op.Op).Acquire(&op.claim) {
		return false
	}
	op.attachBuffer()
	return true
}

// Submit implements block.Device.
func (r *Router) Submit(request *block.Request) {
	op := request.DeviceState.(*operation)
	r.lastSequence++
	op.sequence, op.Token, op.Err = r.lastSequence, request.Token, nil
	if op.device != nil && op.device == r.gate.GetDevice() && r.isLocal && !r.hasBacklog() {
		if faultpoint.IsActive("no-freeze-copy") { // The front end has replaced the buffer.
			op.Data = request.Data
		}
		r.startedCount++
		op.stage = started
		r.gate.Submit(&op.Request)
		return
	}
	r.queueOperation(op)
	r.advance()
}

// Release implements block.Device.
func (r *Router) Release(request *block.Request) {
	if op, isOperation := request.DeviceState.(*operation); isOperation {
		r.freeOperation(op)
	} else {
		r.waiting = slices.DeleteFunc(r.waiting, func(other *block.Request) bool { return other == request })
	}
	request.DeviceState, request.Data = nil, nil
}

func (r *Router) freeOperation(op *operation) {
	if op.device != nil {
		op.releaseDevice()
	} else {
		r.accounts.get(op.Op).Release(&op.claim)
		op.buffer = nil
	}
	r.operations.Put(op)
}

// queueOperation moves the data out of the device's buffer, because a former primary needs its whole pool to receive
// the write back as a replica. It uses the heap, since waiting for the Router's pool meanwhile could deadlock.
// Only the requests that were admitted before the backlog began take that path.
func (r *Router) queueOperation(op *operation) {
	if op.device != nil {
		op.buffer = slices.Clone(op.original.Data)
		op.original.Data = op.buffer
		op.releaseDevice()
	}
	r.unsent.Push(op)
}

func (r *Router) handleResult(op *operation) {
	if op.original == nil {
		r.freeOperation(op)
		return
	}
	r.startedCount--
	// A flush also covers the earlier writes that have come back unanswered.
	isEarlyFlush := op.Op == block.OpFlush && r.unsent.Len() > 0 && r.hasUnsentBefore(op)
	if op.Err != nil && errors.Is(op.Err, block.ErrNotPrimary) || isEarlyFlush {
		r.queueOperation(op)
		r.beginDrain()
	} else {
		op.original.Err = op.Err
		if op.Op == block.OpExtents {
			op.original.Extents = append(op.original.Extents[:0], op.Extents...)
		}
		op.original.OnDone()
	}
	if r.isDraining || len(r.waiting) > 0 {
		r.advance()
	}
}

func (r *Router) hasUnsentBefore(flush *operation) bool {
	return slices.ContainsFunc(r.unsent.Items(), func(op *operation) bool { return op.sequence < flush.sequence })
}

func (r *Router) beginDrain() {
	if !r.isDraining {
		r.isDraining, r.isDelayed = true, true
		r.executor.After(resendDelay, r.advanceAfterDelay)
	}
}

func (r *Router) advanceAfterDelay() {
	r.isDelayed = false
	r.advance()
}

func (r *Router) setLocal(isLocal bool) {
	r.isLocal, r.isDraining, r.isDelayed = isLocal, true, false
	if !isLocal && !faultpoint.IsActive("wait-for-disk-after-demotion") {
		r.leaveDevice()
	}
	r.advance()
}

// leaveDevice takes the requests back from the device of a former primary. A started one can no longer reach the
// peer, and this node's replica is compared before it counts again. So the new primary may execute it at once.
func (r *Router) leaveDevice() {
	var unadmitted []*block.Request
	for _, op := range slices.Clone(r.local) {
		switch request := op.original; {
		case request == nil:
		case op.stage == started:
			repeated := r.newOperation(request)
			repeated.sequence, repeated.Token, repeated.buffer = op.sequence, op.Token, slices.Clone(request.Data)
			request.Data, op.original = repeated.buffer, nil
			r.startedCount--
			r.unsent.Push(repeated)
		case op.stage == awaitingAdmission && op.feeder == nil:
			unadmitted = append(unadmitted, request)
		}
	}
	// Each cancellation may admit one of the others.
	for _, request := range unadmitted {
		if op := request.DeviceState.(*operation); op.stage == awaitingAdmission {
			r.freeOperation(op)
			r.waiting, request.DeviceState = slices.Insert(r.waiting, 0, request), r
		}
	}
	r.feeder.awaitsAdmission = false
	r.feeder.startQueued()
}

// advance ends a drain, starts the unsent operations, and then admits the waiting requests.
func (r *Router) advance() {
	if r.isDraining && r.startedCount == 0 && !r.isDelayed {
		r.isDraining = false
		slices.SortFunc(r.unsent.Items(), func(x, y *operation) int { return cmp.Compare(x.sequence, y.sequence) })
	}
	for !r.isDraining && r.unsent.Len() > 0 {
		r.startedCount++
		switch op := r.unsent.Pop(); {
		case r.isAborted.Load():
			op.Err = block.ErrUnavailable
			r.inbox.send(op)
		case r.isLocal:
			r.feeder.push(op)
		default:
			r.client.inbox.send(op)
		}
	}
	for !r.hasBacklog() && len(r.waiting) > 0 {
		request := r.waiting[0]
		r.waiting = slices.Delete(r.waiting, 0, 1)
		if r.admitRequest(request) {
			request.OnAdmit()
		}
	}
}
