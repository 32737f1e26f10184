// Package replication mirrors one volume between the two nodes.
//
// A guest's write passes through these steps, on the volume's event loop:
//
//	device.go         admit it, let the front end freeze its payload, wait for earlier
//	                  flushes to be queued, and lock its blocks
//	partial_write.go  fill a partial write up to whole blocks
//	primary.go        record and send it; on Received, write it locally; on Done and
//	                  local completion, acknowledge it
//	link.go           carry its frames, on loops that all volumes share
//	secondary.go      record it, reply Received, check its payload, write it, and reply Done
//
// The primary holds a write's lock until both nodes have completed it. So at most
// one version of a block is in flight, the secondary needs no overlap order, and
// repeating unfinished writes after a reconnect is idempotent.
//
// reconcile.go compares blocks and repairs them, and connection.go starts and ends a link.
package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/prefetch"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/latency"
	"twindisk/internal/mirror/ordering"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/replica"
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
	Self     block.NodeID
	Replicas *replica.Options
	Pool     *bufferpool.Pool
	// ReadPool, unless it is nil, supplies guests' reads, so that held writes cannot take their buffers.
	ReadPool   *bufferpool.Pool
	Quarantine *divergence.Quarantine
	Logger     *slog.Logger
	// WallClock dates reports.
	WallClock func() time.Time

	// OnDiskFailure reports that this node may no longer hold every acknowledged
	// write. It and OnDivergence run on the volume's loop.
	OnDiskFailure func(error)
	OnDivergence  func([]divergence.Report)
	// BeforeRepair, unless it is nil, returns once the reports of ranges that are about to change are durable.
	BeforeRepair func(*task.Task, []divergence.Report)
	// HasUndecidedReport, unless it is nil, reports that an unrepaired report of divergence.Undecided overlaps a range of bytes.
	HasUndecidedReport func(volume string, offset, length int64) bool
	// ResolveUndecidedReports is required with HasUndecidedReport. It follows a guest's write of whole blocks, which makes both reported
	// copies obsolete, and returns once their reports are durably marked as repaired.
	ResolveUndecidedReports func(t *task.Task, volume string, blocks rangeset.Range)

	// LeaseExpiry is the time.Duration since boot until which no other node can serve.
	LeaseExpiry    atomic.Int64
	DigestFailures atomic.Int64
	// HasKnownHistory is recovery.VolumeEvidence.HasKnownHistory, indexed by node.
	HasKnownHistory [2]atomic.Bool
	// LinkFrames shows that the peer is alive. The control loop ages it.
	LinkFrames Activity
	// GuestLatency measures the guests' reads and writes, or on the secondary its part of their writes. It paces the scans.
	GuestLatency latency.Meter

	// extraCopyCount counts the resync's copies that run in the background of their jobs, on all volumes.
	extraCopyCount atomic.Int64

	operations   eventloop.ObjectPool[operation]
	peerRequests eventloop.ObjectPool[peerRequest]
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
	Replica *replica.Replica
	// PeerStall measures the requests that wait for the peer.
	PeerStall store.StallMeter

	workingSet prefetch.Set
	shared     *Shared
	id         uint64
	name       string
	// guestSize is the part of the volume that is initialized.
	guestSize atomic.Int64
	policy    Policy
	// isIncomplete outlasts Replica.IsIncomplete until the end of the merge, since a restart may undo the comparisons before that.
	isIncomplete atomic.Bool
	// readAccount equals account unless the node has a ReadPool.
	account, readAccount *bufferpool.Account

	guestQueues
	lostWrites
	primary primary

	// While there is a link, either caller or secondary is set.
	link      *channel
	caller    *caller
	secondary *secondary
	linkCount uint64
	// peerExpectedUntil is peerReturnPeriod after the end of the latest link as the primary, or 0.
	peerExpectedUntil time.Duration

	// unsynced holds the blocks that the primary has yet to compare with the peer's, given evidence. On a node
	// that serves alone, once hasUncertain is set, it holds those that it has yet to check against its log.
	unsynced     *rangeset.Set
	evidence     [2]recovery.VolumeEvidence
	hasUncertain bool
	// deferred holds the blocks that are compared in the background: the marked regions, and those that the resync could not read.
	deferred *rangeset.Set
	// failedWriteCount counts the failed guest writes that either node may hold.
	failedWriteCount uint64
	// keptDigests identifies the contents that repairs have put into the quarantine. A repair that fails is repeated without end.
	keptDigests map[xxh3.Uint128]bool

	// isCheckpointing covers a checkpoint that the volume has started by itself.
	isCheckpointing bool
	// zeroedBlockCount counts towards zeroedBlocksPerCheckpoint.
	zeroedBlockCount int64
	// activeCount counts started operations and tasks, and changed announces their end.
	activeCount, peerRequestCount int
	changed                       task.Condition
}

// guestQueues holds the guests' operations until they reach the primary.
type guestQueues struct {
	heldReads, heldWrites fifo.Queue[*operation]
	sendOrder             ordering.Epochs[*operation]
	locks                 ordering.Locks[*lockOwner]
	// abortCount increases to fail every operation that has already started.
	abortCount uint64
	// readAbortCount is the latest abortCount that also fails reads.
	readAbortCount uint64
	freeOperations eventloop.Recycler[operation]
}

// New returns a volume that holds every request, and is usable once its replica is.
func New(shared *Shared, scheduler *task.Scheduler, random *rand.Rand, id uint64, name string, paths replica.Paths) *Volume {
	v := &Volume{Scheduler: scheduler, Replica: replica.New(shared.Replicas, scheduler, random, id, paths), shared: shared, id: id, name: name, unsynced: &rangeset.Set{}, deferred: &rangeset.Set{}}
	v.account = shared.Pool.NewAccount(scheduler.Executor)
	if v.readAccount = v.account; shared.ReadPool != nil && !faultpoint.IsActive("read-shares-buffers-with-held-writes") {
		v.readAccount = shared.ReadPool.NewAccount(scheduler.Executor)
	}
	v.freeOperations.Initialize(scheduler.Executor, &shared.operations)
	v.sendOrder.Start, v.locks.Grant = (*operation).enterSendOrder, func(owner *lockOwner) { owner.onGrant() }
	v.primary.volume, v.primary.epochs.Start = v, (*operation).enterEpoch
	v.Replica.KeepReplayConflicts = v.keepReplayConflicts
	return v
}

// Close closes the files of a detached volume that refuses requests. It stores nothing.
func (v *Volume) Close(t *task.Task) error {
	v.Drain(t)
	for !v.account.IsIdle() || !v.readAccount.IsIdle() {
		t.Sleep(leasePollInterval) // A buffer that the pool is handing over must not be lost with the loop.
	}
	return v.Replica.Close(t)
}

// SetPolicy applies a change of the node's membership.
func (v *Volume) SetPolicy(policy Policy) {
	v.Replica.OnCheckpointDue = v.startCheckpoint
	v.Replica.OnSyncFailure = v.handleSyncFailure // Before the first policy, the replica's health reports a failure.
	if v.Replica.IsIncomplete() {
		v.isIncomplete.Store(true)
	}
	startsRefusing := policy.Refusing && !v.policy.Refusing
	if v.policy = policy; policy.IsStandalone {
		v.Replica.ClearFailure() // The only copy carries on: it syncs each write, and fails those that it cannot.
		v.Replica.BecomeSole()
	}
	if policy.Serve {
		v.Replica.ConfirmLog()
	}
	if err := v.Replica.GetWriteBackError(); err != nil && policy.Serve && !faultpoint.IsActive("serve-in-sync-without-payloads") {
		_ = v.handleDiskError(err) // Only a sole authority may serve while its image lacks a logged write.
	}
	if startsRefusing {
		v.AbortStarted()
	}
	v.resume()
}

func (v *Volume) handleSyncFailure(err error) {
	v.Replica.ClearFailure()
	_ = v.handleDiskError(err)
}

// failDisk stops using the disk. Unless that is only full, this copy may lack acknowledged writes.
func (v *Volume) failDisk(err error) {
	previous, isFull := v.Replica.GetFailure(), errors.Is(err, unix.ENOSPC) || errors.Is(err, ErrDiskFull)
	if previous != nil && (isFull || !errors.Is(previous, ErrDiskFull)) {
		return
	}
	cause := ErrDiskFull
	if !isFull {
		cause = errors.New(err.Error())
	}
	failure := fmt.Errorf("volume %s: %w", v.name, cause)
	v.Replica.Fail(failure)
	v.shared.OnDiskFailure(failure)
}

// IsIncomplete reports that this node has not finished its first copy of the volume, so it serves no request without a link. Any goroutine may call it.
func (v *Volume) IsIncomplete() bool { return v.isIncomplete.Load() }

func (v *Volume) isStandalone() bool {
	return v.link == nil && v.policy.Serve && v.policy.IsStandalone && !v.IsIncomplete()
}

// hasLease reports that no other node can have become the primary.
func (v *Volume) hasLease() bool { return v.Now() < time.Duration(v.shared.LeaseExpiry.Load()) }

// isServing reports whether guest requests can make progress.
func (v *Volume) isServing() bool { return v.policy.Serve && v.caller != nil || v.isStandalone() }

// isWritable reports whether guest writes can make progress.
func (v *Volume) isWritable() bool { return v.isServing() && (v.link != nil || !v.policy.RequiresPeer) }

// resume moves every waiting operation on after a change of policy or link.
func (v *Volume) resume() {
	if v.isStandalone() && !v.hasUncertain {
		v.unsynced, v.hasUncertain = v.Replica.CollectUncertain(), true
	}
	v.noteLackingWrite()
	v.primary.resume()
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
// It spares the reads of a volume that refuses only writes.
func (v *Volume) AbortStarted() {
	if v.abortCount++; !v.isServing() || v.isWritable() {
		v.readAbortCount = v.abortCount
	}
	if len(v.primary.started) > 0 {
		if v.primary.restart(); v.caller != nil {
			v.link.fail(errors.New("the unfinished writes have timed out"))
		}
	}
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

// GetBlocks returns the range of the whole volume.
func (v *Volume) GetBlocks() rangeset.Range { return v.Replica.GetBlocks() }

// SetGuestSize sets the size that guests see. Any goroutine may call it.
func (v *Volume) SetGuestSize(size int64) { v.guestSize.Store(size) }
