package replication

import (
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/wal"
)

// operation is one guest request on the primary. All volumes reuse the same operations, whose callbacks are bound once.
type operation struct {
	volume *Volume
	operationState
	claim bufferpool.Claim
	lock  lockOwner
	read  replica.Read
	write replica.Write
	call  peerCall
	sums  [wire.MaxBlockCount]checksum.Sum
	// onLocalDone receives the result of the local write or sync.
	onLocalDone func(error)
	onFillEdges func()
}

// lockOwner holds or awaits a range lock.
type lockOwner struct {
	onGrant func()
	// op is nil unless the owner is a guest's operation.
	op *operation
}

// operationState is the part of an operation that is reset for each use.
type operationState struct {
	attempt
	edges
	request   *block.Request
	header    wire.Header
	startedAt time.Duration
	// account grants the claim.
	account *bufferpool.Account
	// data holds the whole blocks of a read or write.
	data []byte
	// attachment is nil unless the operation is a flush that stores it.
	attachment *block.AttachmentValue
	// readBlocks and readBuffer describe the latest checked read.
	readBlocks rangeset.Range
	readBuffer []byte
	// hasReadError means that the local disk has failed it.
	hasReadError bool

	// err is the first failure of any part of the request.
	err                    error
	abortCount             uint64
	holdsLock, inSendOrder bool
	// logEnd is what the witness must hold before a sole node acknowledges a flush.
	logEnd wal.Offset
	isFUA  bool
	// closesZeroings marks the flush of completeZeroing. It covers only operations that have ended, so it passes all that wait.
	closesZeroings bool
	// failedDecisionCount counts the decisions that have left an open record under the write.
	failedDecisionCount int
	// rewrittenBlocks is the result of findRewrittenBlocks when the request was admitted.
	rewrittenBlocks rangeset.Range
}

func (v *Volume) newOperation() *operation {
	op := v.freeOperations.Get()
	if op.volume == nil {
		op.bindCallbacks()
	}
	op.volume, op.operationState = v, operationState{account: v.account}
	return op
}

func (op *operation) bindCallbacks() {
	op.claim.OnGrant = func() {
		attachBuffer(op)
		op.request.OnAdmit()
	}
	op.lock = lockOwner{onGrant: func() { op.volume.handleLock(op) }, op: op}
	op.onFillEdges = func() { op.volume.fillEdges(op) }
	op.call.onReply = func() { op.volume.primary.advance(op) }
	op.onLocalDone = func(err error) { op.volume.primary.endLocal(op, err) }
	op.write.OnDone = op.onLocalDone
	op.read.OnDone = func(result replica.ReadResult) { op.volume.handleRead(op, result) }
}

func (v *Volume) freeOperation(op *operation) {
	op.account.Release(&op.claim)
	v.freeOperations.Put(op)
}

// isAborted reports whether op must fail.
func (v *Volume) isAborted(op *operation) bool {
	return op.abortCount != v.abortCount && (!isRead(op.request) || op.abortCount < v.readAbortCount)
}

func (op *operation) isFlush() bool { return op.header.Type == wire.Flush || op.attachment != nil }

// getSums returns the checksums of a write, and none for a zeroing or a flush.
func (op *operation) getSums() []checksum.Sum { return op.sums[:len(op.data)/block.Size] }

func computeSums(sums []checksum.Sum, data []byte) {
	for index := range len(data) / block.Size {
		sums[index] = checksum.Compute(data[index*block.Size:][:block.Size])
	}
}
