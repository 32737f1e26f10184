package replication

import (
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/replica"
)

// operation is one guest request on the primary. All volumes reuse the same operations, whose callbacks are bound once.
type operation struct {
	volume *Volume
	operationState
	claim bufferpool.Claim
	lock  lockOwner
	read  replica.Read
	write replica.Write
	sync  replica.Sync
	call  peerCall
	sums  [wire.MaxBlockCount]checksum.Sum
	// onSynced receives the result of the sync of a write or a flush.
	onSynced    func(error)
	onWritten   func(error)
	onRead      func(replica.ReadResult)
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
	// readBlocks and readBuffer describe the latest checked read.
	readBlocks rangeset.Range
	readBuffer []byte
	// hasReadError means that the local disk has failed it.
	hasReadError bool

	// err is the first failure of any part of the request.
	err                    error
	abortCount             uint64
	holdsLock, inSendOrder bool
	// isSplit means that the request is written in several parts, and lossCount is countLocalLosses before the first.
	isSplit   bool
	lossCount uint64
	// wasRecorded means that an attempt has reached the log, so either disk may hold the write.
	wasRecorded bool
	// rewrittenBlocks is the result of findRewrittenBlocks when the request was admitted.
	rewrittenBlocks rangeset.Range
}

func (v *Volume) newOperation() *operation {
	op := v.freeOperations.Get()
	if op.volume == nil {
		op.bindCallbacks()
	}
	op.volume, op.operationState = v, operationState{account: v.account}
	op.read.Bind(v.Replica, op.onRead)
	op.write.Bind(v.Replica, op.onWritten)
	op.sync.Bind(v.Replica, op.onSynced)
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
	op.onSynced = func(err error) { op.volume.primary.endLocal(op, err) }
	op.onWritten = func(err error) { op.volume.primary.handleWritten(op, err) }
	op.onRead = func(result replica.ReadResult) { op.volume.handleRead(op, result) }
}

func (v *Volume) freeOperation(op *operation) {
	op.account.Release(&op.claim)
	v.freeOperations.Put(op)
}

// isAborted reports whether op must fail.
func (v *Volume) isAborted(op *operation) bool {
	return op.abortCount != v.abortCount && (!isRead(op.request) || op.abortCount < v.readAbortCount)
}

func (op *operation) isFlush() bool { return op.header.Type == wire.Flush }

// getSums returns the checksums of a write, and none for a zeroing or a flush.
func (op *operation) getSums() []checksum.Sum { return op.sums[:len(op.data)/block.Size] }

func computeSums(sums []checksum.Sum, data []byte) {
	for index := range len(data) / block.Size {
		sums[index] = checksum.Compute(data[index*block.Size:][:block.Size])
	}
}
