package replication

import (
	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/store"
	"twindisk/internal/wire"
)

// operation is one guest request, one request from the primary, or one step of a
// scan. Operations are reused, with their callbacks bound once.
type operation struct {
	operationState

	claim  bufferpool.Claim
	disk   store.Op
	lookup checksum.Lookup
	sums   [wire.MaxBlockCount]checksum.Sum
	crcs   wire.BlockCRCs
}

// operationState is the part of an operation that is reset for each use.
type operationState struct {
	header wire.Header
	// account grants the claim.
	account *bufferpool.Account
	// data holds the whole blocks of a read or write, or the payload of a request.
	data []byte
	// request is set for a guest's operation, and onFinish for a scan's.
	request  *block.Request
	onFinish func()
	// isReplica marks a request that this node executes as the secondary.
	isReplica bool
	// link is the link on which the operation was sent or received.
	link       *link
	abortCount uint64
	generation uint64

	holdsLock, inSendOrder bool
	// dispatched means that the operation was either sent or recorded as dirty.
	dispatched bool
	// received allows the local write, and peerDone the acknowledgement.
	received, peerDone bool
	peerStatus         uint64
	// reply receives the payload of the peer's Done.
	reply []byte

	local    localStep
	localErr error
	// syncFailureCount is the syncer's count when the write started.
	syncFailureCount int
	diskToken        uint32
	peerToken        uint32
	awaitsPeer       bool
	// pendingReads counts the disk read and the checksum lookup of a read.
	pendingReads int
}

// localStep is the progress of an operation on this node's disk.
type localStep uint8

const (
	localAwaitsEpoch localStep = iota
	localReady
	localRunning
	localWritten
	localSyncing
	// localDone means durable, failed, or without local work.
	localDone
)

func (v *Volume) newOperation() *operation {
	if count := len(v.freeOperations); count > 0 {
		op := v.freeOperations[count-1]
		v.freeOperations = v.freeOperations[:count-1]
		return op
	}
	op := &operation{operationState: operationState{account: v.account}}
	op.claim.OnGrant = func() { v.handleGrant(op) }
	op.disk.OnDone = func() { v.handleDiskDone(op) }
	op.lookup.OnDone = func() { v.handleReadPart(op) }
	return op
}

func (v *Volume) freeOperation(op *operation) {
	op.account.Release(&op.claim)
	op.operationState = operationState{account: v.account}
	v.freeOperations = append(v.freeOperations, op)
}

func (v *Volume) handleGrant(op *operation) {
	if op.isReplica {
		op.link.receive()
		return
	}
	attachBuffer(op)
	op.request.OnAdmit()
}

// isAborted reports whether a guest's operation must fail.
func (v *Volume) isAborted(op *operation) bool {
	return op.request != nil && op.abortCount != v.abortCount
}

func (op *operation) isFlush() bool { return op.header.Type == wire.Flush }

// changesData reports whether the operation writes to the image.
func (op *operation) changesData() bool {
	return op.header.Type == wire.Write || op.header.Type == wire.Zero
}

// isOrdered reports whether the operation takes part in the epoch order.
func (op *operation) isOrdered() bool {
	return op.isFlush() || op.changesData() && op.header.Flags&wire.Unordered == 0
}

// computeDigest returns the digest of the operation's payload, and keeps the blocks' CRCs.
func (op *operation) computeDigest() uint32 { return wire.DigestPayload(op.data, &op.crcs) }
