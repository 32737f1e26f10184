package replication

import (
	"cmp"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/lag"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/datamap"
)

// Size implements block.Device. Any goroutine may call it.
func (v *Volume) Size() int64 { return v.guestSize.Load() }

// Admit implements block.Device.
func (v *Volume) Admit(request *block.Request) bool {
	op := v.prepareOperation(request)
	if !request.IsBackground {
		v.AnnounceWork(op.claim.Size)
	}
	if request.BypassesPool {
		op.data = request.Data
		return true
	}
	if !op.account.Acquire(&op.claim) {
		return false
	}
	attachBuffer(op)
	return true
}

func isRead(request *block.Request) bool {
	return request.Op == block.OpRead || request.Op == block.OpExtents
}

// prepareOperation creates the operation for request, and sizes its buffer.
func (v *Volume) prepareOperation(request *block.Request) *operation {
	op := v.newOperation()
	op.request, request.DeviceState = request, op
	if isRead(request) {
		op.account = v.readAccount
	}
	op.claim.Size = 0
	if request.Op == block.OpFlush {
		op.header.Type = wire.Flush
		v.account.ResetWindow()
		return op
	}
	op.header.Blocks = block.FindBlocks(request.Offset, request.Length)
	switch request.Op {
	case block.OpRead:
		op.claim.Size = int(op.header.Blocks.Count) * block.Size
	case block.OpWrite:
		op.header.Type = wire.Write
		op.claim.Size = int(op.header.Blocks.Count) * block.Size
		if isPartial(request) {
			op.edges = findEdges(request)
			op.claim.Size += block.Size // For the old content of the first and the last block, in turn.
		}
	case block.OpZero:
		op.header.Type = wire.Zero
		if isPartial(request) {
			op.claim.Size = 2 * block.Size // For the partial write of each edge, in turn.
		}
		if request.KeepAllocated {
			op.header.Flags |= wire.KeepAllocated
		}
	}
	// A write must not resolve a report unless it outlasts a restore too.
	op.rewrittenBlocks = v.findRewrittenBlocks(request)
	op.isFUA = request.FUA || op.rewrittenBlocks.Count > 0
	return op
}

func attachBuffer(op *operation) {
	if op.claim.Size > 0 && op.request.Op != block.OpZero {
		op.data = op.claim.Buffer[:op.header.Blocks.Count*block.Size]
		op.request.Data = op.data[op.request.Offset%block.Size:][:op.request.Length]
	}
}

// Submit implements block.Device.
func (v *Volume) Submit(request *block.Request) {
	op := request.DeviceState.(*operation)
	// A read may pass a held write, even of its own blocks, since that is not acknowledged yet.
	held := &v.heldWrites
	if isRead(request) && !faultpoint.IsActive("read-queues-behind-held-write") {
		held = &v.heldReads
	}
	if held.Len() > 0 || v.mustHold(op) {
		held.Push(op)
		return
	}
	v.startOperation(op)
}

// Release implements block.Device.
func (v *Volume) Release(request *block.Request) {
	v.freeOperation(request.DeviceState.(*operation))
	request.DeviceState, request.Data = nil, nil
}

func (v *Volume) mustHold(op *operation) bool { return !v.policy.Refusing && !v.canStart(op) }

func (v *Volume) canStart(op *operation) bool {
	return !v.policy.Paused && (v.isWritable() || isRead(op.request) && v.isServing())
}

// beginGuestOperation counts an operation that complete will end.
func (v *Volume) beginGuestOperation(op *operation) {
	v.activeCount++
	op.startedAt = v.Now()
}

func (v *Volume) startOperation(op *operation) {
	v.beginGuestOperation(op)
	op.abortCount = v.abortCount
	switch {
	case !v.canStart(op):
		v.complete(op, v.getRefusal())
	case op.request.Op == block.OpRead:
		v.locks.Lock(&op.lock, op.header.Blocks)
	case op.request.Op == block.OpExtents:
		v.Go(func(t *task.Task) { v.listExtents(t, op) })
	case v.link == nil && !op.isFlush() && v.IsUnlinked.Load():
		v.complete(op, block.ErrIO) // No other copy would have the write.
	default:
		// The order in which operations reach the primary defines the epochs. A flush
		// therefore waits until earlier writes, which may wait for a lock, are there.
		op.inSendOrder = true
		v.sendOrder.Enter(op, op.isFlush())
	}
}

// enterSendOrder is called once the earlier flushes, or for a flush the earlier writes, are sent.
func (op *operation) enterSendOrder() {
	v := op.volume
	if op.isFlush() {
		v.replicate(op)
		return
	}
	if op.lacksHead {
		v.takeWaitingTail(op)
	}
	v.locks.Lock(&op.lock, op.header.Blocks)
}

func (v *Volume) handleLock(op *operation) {
	op.holdsLock = true
	switch {
	case v.isAborted(op):
		v.complete(op, v.getRefusal())
	case op.request.Op == block.OpRead:
		v.readChecked(op, op.header.Blocks, op.data)
	case !isPartial(op.request):
		if op.request.Op == block.OpWrite {
			op.data = op.request.Data
		}
		v.replicate(op)
	case op.request.Op == block.OpWrite:
		v.fillEdges(op)
	default:
		v.Go(func(t *task.Task) { v.zeroUnaligned(t, op) })
	}
}

// replicate passes a write, zeroing or flush to the primary, after which later operations may follow it.
func (v *Volume) replicate(op *operation) {
	// Submitting may finish op, so it is not used afterwards.
	inSendOrder := op.inSendOrder
	op.inSendOrder = false
	if v.primary.submit(op); inSendOrder {
		v.sendOrder.Leave()
	}
}

// complete ends a guest's operation.
func (v *Volume) complete(op *operation, err error) {
	if op.inSendOrder {
		v.sendOrder.Leave()
	}
	if op.holdsLock {
		v.locks.Unlock(&op.lock)
	}
	if op.donor != nil {
		v.completePart(op.donor, err)
	}
	if err == nil && op.isMirroredZeroing() {
		v.completeZeroing(op)
	} else {
		v.completePart(op, err)
	}
}

// completePart acknowledges op, unless a write that holds some of its bytes has yet to end.
func (v *Volume) completePart(op *operation, err error) {
	if op.err = cmp.Or(op.err, err); op.awaitsRecipient {
		op.awaitsRecipient = false
		return
	}
	if op.request.Op == block.OpRead && !op.request.IsBackground || op.request.Op == block.OpWrite {
		v.shared.GuestLatency.Record(v.Now() - op.startedAt)
	}
	if op.request.Op <= block.OpZero {
		v.completedCosts[op.request.Op] += lag.GetCost(op.request.Length)
	}
	switch {
	case op.err == nil && op.isFUA && !faultpoint.IsActive("fua-without-flush"):
		v.completeFUA(op)
	case op.err == nil && op.needsRecovery():
		v.Go(func(t *task.Task) { v.completeAfterRecovery(t, op) })
	case op.err == nil && op.needsPublication():
		v.awaitPublication(op)
	default:
		v.resolveReports(op)
	}
}

// resolveReports acknowledges op, once the reports that it has made obsolete are resolved.
func (v *Volume) resolveReports(op *operation) {
	if op.err == nil && op.rewrittenBlocks.Count > 0 {
		v.Go(func(t *task.Task) {
			v.shared.ResolveUndecidedReports(t, v.name, op.rewrittenBlocks)
			v.acknowledgeRequest(op)
		})
		return
	}
	v.acknowledgeRequest(op)
}

func (v *Volume) acknowledgeRequest(op *operation) {
	v.endActivity()
	op.request.Err = op.err
	op.request.OnDone()
}

// zeroUnaligned executes a zeroing as partial writes for its edges and an aligned
// zeroing for the rest. They run under the lock and the send order of parent.
func (v *Volume) zeroUnaligned(t *task.Task, parent *operation) {
	var err error
	for _, part := range splitZeroing(parent.request) {
		op := v.prepareOperation(part)
		op.abortCount = parent.abortCount
		v.beginGuestOperation(op)
		t.Await(func(resume func()) {
			part.OnDone = resume
			if part.Op == block.OpZero {
				v.replicate(op)
				return
			}
			op.claim.Buffer = parent.claim.Buffer
			clear(op.claim.Buffer[:block.Size])
			attachBuffer(op)
			op.isZeroing = !part.KeepAllocated
			v.fillEdges(op)
		})
		if err = part.Err; err != nil {
			break
		}
	}
	v.complete(parent, err)
}

// splitZeroing returns the aligned part of request first, because that may free the space that a write of an edge needs.
func splitZeroing(request *block.Request) (parts []*block.Request) {
	for offset, end := request.Offset, request.Offset+request.Length; offset < end; {
		part := &block.Request{Op: block.OpZero, KeepAllocated: request.KeepAllocated, Offset: offset, Length: (end - offset) / block.Size * block.Size}
		if offset%block.Size != 0 || part.Length == 0 {
			part.Op, part.Length = block.OpWrite, min(end-offset, block.Size-offset%block.Size)
			parts = append(parts, part)
		} else {
			parts = slices.Insert(parts, 0, part)
		}
		offset += part.Length
	}
	return parts
}

// listExtents answers block status. Blocks with a non-zero checksum count as data
// even where the image has a hole, because such a hole is damage.
func (v *Volume) listExtents(t *task.Task, op *operation) {
	request := op.request
	request.Extents = request.Extents[:0]
	// A block that is copied from the peer while the map is made may be neither in the map nor uncompared afterwards.
	data := v.collectUncompared(op.header.Blocks)
	dataMap, err := v.mapLocal(t, op.header.Blocks, false)
	if err != nil {
		v.complete(op, block.ErrIO)
		return
	}
	data.AddSet(datamap.Merge(op.header.Blocks, dataMap))
	data.AddSet(v.collectUncompared(op.header.Blocks))
	// Whatever one map does not reach is reported as possibly holding data.
	data.Add(rangeset.Between(dataMap.End, op.header.Blocks.End()))
	for run := range data.Runs(op.header.Blocks) {
		offset := max(run.First*block.Size, request.Offset)
		end := min(run.End()*block.Size, request.Offset+request.Length)
		request.Extents = append(request.Extents, block.Extent{Offset: offset, Length: end - offset})
	}
	v.completeRead(op)
}

// collectUncompared returns the part of blocks that awaits a comparison, for which the peer may have data.
func (v *Volume) collectUncompared(blocks rangeset.Range) *rangeset.Set {
	uncompared := &rangeset.Set{}
	for _, set := range []*rangeset.Set{v.GetUnsynced(), v.GetDeferred()} {
		var within rangeset.Set
		within.Add(blocks)
		within.RetainSet(set)
		uncompared.AddSet(&within)
	}
	return uncompared
}
