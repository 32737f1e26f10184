// Package replication mirrors one volume between the two nodes.
//
// A guest's write passes through these steps, on the volume's event loop:
//
//	device.go         admit it, let the front end freeze its payload, wait for earlier
//	                  flushes to be queued, and lock its blocks
//	partial_write.go  fill a partial write up to whole blocks
//	primary.go        send it, and write it locally; once both nodes are done, close its
//	                  record and acknowledge it
//	link.go           carry its frames, on loops that all volumes share
//	secondary.go      check its payload, write it, and reply Done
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
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/latency"
	"twindisk/internal/mirror/ordering"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/imagecheck"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// The reasons for which a link ends, beside the errors of its stream and its frames.
var (
	ErrNoLink      = errors.New("the peer is not connected")
	ErrPeerFailure = errors.New("the peer's disk failed a write")
	// ErrDiskFull is a disk failure that ends once there is space.
	ErrDiskFull = errors.New("no space left on device")
)

// Shared is what the volumes of a node have in common.
type Shared struct {
	Self  block.NodeID
	Store *replica.Store
	Pool  *bufferpool.Pool
	// ReadPool, unless it is nil, supplies guests' reads, so that held writes cannot take their buffers.
	ReadPool   *bufferpool.Pool
	Quarantine *divergence.Quarantine
	Logger     *slog.Logger
	// WallClock dates reports.
	WallClock func() time.Time

	// OnDiskFailure reports that the peer should carry on without this node. It and OnDivergence run on the volume's loop.
	OnDiskFailure func(error)
	OnDivergence  func([]divergence.Report)
	// BeforeRepair, unless it is nil, returns once the reports of ranges that are about to change are durable.
	BeforeRepair func(*task.Task, []divergence.Report)
	// ListUndecidedReports, unless it is nil, returns the unrepaired reports of divergence.Undecided that overlap a range of bytes.
	ListUndecidedReports func(volume string, offset, length int64) []divergence.Report
	// HasAcceptedLoss is required with ListUndecidedReports, and reports that one of divergence.AcceptedLoss overlaps the range.
	HasAcceptedLoss func(volume string, offset, length int64) bool
	// ResolveUndecidedReports is required with ListUndecidedReports. It follows a guest's write of whole blocks, which makes both reported
	// copies obsolete, and returns once their reports are durably marked as repaired.
	ResolveUndecidedReports func(t *task.Task, volume string, blocks rangeset.Range)

	// RequestPublication asks for the log's position to be stored at the witness. done then
	// runs on any goroutine, after an attempt to raise PublishedOffset. Any goroutine may call it.
	RequestPublication func(done func())
	// PublishedOffset is the highest wal.Offset that the witness holds.
	PublishedOffset atomic.Uint64

	// LeaseExpiry is the time.Duration since boot until which no other node can serve.
	LeaseExpiry    atomic.Int64
	DigestFailures atomic.Int64
	// IsHandicapped is lag.Handicap.IsActive. No payload is logged meanwhile, since that would hide the disk's queue.
	IsHandicapped atomic.Bool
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
	block.Permission
	// Paused holds new requests while the started ones finish.
	Paused bool
	// Refusing fails the requests that cannot be served, instead of holding them.
	Refusing bool
	// IsDeposed adds to Refusing that the next primary may repeat those requests.
	IsDeposed bool
	// RequiresPeer forbids writes without a link even where membership allows them.
	RequiresPeer bool
	// PublishesFlushes makes a flush or a FUA write wait until the witness holds the log's position.
	PublishesFlushes bool
}

// Volume is one volume on one node, in either role. Except where a comment says
// otherwise, only its scheduler's executor may use it.
type Volume struct {
	*task.Scheduler
	Replica *replica.Replica
	// ImageCheck tells when the image must be read in full.
	ImageCheck imagecheck.Monitor
	// PeerStall measures the requests that wait for the peer.
	PeerStall store.StallMeter

	shared *Shared
	id     uint64
	name   string
	// guestSize is the part of the volume that is initialized.
	guestSize atomic.Int64
	policy    Policy
	// failure is why the volume has given up its disk, until the next connection.
	failure error
	// readAccount equals account unless the node has a ReadPool.
	account, readAccount *bufferpool.Account

	guestQueues
	primary primary

	// While there is a link, either caller or secondary is set.
	link      *channel
	caller    *caller
	secondary *secondary
	linkCount uint64
	// peerExpectedUntil is peerReturnPeriod after the end of the latest link as the primary, or 0.
	peerExpectedUntil time.Duration
	// wasTarget means that the latest link ended while this node served from the peer's replica.
	wasTarget bool

	comparison comparison
	// referredBlocks holds the blocks found undecided since the latest start of a bitmap. Their reports may not be stored yet.
	referredBlocks rangeset.Set
	// hasOwnSeries means that the volume has taken a position without a link since its latest connection.
	hasOwnSeries bool
	// hasInheritedRecords means that no flush has decided the open records since the start or the latest connection.
	hasInheritedRecords bool
	// keptDigests identifies the contents that repairs have put into the quarantine. A repair that fails is repeated without end.
	keptDigests map[xxh3.Uint128]bool

	// IsUnlinked means that the image's path no longer leads to the open file, so a restart loses that. Any goroutine may set it.
	IsUnlinked atomic.Bool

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
	// appliedCount is the result of CountAppliedWrites.
	appliedCount atomic.Int32
	// completedCosts sums the requests since the latest MeasureBacklog, by block.Op.
	completedCosts [block.OpZero + 1]int64
	freeOperations eventloop.Recycler[operation]
}

// New returns a volume that holds every request, and is usable once its replica is.
func New(shared *Shared, scheduler *task.Scheduler, id uint64, name string, paths replica.Paths) *Volume {
	v := &Volume{Scheduler: scheduler, Replica: replica.New(shared.Store, scheduler, id, paths), shared: shared, id: id, name: name}
	v.account = shared.Pool.NewAccount(scheduler.Executor)
	if v.readAccount = v.account; shared.ReadPool != nil && !faultpoint.IsActive("read-shares-buffers-with-held-writes") {
		v.readAccount = shared.ReadPool.NewAccount(scheduler.Executor)
	}
	v.freeOperations.Initialize(scheduler.Executor, &shared.operations)
	v.sendOrder.Start, v.locks.Grant = (*operation).enterSendOrder, func(owner *lockOwner) { owner.onGrant() }
	v.primary.volume, v.hasInheritedRecords = v, true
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
	startsRefusing := policy.Refusing && !v.policy.Refusing
	v.policy = policy
	if policy.IsStandalone {
		v.failure = nil // The only copy carries on, and fails the requests that it cannot execute.
		v.Replica.AcceptPayloads()
	}
	if startsRefusing {
		v.AbortStarted()
	}
	v.resume()
}

// ClassifyDiskError returns an error with the text of err. It matches only ErrDiskFull, and only if err means that.
func ClassifyDiskError(err error) error {
	if store.IsNoSpace(err) || errors.Is(err, ErrDiskFull) {
		return ErrDiskFull
	}
	return errors.New(err.Error())
}

// failDisk asks the node to stop using its disk.
func (v *Volume) failDisk(err error) {
	cause := ClassifyDiskError(err)
	if v.failure == nil || errors.Is(v.failure, ErrDiskFull) && !errors.Is(cause, ErrDiskFull) {
		v.failure = fmt.Errorf("volume %s: %w", v.name, cause)
		v.shared.OnDiskFailure(v.failure)
	}
}

// IsCurrent reports that the replica may serve without a link. Any goroutine may call it.
func (v *Volume) IsCurrent() bool { return v.Replica.GetCondition() == volumestate.Current }

// IsIncomplete reports that this node has not finished its first copy of the volume. Any goroutine may call it.
func (v *Volume) IsIncomplete() bool { return v.Replica.GetCondition() == volumestate.NeverCopied }

// IsOutdated reports the condition volumestate.Outdated. Any goroutine may call it.
func (v *Volume) IsOutdated() bool { return v.Replica.GetCondition() == volumestate.Outdated }

func (v *Volume) isStandalone() bool {
	return v.link == nil && v.policy.Serve && v.policy.IsStandalone && v.IsCurrent() && v.peerRequestCount == 0
}

// getRefusal returns the error of a request that cannot be served.
func (v *Volume) getRefusal() error {
	if v.policy.Refusing && !v.policy.IsDeposed {
		return block.ErrUnavailable
	}
	return block.ErrNotPrimary // Without Refusing, an earlier policy has aborted the request.
}

// hasLease reports that no other node can have become the primary.
func (v *Volume) hasLease() bool { return v.Now() < time.Duration(v.shared.LeaseExpiry.Load()) }

// isServing reports whether guest requests can make progress.
func (v *Volume) isServing() bool { return v.policy.Serve && v.caller != nil || v.isStandalone() }

// isWritable reports whether guest writes can make progress.
func (v *Volume) isWritable() bool { return v.isServing() && (v.link != nil || !v.policy.RequiresPeer) }

// resume moves every waiting operation on after a change of policy or link.
func (v *Volume) resume() {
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

// IsPaused reports that no new work should start, so that Drain returns.
func (v *Volume) IsPaused() bool { return v.policy.Paused }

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
