package replication

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/ordering"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/writelog"
)

// errEndOfEra ends a link before its positions carry into an era that the peer has not committed. The next connection starts one.
var errEndOfEra = errors.New("the connection is renewed, since most positions of its era are used")

// primary executes the guests' writes, zeroings and flushes on both nodes.
//
// Each is executed in attempts. An attempt belongs to one link, or to none on a node that
// serves alone. When the link changes, every unfinished operation starts again, in its order.
//
// No write is applied on either node before both have synced the flushes that precede it.
// So only the last epoch is ever uncertain, and recovery can decide each block by itself.
type primary struct {
	volume *Volume
	// waiting holds the operations without an attempt, and started those with one.
	waiting fifo.Queue[*operation]
	started []*operation
	// attemptCount numbers the attempts.
	attemptCount uint64
	// epochs orders the local disk operations. An operation leaves it only once both nodes are done with it.
	epochs ordering.Epochs[*operation]
	// unsyncedFlushCount counts the started flushes that this node has yet to sync. No write is sent meanwhile.
	unsyncedFlushCount int
	// diskOperationCount counts the writes and syncs on the local disk, including those of repairs.
	diskOperationCount int
	// isRestarting means that the started attempts are void, and wait for their disk operations.
	isRestarting bool
	isStarting   bool
	// isMakingRoom and isPolling mean that a task or a timer will call startWaiting or resume.
	isMakingRoom, isPolling bool
}

// attempt is one execution of an operation.
type attempt struct {
	number uint64
	// startedIndex is the operation's index in primary.started.
	startedIndex int
	isMirrored   bool
	local        localStep
	localErr     error
}

// localStep is the progress of an attempt on this node's disk.
type localStep uint8

const (
	localAwaitsEpoch localStep = iota
	localReady
	localRunning
	// localDone means written, synced as far as required, or failed.
	localDone
)

// submit takes an operation whose blocks are locked and whose data is complete.
func (p *primary) submit(op *operation) {
	computeSums(op.sums[:], op.data)
	p.waiting.Push(op)
	p.startWaiting()
}

func (p *primary) startWaiting() {
	if p.isStarting {
		return
	}
	p.isStarting = true
	for p.waiting.Len() > 0 && !p.isRestarting {
		v, op := p.volume, p.waiting.Peek()
		if v.isAborted(op) {
			p.complete(p.waiting.Pop(), block.ErrUnavailable)
			continue
		}
		if !v.isWritable() || !op.isFlush() && p.unsyncedFlushCount > 0 && !faultpoint.IsActive("send-before-primary-sync") {
			break
		}
		if v.caller != nil && v.Replica.GetPosition().IsNearEndOfEra() {
			v.link.fail(errEndOfEra)
			break
		}
		if !v.Replica.HasRoom() {
			p.makeRoom()
			break
		}
		p.startAttempt(p.waiting.Pop())
	}
	p.isStarting = false
}

func (p *primary) makeRoom() {
	if p.isMakingRoom {
		return
	}
	p.isMakingRoom = true
	p.volume.startActiveTask(func(t *task.Task) {
		t.Await(p.volume.Defer)
		err := p.volume.Replica.MakeRoom(t)
		if p.isMakingRoom = false; err != nil && !p.volume.policy.RequiresSyncBeforeAck {
			p.volume.failDisk(err) // The peer takes over, and that aborts the requests.
			return
		}
		for count := p.waiting.Len(); err != nil && count > 0 && p.waiting.Len() > 0; count-- {
			p.complete(p.waiting.Pop(), convertError(err))
		}
		p.startWaiting()
	})
}

func convertError(err error) error {
	if errors.Is(err, unix.ENOSPC) {
		return block.ErrNoSpace
	}
	return block.ErrIO
}

func (p *primary) startAttempt(op *operation) {
	v := p.volume
	p.attemptCount++
	op.attempt = attempt{number: p.attemptCount, startedIndex: len(p.started), isMirrored: v.caller != nil}
	p.started = append(p.started, op)
	if !op.isFlush() {
		op.header.Position, op.wasRecorded = v.Replica.GetPosition()+1, true
		op.write.Entry, op.write.Data = newEntry(&op.header, op.getSums()), op.data
		op.write.KeepAllocated, op.write.IsDiscardEdge = op.header.Flags&wire.KeepAllocated != 0, op.isZeroing
		op.write.Entry.Flags |= v.getRecordFlags()
		v.Replica.Record(&op.write)
	} else if p.unsyncedFlushCount++; op.isMirrored {
		op.header.Position = v.Replica.ChooseCheckpoint()
		v.Replica.BeginCheckpoint(op.header.Position)
	}
	if op.isMirrored {
		v.caller.start(&op.call, &op.header, op.getSums(), op.data)
	} else {
		op.call.isReceived, op.call.isDone, op.call.status = true, true, wire.StatusOK
	}
	p.epochs.Enter(op, op.isFlush())
}

// getRecordFlags returns the flags of a write that starts now.
func (v *Volume) getRecordFlags() (flags uint8) {
	if v.caller == nil {
		flags |= writelog.Unmirrored
	}
	if v.policy.RequiresSyncBeforeAck {
		flags |= writelog.LogFirst
	}
	return flags
}

// enterEpoch is called when the operations of every earlier epoch have left.
func (op *operation) enterEpoch() {
	op.local = localReady
	op.volume.primary.advance(op)
}

// advance takes the next step of op's attempt. It may finish op.
func (p *primary) advance(op *operation) {
	v := p.volume
	switch {
	case p.isRestarting || !v.isWritable():
	case op.local == localReady && p.mayStartLocally(op):
		op.local = localRunning
		if p.diskOperationCount++; op.isFlush() {
			op.sync.StartAfterRepairs(op.header.Position, (*replica.Sync).Start)
		} else {
			v.Replica.Apply(&op.write)
		}
	case op.local == localDone && op.call.isDone:
		p.resolveAttempt(op)
	}
}

// mayStartLocally lets the peer's log have a write's record first, so that whichever node survives knows every block that the other
// may have written. A peer cannot take over from a standalone node, and its readmission follows a checkpoint of all earlier writes.
func (p *primary) mayStartLocally(op *operation) bool {
	if op.call.isReceived || op.isFlush() || faultpoint.IsActive("write-before-received") {
		return true
	}
	return p.volume.policy.IsStandalone && op.write.Entry.Flags&writelog.LogFirst != 0
}

func (p *primary) handleWritten(op *operation, err error) {
	if err == nil && op.header.Flags&wire.FUA != 0 {
		op.sync.Start()
	} else {
		p.endLocal(op, err)
	}
}

func (p *primary) endLocal(op *operation, err error) {
	op.local, op.localErr = localDone, err
	if p.isRestarting {
		p.endDiskOperation()
		return
	}
	p.diskOperationCount--
	if !op.isFlush() {
		p.advance(op)
		return
	}
	if err != nil && op.isMirrored {
		p.failFlush(err)
		return
	}
	if p.unsyncedFlushCount--; op.isMirrored {
		p.volume.caller.notify(wire.Header{Type: wire.Synced, Position: op.header.Position})
	}
	if op.isMirrored && faultpoint.IsActive("write-before-secondary-sync") {
		p.epochs.Leave()
	}
	p.advance(op)
	p.startWaiting()
}

// failFlush ends the link, since the peer must apply no later write. A sole authority repeats the flush alone.
func (p *primary) failFlush(err error) {
	v := p.volume
	if !v.policy.RequiresSyncBeforeAck {
		v.failDisk(err)
	}
	if v.link != nil {
		v.link.fail(err)
	}
}

// resolveAttempt decides the result of an attempt that both nodes have answered.
func (p *primary) resolveAttempt(op *operation) {
	v, peerStatus := p.volume, op.call.status
	isSoleAuthority := v.policy.RequiresSyncBeforeAck
	switch {
	case op.localErr == nil && peerStatus == wire.StatusOK:
		// A listed peer that has completed the write cannot have taken over. An excluded one proves nothing.
		if op.isMirrored && (!isSoleAuthority || faultpoint.IsActive("acknowledge-mirrored-without-lease")) || v.hasLease() {
			p.finishAttempt(op, nil)
		} else {
			p.pollLease()
		}
	case op.localErr == nil || op.isFlush() && op.isMirrored:
		v.caller.failPeer(peerStatus) // The request completes on this node alone, once the peer is excluded.
	case isSoleAuthority || errors.Is(op.localErr, unix.ENOSPC) && peerStatus == wire.StatusNoSpace:
		p.finishAttempt(op, convertError(op.localErr))
	default:
		v.failDisk(op.localErr) // The peer holds every acknowledged write, so it takes over, and that aborts the request.
	}
}

func (p *primary) pollLease() {
	if !p.isPolling {
		p.isPolling = true
		p.volume.After(leasePollInterval, func() {
			p.isPolling = false
			p.resume()
		})
	}
}

func (p *primary) finishAttempt(op *operation, err error) {
	last := p.started[len(p.started)-1]
	last.startedIndex, p.started[op.startedIndex] = op.startedIndex, last
	p.started, op.number = p.started[:len(p.started)-1], 0
	p.volume.changed.Notify() // A checkpoint may wait for op, whose acknowledgement may wait for that checkpoint.
	isCheckpoint := op.isFlush() && op.isMirrored
	if isCheckpoint {
		p.volume.Replica.FinishCheckpoint(op.header.Position)
	} else if op.isMirrored && op.header.Flags&wire.FUA != 0 && err == nil {
		p.volume.Replica.NotePeerSync(op.header.Position)
		p.volume.caller.notify(wire.Header{Type: wire.Synced, Flags: wire.FUA, Position: op.header.Position})
	}
	if !isCheckpoint || !faultpoint.IsActive("write-before-secondary-sync") {
		p.epochs.Leave()
	}
	if err == nil && p.needsWriteBack(op) {
		p.volume.Go(func(t *task.Task) { p.completeAfterWriteBack(t, op) })
		return
	}
	p.complete(op, err)
}

// needsWriteBack reports that op promises the durability of a write that would be lost with the metadata.
func (p *primary) needsWriteBack(op *operation) bool {
	switch local := p.volume.Replica; {
	case faultpoint.IsActive("flush-leaves-payloads"):
		return false
	case op.header.Type == wire.Zero:
		return false // It has reached the image, and any payloads of its blocks are zeros too.
	case op.isFlush():
		return !op.request.IsBarrier && local.HasPayload(local.GetBlocks())
	default:
		return op.header.Flags&wire.FUA != 0 && local.HasPayload(op.header.Blocks)
	}
}

// completeAfterWriteBack follows the attempt, so that a failing image does not end the link over which the peer takes over.
func (p *primary) completeAfterWriteBack(t *task.Task, op *operation) {
	if err := p.volume.Replica.FlushPayloads(t); err != nil {
		p.volume.complete(op, convertError(err))
	} else {
		p.volume.completeRead(op) // The lease may have expired meanwhile.
	}
}

func (p *primary) complete(op *operation, err error) {
	if err != nil && op.wasRecorded {
		p.volume.noteFailedWrite(op.header.Blocks)
	}
	p.volume.complete(op, err)
}

func (p *primary) listStarted() []*operation {
	return slices.SortedFunc(slices.Values(p.started), func(a, b *operation) int { return cmp.Compare(a.number, b.number) })
}

// resume moves every operation on after a change of policy.
func (p *primary) resume() {
	lastNumber := p.attemptCount
	for _, op := range p.listStarted() {
		if op.number != 0 && op.number <= lastNumber { // Otherwise it has finished meanwhile.
			p.advance(op)
		}
	}
	p.startWaiting()
}

// restart voids the started attempts. The operations start again once the local disk is done with them.
func (p *primary) restart() {
	if !p.isRestarting {
		p.isRestarting = true
		p.diskOperationCount++
		p.volume.Defer(p.endDiskOperation) // The caller may be a callback of any of them.
	}
}

func (p *primary) endDiskOperation() {
	if p.diskOperationCount--; p.diskOperationCount > 0 || !p.isRestarting {
		return
	}
	p.volume.Defer(p.finishRestart)
}

func (p *primary) finishRestart() {
	if p.diskOperationCount > 0 || !p.isRestarting {
		return
	}
	var waiting fifo.Queue[*operation]
	for _, op := range p.listStarted() {
		if op.number = 0; !op.isFlush() && op.local != localDone {
			p.volume.Replica.Abandon(&op.write)
		}
		waiting.Push(op)
	}
	waiting.PushAll(p.waiting.Items())
	p.waiting, p.started, p.unsyncedFlushCount, p.isRestarting = waiting, p.started[:0], 0, false
	p.epochs = ordering.Epochs[*operation]{Start: (*operation).enterEpoch}
	p.startWaiting()
	p.volume.changed.Notify()
}

// hasWriteUpTo reports an unfinished write whose position is at most position.
func (p *primary) hasWriteUpTo(position writelog.Position) bool {
	return slices.ContainsFunc(p.started, func(op *operation) bool { return !op.isFlush() && op.header.Position <= position })
}
