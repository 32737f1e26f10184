// Package replication mirrors one volume between the two nodes.
//
// A guest's write passes through these steps, all on the volume's event loop:
//
//	device.go     admit it, let the front end freeze its payload, wait for earlier
//	              flushes to be sent, and lock its blocks
//	read.go       merge a partial write into whole blocks
//	primary.go    digest and send it; on Received, write it locally; on Done and
//	              local completion, acknowledge it
//	link.go       carry its frames
//	secondary.go  check its digest, record it as in doubt, reply Received, write
//	              it, and reply Done
//	apply.go      on either node: epoch order, intent bit, disk write, checksums
//	syncer.go     on either node: the sync of a flush or a FUA write
//
// The primary holds a write's lock until both nodes have completed it. So at most
// one version of a block is in flight, the secondary needs no overlap order, and
// replaying unfinished writes after a reconnect is idempotent.
package replication

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/fifo"
	"twindisk/internal/membership"
	"twindisk/internal/metadata"
	"twindisk/internal/ordering"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// The reasons for which a link ends, beside the errors of its stream and its frames.
var (
	ErrNoLink      = errors.New("the peer is not connected")
	ErrPeerFailure = errors.New("the peer's disk failed a write")
	// ErrDiskFull is a disk failure that has lost no acknowledged write.
	ErrDiskFull = errors.New("no space left on device")
)

// Shared is what the volumes of a node have in common.
type Shared struct {
	Self  membership.Node
	Files store.FileSystem
	Pool  *bufferpool.Pool
	// ReadPool, unless it is nil, supplies guests' reads, so that held writes cannot take their buffers.
	ReadPool   *bufferpool.Pool
	Checksums  *checksum.Cache
	Quarantine *divergence.Quarantine
	Logger     *slog.Logger
	// WallClock dates reports.
	WallClock func() time.Time

	// OnDiskFailure reports that this node may no longer hold every acknowledged
	// write. It and OnDivergence run on the volume's loop.
	OnDiskFailure func(error)
	OnDivergence  func([]divergence.Report)

	// LeaseExpiry is the time.Duration since boot until which no other node can serve.
	LeaseExpiry    atomic.Int64
	DigestFailures atomic.Int64
	DiskErrors     atomic.Int64
	// GuestRequests makes scans yield, and LinkFrames shows that the peer is alive. The control loop ages both.
	GuestRequests, LinkFrames Activity
	// GuestBacklog records that a volume had backlogRequestCount guest requests in flight. The control loop ages it.
	GuestBacklog Activity
}

// Policy is what the node's membership allows a volume to do.
type Policy struct {
	membership.Permission
	// Paused holds new requests while the started ones finish.
	Paused bool
	// Refusing fails the requests that cannot be served, instead of holding them.
	Refusing bool
	// RequiresPeer forbids writes without a link even where membership allows them.
	RequiresPeer bool
}

// Volume is one volume on one node, in either role. Except where a comment says
// otherwise, only its scheduler's executor may use it.
type Volume struct {
	*task.Scheduler
	// DiskStall and PeerStall measure the operations that wait for the local disk and for the peer.
	DiskStall, PeerStall store.StallMeter
	// KeepsAllocated makes resync and repair write zeros instead of punching holes. It is set before use.
	KeepsAllocated bool
	// HasNamedImage means that either node's image can be restored without its metadata. It is set before use.
	HasNamedImage bool

	shared *Shared
	id     uint64
	name   string
	paths  Paths
	// blockCount covers the image, and guestSize the part that is initialized.
	blockCount int64
	guestSize  atomic.Int64

	tableFiles                                 [2]store.File
	image, intentFile                          store.File
	table                                      *checksum.Table
	intent                                     *metadata.Intent
	savingState, savingSummary, clearingIntent task.Mutex

	// inDoubt holds the ranges written since the last two checkpoints, older first.
	inDoubt [2][]rangeset.Range
	// resynced is the rest of the in-doubt set: the ranges that a resync has found or made equal in that time.
	resynced [2][]rangeset.Range
	// dirty and suspect hold the blocks that may differ from the peer's: because of
	// known writes, or because a crash lost the record of them.
	dirty, suspect rangeset.Set
	// savedUnsynced is the size of those two sets in the state file.
	savedUnsynced int64
	// lost holds the blocks whose latest content this node is known to lack.
	lost rangeset.Set
	// lastWrites and deferredWrites hold the writes that have left the in-doubt set, if HasNamedImage is set.
	lastWrites     lastWrites
	deferredWrites []rangeset.Range
	// pendingRotations is the number of checkpoints until both in-doubt sets are empty.
	pendingRotations atomic.Int32

	policy    Policy
	link      *link
	linkCount uint64
	// readAccount equals account unless the node has a ReadPool.
	account, readAccount *bufferpool.Account
	// failure makes every sync fail after a disk failure, until BeginResync.
	failure error

	heldReads, heldWrites fifo.Queue[*operation]

	sendOrder  ordering.Epochs[*operation]
	locks      ordering.Locks[*operation]
	diskOrder  ordering.Epochs[*operation]
	syncer     syncer
	unfinished map[uint64]*operation
	sequence   uint64
	// rotationCount numbers the current generation of the in-doubt set.
	rotationCount uint64
	// A checkpoint needs no sync of its own while rotationCount is below flushedFrom,
	// which follows a guest's flush, unless it is also below unorderedUntil.
	flushedFrom, unorderedUntil uint64
	// abortCount increases to fail every operation that has already started.
	abortCount uint64
	// failedWriteCount counts the guest writes whose failure has made their blocks dirty.
	failedWriteCount uint64
	// hasFailedMirroredWrite means that the dirty set may hold a failed write that was sent to the peer.
	hasFailedMirroredWrite bool
	// guestRequestCount is the part of activeCount that belongs to guests.
	guestRequestCount int
	// activeCount counts started operations and tasks, and changed announces their end.
	activeCount    int
	changed        task.Condition
	freeOperations []*operation
}

// SetPolicy applies a change of the node's membership.
func (v *Volume) SetPolicy(policy Policy) {
	if policy.Refusing && !v.policy.Refusing {
		v.abortCount++
	}
	if policy.IsStandalone {
		v.forgetFailure() // The only copy carries on: it syncs each write, and fails those that it cannot.
	}
	v.policy = policy
	v.resume()
}

// isServing reports whether guest requests can make progress.
func (v *Volume) isServing() bool { return v.policy.Serve && (v.link != nil || v.policy.IsStandalone) }

// isWritable reports whether guest writes can make progress.
func (v *Volume) isWritable() bool { return v.isServing() && (v.link != nil || !v.policy.RequiresPeer) }

// resume moves every waiting operation on after a change of policy or link.
func (v *Volume) resume() {
	v.redispatch()
	v.startHeld(&v.heldReads)
	v.startHeld(&v.heldWrites)
	v.changed.Notify()
}

func (v *Volume) startHeld(held *fifo.Queue[*operation]) {
	for held.Len() > 0 && !v.mustHold(held.Peek()) {
		v.startOperation(held.Pop())
	}
}

// AbortStarted fails the guest requests that have started, as soon as the local disk is done with them.
func (v *Volume) AbortStarted() {
	v.abortCount++
	v.resume()
}

// Drain waits until no operation is in progress.
func (v *Volume) Drain(t *task.Task) {
	t.WaitUntil(&v.changed, func() bool { return v.activeCount == 0 })
}

// startActiveTask runs body as a task that Drain waits for.
func (v *Volume) startActiveTask(body func(t *task.Task)) {
	v.activeCount++
	v.Go(func(t *task.Task) {
		body(t)
		v.endActivity()
	})
}

func (v *Volume) endActivity() {
	v.activeCount--
	v.changed.Notify()
}

// CountLinks returns a number that changes with each new link.
func (v *Volume) CountLinks() uint64 { return v.linkCount }

// HasActiveGuests reports a recent guest request on any of the node's volumes.
func (v *Volume) HasActiveGuests() bool { return v.shared.GuestRequests.IsRecent() }

// HasGuestBacklog reports that guest requests have recently queued on any of the node's volumes.
func (v *Volume) HasGuestBacklog() bool { return v.shared.GuestBacklog.IsRecent() }

// CountAwaitingResync returns the number of blocks that a resync would compare.
// Without a link, that includes the blocks in doubt.
func (v *Volume) CountAwaitingResync() int64 {
	if v.link != nil {
		return v.CountUnsynced()
	}
	var uncertain rangeset.Set
	uncertain.AddSet(&v.suspect)
	addRanges(&uncertain, v.listInDoubt()...)
	return v.dirty.CountUnion(&uncertain)
}

// GetBlocks returns the range of the whole volume.
func (v *Volume) GetBlocks() rangeset.Range { return rangeset.Range{Count: v.blockCount} }

// SetGuestSize sets the size that guests see. Any goroutine may call it.
func (v *Volume) SetGuestSize(size int64) { v.guestSize.Store(size) }

// findBlocks returns the blocks that length bytes at offset touch.
func findBlocks(offset, length int64) rangeset.Range {
	return rangeset.Between(offset/block.Size, (offset+length+block.Size-1)/block.Size)
}

// sliceBlocks returns the part of buffer, which starts at block first, that holds blocks.
func sliceBlocks(buffer []byte, first int64, blocks rangeset.Range) []byte {
	return buffer[(blocks.First-first)*block.Size : (blocks.End()-first)*block.Size]
}
