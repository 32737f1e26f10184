package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"twindisk/internal/block"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// replicate numbers a guest's write, zeroing or flush, and starts it on both nodes.
func (v *Volume) replicate(op *operation) {
	v.assignSequence(op)
	v.dispatch(op)
	// Entering the disk order may finish op, so it is not used afterwards.
	inSendOrder := op.inSendOrder
	op.inSendOrder = false
	v.diskOrder.Enter(op, op.isFlush())
	if inSendOrder {
		v.sendOrder.Leave()
	}
}

func (v *Volume) assignSequence(op *operation) {
	v.sequence++
	op.header.Sequence = v.sequence
	op.header.PayloadLength, op.header.PayloadDigest = len(op.data), op.computeDigest()
	v.unfinished[v.sequence] = op
}

// dispatch sends a guest's operation on the current link, or records it as dirty if
// the node serves alone. After a change of link it does so again, which is the replay.
func (v *Volume) dispatch(op *operation) {
	if !v.isWritable() || v.isAborted(op) || op.dispatched && op.link == v.link {
		return
	}
	op.dispatched, op.link, op.peerStatus = true, v.link, wire.StatusOK
	op.received, op.peerDone = v.link == nil, v.link == nil
	if v.link != nil {
		v.send(op)
	} else if op.changesData() {
		v.dirty.Add(op.header.Blocks)
		v.scheduleRotations()
	}
	if op.changesData() && !v.intent.Mark(op.header.Blocks) {
		// The bitmap is written while the frame travels. The local write waits for it, and sees its error.
		v.startActiveTask(func(t *task.Task) { _ = v.intent.Persist(t) })
	}
}

func (v *Volume) send(op *operation) {
	op.link, op.generation = v.link, v.rotationCount
	if op.changesData() {
		v.recordInDoubt(op.header.Blocks)
	}
	op.awaitsPeer, op.peerToken = true, v.PeerStall.Begin()
	v.link.sendRequest(op)
}

func (v *Volume) stopAwaitingPeer(op *operation) {
	if op.awaitsPeer {
		op.awaitsPeer = false
		v.PeerStall.End(op.peerToken)
	}
}

// redispatch gives each unfinished operation, in sequence order, the current link and policy.
func (v *Volume) redispatch() {
	sequences := slices.Sorted(maps.Keys(v.unfinished))
	for _, sequence := range sequences {
		op := v.unfinished[sequence]
		if op.link != v.link {
			v.stopAwaitingPeer(op)
		}
		if op.request != nil {
			v.dispatch(op)
		}
	}
	// Only now may an operation finish, since that starts new ones, which must be sent after the replay.
	for _, sequence := range sequences {
		v.advanceSequence(sequence)
	}
}

func (v *Volume) advanceSequence(sequence uint64) {
	if op := v.unfinished[sequence]; op != nil {
		v.advance(op)
	}
}

// handleReply processes a Received or Done frame.
func (v *Volume) handleReply(op *operation, header *wire.Header) {
	op.received = true
	if header.Type == wire.Done {
		op.peerDone, op.peerStatus = true, header.Argument
		v.stopAwaitingPeer(op)
	}
	v.advance(op)
}

// advancePrimary takes the next step of an operation that this node started.
func (v *Volume) advancePrimary(op *operation) {
	// A scan's request is not replayed: it fails with its link.
	abandoned := v.isAborted(op) || op.request == nil && op.link != nil && op.link != v.link
	canProceed := op.request == nil || v.isWritable() && op.dispatched && op.link == v.link
	switch sequence := op.header.Sequence; {
	case op.local == localReady && abandoned:
		v.skipLocal(op)
		return
	case op.local == localReady && canProceed && (op.received || !op.changesData()):
		v.startLocal(op)
		return
	case op.local == localWritten && (op.header.Flags&wire.FUA != 0 || op.request != nil && v.policy.RequiresSyncBeforeAck):
		v.syncLocal(op)
		return
	case op.local != localWritten && op.local != localDone:
		return
	case abandoned && op.awaitsPeer:
		return // The link may still refer to the operation. Its reply or its end comes next.
	case abandoned:
		v.finish(op, block.ErrUnavailable)
	case canProceed && op.request != nil && op.link == nil && !v.hasLease():
		v.After(leasePollInterval, func() { v.advanceSequence(sequence) })
	case canProceed && op.peerDone:
		v.resolveResult(op)
	}
}

// resolveResult decides the result of an operation that both nodes have answered.
func (v *Volume) resolveResult(op *operation) {
	isFull := errors.Is(op.localErr, unix.ENOSPC)
	switch {
	case op.localErr == nil && op.peerStatus == wire.StatusOK:
		v.finish(op, nil)
	case isFull && (v.policy.RequiresSyncBeforeAck || op.peerStatus == wire.StatusNoSpace):
		v.finish(op, block.ErrNoSpace)
	case op.request == nil || op.localErr != nil && v.policy.RequiresSyncBeforeAck:
		v.finish(op, block.ErrIO)
	case op.localErr != nil:
		// The peer holds every acknowledged write, so it takes over, and that aborts the request.
		v.failDisk(op.localErr)
	default:
		// The request completes on this node alone, once the peer is excluded.
		v.link.fail(fmt.Errorf("%w on volume %s, with status %d", ErrPeerFailure, v.name, op.peerStatus))
	}
}

func (v *Volume) finish(op *operation, err error) {
	delete(v.unfinished, op.header.Sequence)
	if op.isFlush() && err == nil && op.link != nil {
		v.flushedFrom = max(v.flushedFrom, op.generation+1)
	}
	if op.request == nil {
		op.localErr = err
		op.onFinish()
		return
	}
	if err != nil && op.dispatched && op.changesData() {
		// Either node may hold the failed write, or a part of it.
		v.dirty.Add(op.header.Blocks)
		v.failedWriteCount++
		v.hasFailedMirroredWrite = v.hasFailedMirroredWrite || op.link != nil
	}
	v.complete(op, err)
}
