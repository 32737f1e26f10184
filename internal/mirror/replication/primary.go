package replication

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/replica"
)

// largeWriteSlack lets a busy primary send a large payload before it writes its own image, since the peer's copy
// has the longer way. See journal/design/limits-of-the-write-path.md.
const largeWriteSlack = 200 * time.Microsecond

// primary executes the guests' writes, zeroings and flushes on both nodes.
//
// Each is executed in attempts. An attempt belongs to one link, or to none on a node that serves
// alone. When the link changes, every unfinished operation starts again, in its order and under a new position.
//
// A flush starts once all earlier writes are durable on both nodes, and no later write starts before
// it. So only the last epoch is ever uncertain, and recovery can decide each block by itself.
type primary struct {
	volume *Volume
	// waiting holds the operations without an attempt, and started those with one.
	waiting fifo.Queue[*operation]
	started []*operation
	// attemptCount numbers the attempts, and startedWriteCount counts those in started that are no flush.
	attemptCount      uint64
	startedWriteCount int
	// startedZeroingCost sums getZeroingCost for the operations in started.
	startedZeroingCost int64
	// zeroedBlockCount counts the blocks of the mirrored zeroings since the latest one that has waited for a flush.
	zeroedBlockCount int64
	// unloggedCount counts the closed writes that a node has not logged. The first flushedCount are durably closed.
	unloggedCount, flushedCount uint64
	// diskOperationCount counts the writes and syncs on the local disk, including those of repairs.
	diskOperationCount int
	// isRestarting means that the started attempts are void, and wait for their disk operations.
	isRestarting bool
	isStarting   bool
	// isPreparing and isPolling mean that a task or a timer will call startWaiting or resume.
	isPreparing, isPolling bool
}

// attempt is one execution of an operation.
type attempt struct {
	number  uint64
	beganAt time.Duration
	// startedIndex is the operation's index in primary.started.
	startedIndex int
	isMirrored   bool
	step         attemptStep
	localErr     error
	// coveredCount is primary.unloggedCount at the start of a flush, or of a write that follows all others.
	coveredCount uint64
}

// attemptStep is the progress of an attempt on this node.
type attemptStep uint8

const (
	// stepWriting lasts until the image has the write, and stepWritten until the peer's has it too.
	stepWriting attemptStep = iota
	stepWritten
	// stepSyncing lasts until the close entries are durable. Only a flush and a sole node's write need it.
	stepSyncing
	// stepClosed lasts until the peer and the lease permit the acknowledgement.
	stepClosed
)

// submit takes an operation whose blocks are locked and whose data is complete.
func (p *primary) submit(op *operation) {
	computeSums(op.sums[:], op.data)
	p.waiting.Push(op)
	if op.closesZeroings && !faultpoint.IsActive("barrier-waits-for-queued-zeroings") {
		p.moveToFront(p.waiting.Len() - 1)
	}
	p.startWaiting()
}

func (p *primary) startWaiting() {
	if p.isStarting {
		return
	}
	p.isStarting = true
	for p.waiting.Len() > 0 && !p.isRestarting && !p.isPreparing {
		v, op := p.volume, p.waiting.Peek()
		if v.isAborted(op) {
			v.complete(p.waiting.Pop(), v.getRefusal())
			continue
		}
		if !v.isWritable() || op.isFlush() && p.startedWriteCount > 0 && !faultpoint.IsActive("no-epoch-wait") {
			break
		}
		if p.exceedsZeroingBudget(op) {
			if p.promoteNextWrite() {
				continue
			}
			break
		}
		if op.header.Type == wire.Flush && p.isFlushed() {
			v.complete(p.waiting.Pop(), nil)
			continue
		}
		if op.failedDecisionCount > maxFetchRetryCount {
			v.complete(p.waiting.Pop(), block.ErrIO)
			continue
		}
		if op.header.Type != wire.Flush && !v.Replica.HasRoom() || !op.isFlush() && v.needsDecision(op) {
			p.isPreparing = true
			v.startActiveTask(p.prepareWaiting)
			break
		}
		p.startAttempt(p.waiting.Pop())
	}
	p.isStarting = false
}

// isFlushed reports that a flush has nothing to do. A write that both nodes have logged needs no close entry.
func (p *primary) isFlushed() bool {
	v := p.volume
	isCovered := p.flushedCount == p.unloggedCount || faultpoint.IsActive("flush-skips-unlogged-write")
	return isCovered && v.caller != nil && !v.policy.IsSoleAuthority && v.hasLease()
}

// needsDecision reports that the record of op would hide an open one. An earlier attempt of op has the same content, so it may.
func (v *Volume) needsDecision(op *operation) bool {
	return op.header.Position == 0 && v.overlapsOpenRecord(op.header.Blocks) && !faultpoint.IsActive("write-over-open-record")
}

// prepareWaiting decides the open records under the waiting writes, and makes room in the log.
func (p *primary) prepareWaiting(t *task.Task) {
	v := p.volume
	t.Await(v.Defer)
	_ = task.ForEach(t, slices.Clone(p.waiting.Items()), decisionParallelism, func(t *task.Task, op *operation) error {
		if op.isFlush() || !v.needsDecision(op) {
			return nil
		}
		c := v.caller
		switch err := v.decideOpenRecords(t, op.header.Blocks); {
		case isLinkError(err):
		case errors.Is(err, ErrPeerFailure):
			c.fail(err) // The blocks are decided again once that node is excluded.
		case v.needsDecision(op):
			op.failedDecisionCount++
		}
		return nil
	})
	err := v.failure
	if err == nil || v.policy.IsSoleAuthority {
		err = v.Replica.MakeRoom(t)
	}
	p.isPreparing = false
	if err != nil && !v.policy.IsSoleAuthority {
		v.failDisk(err) // The peer takes over, and that aborts the requests, unless it has done so meanwhile.
		if p.waiting.Len() > 0 && v.isAborted(p.waiting.Peek()) && !faultpoint.IsActive("abort-misses-prepared-writes") {
			p.startWaiting()
		}
		return
	}
	for count := p.waiting.Len(); err != nil && count > 0 && p.waiting.Len() > 0; count-- {
		v.complete(p.waiting.Pop(), convertError(err))
	}
	p.startWaiting()
}

func convertError(err error) error {
	if IsNoSpace(err) {
		return block.ErrNoSpace
	}
	return block.ErrIO
}

func (p *primary) startAttempt(op *operation) {
	v := p.volume
	p.attemptCount++
	op.attempt = attempt{number: p.attemptCount, beganAt: v.Now(), startedIndex: len(p.started), isMirrored: v.caller != nil}
	p.started = append(p.started, op)
	payload := op.data
	if op.attachment != nil {
		payload = v.appendAttachment(op)
	}
	if op.isFlush() {
		op.coveredCount = p.unloggedCount
		p.startSync(op)
	} else {
		// Both nodes append this record after the close entries so far, so it makes those durable as a flush would.
		if p.startedWriteCount == 0 && op.isMirrored && !v.policy.IsSoleAuthority {
			op.coveredCount = p.unloggedCount
		}
		p.startedWriteCount++
		p.startedZeroingCost += op.getZeroingCost()
		p.diskOperationCount++
		op.header.Position = v.reservePosition()
		op.write.Record = replica.Record{Position: op.header.Position, Blocks: op.header.Blocks, Sums: op.getSums()}
		op.write.Data, op.write.KeepAllocated = op.data, op.header.Flags&wire.KeepAllocated != 0
		op.write.MayLog = op.isMirrored && !v.policy.IsSoleAuthority && !v.shared.IsHandicapped.Load() ||
			faultpoint.IsActive("sole-node-logs-payloads")
		op.write.Slack = 0
		if op.isMirrored && len(op.data) >= minLanePayload {
			op.write.Slack = largeWriteSlack
		}
		v.Replica.Append(&op.write)
		op.write.Apply()
	}
	if op.isMirrored {
		v.caller.start(&op.call, &op.header, op.getSums(), payload)
	} else {
		op.call.isDone, op.call.isLogged, op.call.status = true, false, wire.StatusOK
	}
}

func (p *primary) startSync(op *operation) {
	op.step, op.logEnd = stepSyncing, p.volume.Replica.GetLogEnd()
	p.diskOperationCount++
	p.volume.Replica.Sync(op.onLocalDone)
}

// endLocal follows the write or the sync of op.
func (p *primary) endLocal(op *operation, err error) {
	op.step, op.localErr = op.step+1, err
	p.endDiskOperation()
	p.advance(op)
}

// advance takes the next step of op's attempt. It may finish op.
func (p *primary) advance(op *operation) {
	v := p.volume
	switch {
	case p.isRestarting || !v.isWritable() || !op.call.isDone || op.step == stepWriting || op.step == stepSyncing:
	case op.localErr != nil || op.call.status != wire.StatusOK:
		p.resolveFailure(op)
	case op.step == stepWritten:
		p.closeRecord(op)
	// A listed peer that has completed the write cannot have taken over. An excluded one proves nothing.
	case op.isMirrored && (!v.policy.IsSoleAuthority || faultpoint.IsActive("acknowledge-mirrored-without-lease")) || v.hasLease():
		p.flushedCount = max(p.flushedCount, op.coveredCount)
		p.finishAttempt(op, nil)
	default:
		p.pollLease()
	}
}

// closeRecord follows the success of a write on every replicating node.
func (p *primary) closeRecord(op *operation) {
	v := p.volume
	v.Replica.CloseRecord(op.header.Position, !op.isMirrored)
	if faultpoint.IsActive("write-covers-later-close") {
		op.coveredCount = p.unloggedCount
	}
	if !op.write.IsLogged() || !op.call.isLogged {
		p.unloggedCount++
	}
	if op.isMirrored {
		v.caller.scheduleClose()
		if v.comparison.isListed(op.header.Blocks) {
			v.markCompared(op.header.Blocks, false)
		}
	}
	// If only this copy counts, damage under an open record could pass as a tear.
	if v.policy.IsSoleAuthority && !faultpoint.IsActive("acknowledge-before-close") {
		p.startSync(op)
	} else {
		op.step = stepClosed
		p.advance(op)
	}
}

// resolveFailure decides the result of an attempt that has failed on either node.
func (p *primary) resolveFailure(op *operation) {
	v, peerErr := p.volume, convertStatus(op.call.status)
	switch {
	case op.localErr == nil:
		v.caller.fail(peerErr) // The request completes on this node alone, once the peer is excluded.
	case op.step == stepWritten && isImageFailure(op.localErr) && isImageFailure(peerErr): // No exclusion would let it succeed.
		v.abandonRecord(op)
		p.finishAttempt(op, convertError(op.localErr))
	case v.policy.IsSoleAuthority:
		if op.step == stepWritten {
			v.abandonRecord(op)
		}
		if v.link != nil && v.shared.Store.GetFailure() != nil {
			v.link.fail(op.localErr) // The peer must not learn of a position that the log may lose.
		}
		p.finishAttempt(op, convertError(op.localErr))
	default:
		v.failDisk(op.localErr) // The peer holds every acknowledged write, so it takes over, and that aborts the request.
	}
}

// abandonRecord schedules the decision about the blocks of op, since either node may hold the write or a part of it.
func (v *Volume) abandonRecord(op *operation) {
	c, isOfLink := &v.comparison, v.caller != nil && !v.primary.isRestarting
	hasPeerRecord := isOfLink && op.isMirrored && (op.call.status == wire.StatusOK || isImageFailure(convertStatus(op.call.status)))
	switch {
	case hasPeerRecord && !c.isFinished && !faultpoint.IsActive("failed-writes-prolong-resync"):
		// Either node can decide the blocks that were equal before. Otherwise a guest's failing writes would keep the resync from ending.
		c.deferred.Add(op.header.Blocks)
		for run := range c.unsynced.Runs(op.header.Blocks) {
			c.deferred.Remove(run)
		}
	case v.caller != nil:
		c.unsynced.Add(op.header.Blocks)
	}
	if isOfLink { // It precedes the ClosedPosition that passes the record.
		v.caller.notify(wire.Header{Type: wire.Abandon, Position: op.header.Position})
	}
	v.Replica.Abandon(op.header.Position)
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
	if !op.isFlush() {
		p.startedWriteCount--
		p.startedZeroingCost -= op.getZeroingCost()
	}
	if err != nil && !op.isFlush() {
		p.volume.completeFailedWrite(op, err)
	} else {
		p.volume.complete(op, err)
	}
	p.startWaiting()
}

func (p *primary) listStarted() []*operation {
	return slices.SortedFunc(slices.Values(p.started), func(a, b *operation) int { return cmp.Compare(a.number, b.number) })
}

// resume moves every operation on after a change of policy.
func (p *primary) resume() {
	lastNumber := p.attemptCount
	for _, op := range p.listStarted() {
		if op.volume == p.volume && op.number != 0 && op.number <= lastNumber { // Otherwise it has finished meanwhile.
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
	p.diskOperationCount--
	if p.diskOperationCount == 0 && p.isRestarting {
		p.volume.Defer(p.finishRestart)
	}
}

func (p *primary) finishRestart() {
	if p.diskOperationCount > 0 || !p.isRestarting {
		return
	}
	var waiting fifo.Queue[*operation]
	for _, op := range p.listStarted() {
		if op.step == stepWritten {
			p.volume.abandonRecord(op)
		}
		op.number = 0
		waiting.Push(op)
	}
	waiting.PushAll(p.waiting.Items())
	p.waiting, p.started, p.isRestarting = waiting, p.started[:0], false
	p.startedWriteCount, p.startedZeroingCost = 0, 0
	p.startWaiting()
	p.volume.changed.Notify()
}
