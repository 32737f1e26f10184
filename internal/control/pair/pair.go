// Package pair is one node's control plane. It connects to the peer, executes the
// decisions of the membership machine, and drives the volumes through checkpoints,
// resync and verify.
//
// All of it runs on one control loop, and reaches the disk, the network, the witness
// and the clocks only through Options. The simulator therefore runs it unchanged.
package pair

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/catalog"
	"twindisk/internal/control/export"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
	"twindisk/internal/control/verify"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/lag"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
	"twindisk/internal/platform/store"
	"twindisk/internal/platform/transport"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
)

// Options configures a Pair and gives it its environment.
type Options struct {
	PairName                           string
	Self                               block.NodeID
	MetadataDirectory, VolumeDirectory string

	PeerTimeout, TakeoverTimeout, IOHoldTimeout, DiskTimeout time.Duration
	// HasQuorumHook means that the Host suspends the VMs of a primary without quorum.
	HasQuorumHook bool
	// RequiresPeer refuses writes while degraded.
	RequiresPeer bool
	VerifyPeriod time.Duration
	// VerifyRate, in bytes per second, replaces the pacing by VerifyPeriod unless it is 0.
	VerifyRate int64
	// HasLocalDegradedFlush lets a sole node answer a flush before the witness holds its log position. That saves a round trip
	// to a distant witness, but a restore of the node can then lose flushed writes unnoticed: see journal/design/format-5.md.
	HasLocalDegradedFlush bool
	// InspectionInterval replaces defaultInspectionInterval unless it is 0.
	InspectionInterval time.Duration
	// LogSize is that of a new log, unless it is 0.
	LogSize int64

	// Executor is the control loop. NewExecutor starts a loop of the data path.
	Executor    eventloop.Executor
	NewExecutor func() eventloop.Executor
	// PeerAddress is where Network dials.
	PeerAddress string
	// HardwareID identifies the server, or is empty.
	HardwareID string
	// LaneCount replaces replication.LaneCount unless it is 0. Both nodes need the same.
	LaneCount int
	Files     store.FileSystem
	Volatile  store.VolatileStore
	Network   transport.Network
	Witness   membership.Witness
	Frontend  Frontend
	// HoldSentinel is peer.Options.HoldSentinel.
	HoldSentinel func(index int, sentinel transport.Connection)
	// PrepareFiles, unless it is nil, runs before Start opens any file. The peer waits as long as its task makes progress.
	PrepareFiles func(*task.Task) error
	// OnSlowStart, unless it is nil, runs if Start must read a whole image. GetStatus works from then on. It must not block.
	OnSlowStart func()
	// OnResyncChange, unless it is nil, is told when the primary starts and ends a resync. It must not block.
	OnResyncChange func(isRunning bool)
	// PrepareRejoin, unless it is nil, runs outside the loops before an excluded secondary takes part in the guests' writes. It may block.
	PrepareRejoin func()
	// OnPeerContact, unless it is nil, follows each control message and progress notice of the peer. It must not block.
	OnPeerContact func()
	// BeginContentChange, unless it is nil, precedes a repair that may change what guests read from the volume with name,
	// or from all if that is empty. Unless it fails, end follows the change.
	BeginContentChange func(t *task.Task, name string) (end func(), err error)
	// DescribeClients may be nil. It must not block.
	DescribeClients func() Clients
	// RoleReturnDelay replaces defaultRoleReturnDelay unless it is 0.
	RoleReturnDelay time.Duration
	// Host may be nil.
	Host Host
	// GetCertificateExpiry, unless it is nil, supplies peer.Health.CertificateExpiry.
	GetCertificateExpiry func() int64
	// Pool and ReadPool come from CreatePools.
	Pool, ReadPool *bufferpool.Pool
	Checksums      *checksum.Cache
	Logger         *slog.Logger
	Random         *rand.Rand
	WallClock      func() time.Time
	BootID         string
}

// CreatePools maps sizeBytes of buffers. With RequiresPeer, writes may be held while
// reads are served, so a quarter forms the ReadPool. Otherwise that is nil.
func (o *Options) CreatePools(sizeBytes int64) (err error) {
	if o.RequiresPeer {
		if o.ReadPool, err = bufferpool.New(sizeBytes / 4); err != nil {
			return err
		}
		sizeBytes -= sizeBytes / 4
	}
	o.Pool, err = bufferpool.New(sizeBytes)
	return err
}

// ListPools returns the pools that CreatePools has created.
func (o *Options) ListPools() []*bufferpool.Pool {
	if o.ReadPool == nil {
		return []*bufferpool.Pool{o.Pool}
	}
	return []*bufferpool.Pool{o.Pool, o.ReadPool}
}

// Pair is a node's side of its pair. Only the control loop may use it. Methods with
// a task parameter run in a task that Go has started.
type Pair struct {
	*task.Scheduler
	options Options
	logger  *slog.Logger
	shared  *replication.Shared
	machine *membership.Machine
	regions regions
	// changed is notified after every event.
	changed  task.Condition
	stopping bool
	// endQuickStart is set while Start runs.
	endQuickStart func()
	// pausedTime is the total by which ticks have been late, and resumedAt dates the latest tick that was very late.
	lastTick, pausedTime, resumedAt time.Duration
	// exclusionCount counts the exclusions that have started to sync the volumes.
	exclusionCount int

	metadataErrors *metadata.ErrorCounter
	superblockState
	metaStall  store.StallMeter
	faults     faults
	slowCopy   slowCopy
	roleReturn roleReturn
	host       hostState
	restart    restartState
	log        logState
	publisher  publisher
	// witnessErr is the result of the latest call to the witness.
	witnessErr error

	catalog *catalog.Catalog
	// catalogLock is held while volumes are added or removed, and while a session depends on their list.
	catalogLock task.Mutex
	volumes     []*volume
	loops
	// isCatalogChanging hides a change from guests until the peer has it too.
	isCatalogChanging bool
	// isCancelled tells scans on other loops that the node is stopping.
	isCancelled atomic.Bool
	policy      replication.Policy
	// unwritableSince starts the I/O hold timeout. It is 0 while writes are served.
	unwritableSince time.Duration
	// isPaused holds new requests during a switchover or a shutdown.
	isPaused, isSwitching bool

	connector *peer.Connector
	registry  peer.Registry
	// session is nil while there is no control connection.
	session *session
	// startPositions holds the position at which each current replica was opened, by volume ID. It is nil from the first merge on.
	startPositions map[uint64]replica.Position
	// settingWarnings names the settings in which the peer differed when it last connected.
	settingWarnings []string

	checkpointer
	exporter     *export.Exporter
	reporter     *verify.Reporter
	verifier     *verify.Scheduler
	imageChecker *verify.ImageChecker
	probe        probeState
	scanPacer    *scan.Pacer
	resync       resyncProgress
	comparison   comparison
}

// New returns a pair that does nothing until Start.
func New(options Options) *Pair {
	metadataErrors := metadata.NewErrorCounter(options.Files, options.MetadataDirectory)
	p := &Pair{Scheduler: task.NewScheduler(options.Executor), options: options, logger: options.Logger, metadataErrors: metadataErrors}
	p.loops = newLoops(options.NewExecutor, cmp.Or(options.LaneCount, replication.LaneCount))
	p.exporter = export.NewExporter(p.Scheduler, options.Frontend, p.step)
	p.shared = &replication.Shared{
		Self: options.Self, Pool: options.Pool, ReadPool: options.ReadPool,
		RequestPublication: p.requestPublication,
		Logger:             options.Logger, WallClock: options.WallClock,
		OnDiskFailure: func(err error) { p.Post(func() { p.failDisk(err) }) },
		OnDivergence:  func(reports []divergence.Report) { p.Post(func() { p.reporter.AddReports(reports) }) },
		ListUndecidedReports: func(volume string, offset, length int64) []divergence.Report {
			return p.reporter.ListUndecidedReports(volume, offset, length)
		},
		HasAcceptedLoss: func(volume string, offset, length int64) bool {
			return p.reporter.HasAcceptedLoss(volume, offset, length)
		},
		ResolveUndecidedReports: func(t *task.Task, volume string, blocks rangeset.Range) {
			_ = t.Call(p.Scheduler, func(t *task.Task) error { p.reporter.ResolveUndecidedReports(t, volume, blocks); return nil })
		},
		BeforeRepair: func(t *task.Task, reports []divergence.Report) {
			_ = t.Call(p.Scheduler, func(t *task.Task) error { p.reporter.StoreProvisional(t, reports); return nil })
		},
	}
	p.options.Files = &lag.Handicap{FileSystem: metadataErrors, IsActive: &p.shared.IsHandicapped}
	p.scanPacer = scan.NewPacer(&p.shared.GuestLatency)
	p.connector = p.newConnector()
	p.catalog = p.newCatalog()
	p.registerHandlers()
	p.registerHostHandlers()
	p.registerRejoinHandlers()
	minRateNotification.Handle(&p.registry, func(_ *peer.Connection, rate int64) { p.storeMinRate(rate) })
	p.createVerifier()
	return p
}

// Abandon frees the tasks of a pair whose loops run no more callbacks.
func (p *Pair) Abandon() {
	p.Scheduler.Abandon()
	for _, scheduler := range p.schedulers {
		scheduler.Abandon()
	}
}

func (p *Pair) getTickInterval() time.Duration {
	return min(100*time.Millisecond, p.options.PeerTimeout/5)
}

// tick sends the heartbeat and notices timeouts.
func (p *Pair) tick() {
	if p.stopping && p.session == nil {
		return
	}
	now := p.Now()
	// If this process was paused or starved, the peer's messages may be waiting unread.
	if delay := now - p.lastTick - p.getTickInterval(); delay > p.getTickInterval()/2 {
		p.machine.DiscountPause(delay, now)
		if !faultpoint.IsActive("pause-counts-as-disk-stall") {
			p.pausedTime += delay
		}
		if c := p.getConnection(); c != nil {
			c.DiscountPause(delay)
		}
		if delay > p.slowCopy.detector.Limit/2 {
			p.resumedAt = now
		}
	}
	p.lastTick = now
	runningTime := now - p.pausedTime // Completions, too, may be waiting unread.
	peerStall := p.measureFaults(runningTime)
	p.watchCopies(now, peerStall.OldestAge)
	if p.session != nil {
		p.session.Tick(peer.LinkActivity{HasFrames: p.shared.LinkFrames.IsCurrent(), Stall: peerStall.Duration})
	}
	p.scanPacer.Tick(p.Scheduler)
	p.shared.LinkFrames.Age()
	p.step()
	p.tickHost(now)
	p.tickRoleReturn(now)
	delay := p.getTickInterval()
	if p.session != nil {
		delay = p.session.GetTickDelay()
	}
	p.After(delay, p.tick)
}

// step brings everything in line with the membership machine. It runs after every event.
func (p *Pair) step() {
	now := p.Now()
	p.updateLog()
	var action membership.Action
	if !p.stopping {
		action = p.machine.Next(now)
	}
	p.regions.storeMembership(p.machine.GetVolatileState())
	p.shared.LeaseExpiry.Store(int64(p.machine.GetLeaseExpiry(now)))
	p.applyPolicy(now)
	if s := p.session; s != nil && s.IsAccepted() && !p.mayContinue(s) {
		s.Close(errMembershipChanged)
	}
	p.storeSuperblock()
	// A stored record with a higher term than the current one is a promotion that the witness has overruled.
	if s, stored := p.session, p.stored.Membership.Record; s != nil && stored.Term <= p.machine.GetState().Record.Term {
		s.AnnounceRecord(stored)
	}
	p.updateExports()
	p.imageChecker.StartSteps()
	p.connector.DialIfDue()
	p.changed.Notify()
	p.executeAction(action)
}

// applyPolicy tells the volumes what they may do.
func (p *Pair) applyPolicy(now time.Duration) {
	policy := replication.Policy{Permission: p.machine.GetPermission(now), Paused: p.isPaused, RequiresPeer: p.options.RequiresPeer}
	policy.PublishesFlushes = policy.IsSoleAuthority && p.machine.GetState().Record.Degraded && !p.options.HasLocalDegradedFlush
	policy.Serve = policy.Serve && p.log.isStarted && p.catalog.IsTrusted()
	if s := p.session; s != nil && s.defersComparison && !p.machine.IsInSync() {
		policy.Serve = false
	}
	if policy.Serve && (!policy.RequiresPeer || p.machine.HasSession() && p.session.IsReady()) {
		p.unwritableSince = 0
	} else if p.unwritableSince == 0 || !p.machine.IsPrimary() {
		p.unwritableSince = now
	}
	// The requests of the VMs from before a forced promotion must not complete after it.
	isBeingPromoted := p.machine.HasWonPromotion() && p.machine.GetState().Defect != membership.NoDefect
	policy.IsDeposed = !p.machine.IsPrimary() || p.stopping && p.session == nil || isBeingPromoted
	policy.Refusing = policy.IsDeposed ||
		p.unwritableSince != 0 && now > p.unwritableSince+p.options.IOHoldTimeout && (policy.Serve || !p.areGuestsSuspended()) && !faultpoint.IsActive("no-io-hold-timeout")
	if p.stopping && p.session == nil && !faultpoint.IsActive("serve-while-stopping") {
		// Nothing renews the lease any more, so a request that started now might wait for it forever.
		policy.Serve, policy.IsStandalone = false, false
	}
	p.restart.isFinished = p.restart.isFinished || policy.Serve || !p.machine.IsPrimary()
	if policy == p.policy {
		return
	}
	p.policy = policy
	for _, v := range p.volumes {
		v.Post(func() { v.SetPolicy(policy) })
	}
}

// failDisk gives up this node's claim to hold every acknowledged write.
func (p *Pair) failDisk(err error) {
	p.logger.Error("the disk failed, so this node must resync from its peer", "error", err)
	isFull := errors.Is(err, replication.ErrDiskFull)
	p.faults.diskErr = err
	p.resign(p.faults.getDiskFault())
	if isFull {
		p.machine.FailWrite()
	} else {
		p.machine.FailDisk()
	}
	p.step()
	p.updateQuorum(p.Now()) // The next tick may find this node deposed.
}
