package membership

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
)

const (
	// forcedTermStep puts a forced promotion above any term that an unreachable peer may have reached.
	forcedTermStep = 1 << 20
	// unseenTermStep puts a record above the terms that a copy of the primary may have reached at a witness that has lost them.
	// That copy then cannot displace the pair when it returns.
	unseenTermStep = 1000
	// forcedCheckpointStep puts a forcibly promoted disk above any checkpoint that others remember of it.
	forcedCheckpointStep = 1 << 32
)

// Config is the fixed input of a Machine.
type Config struct {
	Self block.NodeID
	// NewInstance is random and not 0. It applies unless this process continues an instance.
	NewInstance Instance
	// BootID serves only the migration of a format 1 State.
	BootID string
	// PeerAddress is where this process dials its peer. HardwareID is that of Host.
	PeerAddress, HardwareID string
	// BootTime is the wall time since the Unix epoch at which the clock of the Machine showed 0.
	BootTime time.Duration
	// LoadDuration is how long the process has run before New, which is no part of an outage.
	LoadDuration time.Duration
	// Files identifies the files from which the State was read.
	Files FileIDs
	// IsRolledBack means that an earlier process of this boot has stored a later superblock of this store.
	IsRolledBack bool
	// HasVolumes means that the catalog lists a volume, which it may do although the State is new.
	HasVolumes bool
	// PeerTimeout applies to the primary, and TakeoverTimeout to the secondary.
	PeerTimeout, TakeoverTimeout time.Duration
	// CatchUpTimeout is how long a secondary waits for a connected primary to start mirroring before it takes over.
	CatchUpTimeout time.Duration
}

// Permission is what a node may do for guests.
type Permission struct {
	// Serve allows guest requests.
	Serve bool
	// IsStandalone allows them without the peer.
	IsStandalone bool
	// RequiresSyncBeforeAck means that the peer could not take over, so each write must be durable here.
	RequiresSyncBeforeAck bool
}

// Machine is the membership of one node. After every event, its caller executes what Next
// returns, saves GetVolatileState, and starts to store GetState if that has changed. It reports
// the end of that with SetStored. Times are durations since boot.
type Machine struct {
	config        Config
	state, stored State
	volatile      VolatileState
	// hasDiskError means that an operation has failed since the replica was last up to date.
	hasDiskError bool
	// requiresResync means that an image lacks writes, so not even a node that is listed alone is up to date.
	requiresResync bool
	// hasUnmirroredWrites means that an earlier process has served alone, and that no resync has finished since.
	hasUnmirroredWrites bool

	session *session
	peer    peerView
	witness witnessView
	// witnessLeaseExpiry ends the time in which no other instance can acquire the witness lease.
	witnessLeaseExpiry time.Duration
	startedAt          time.Duration
	exclusion          exclusionStep
	proposal           proposal
	renewal            renewal
	promotion          promotionView
	// acceptedTerm is the term of the record that an operator has confirmed with ConfirmPair, or 0.
	acceptedTerm uint64
	// steppedAt is the time of the latest call of Next.
	steppedAt time.Duration
	// history is ahead of that in state, which changes only when it must be stored.
	history History
}

// New returns the machine of a node that has just started from state. After a reboot, volatile is zero.
func New(config Config, state State, volatile VolatileState, now time.Duration) *Machine {
	m := &Machine{
		config: config, state: state, stored: state, volatile: volatile, startedAt: now, steppedAt: now,
		peer: peerView{contactAt: now, leasedAt: now}, proposal: proposal{isSent: true},
	}
	m.volatile.IsStopped = false
	if state.StandaloneBootID != "" && state.StandaloneBootID == config.BootID {
		m.volatile.HasHeldLease = true
	}
	isRolledBack := config.IsRolledBack || state.Checkpoint < volatile.Checkpoint || state.getHighestTerm() < volatile.HighestTerm
	isRolledBack = isRolledBack && !faultpoint.IsActive("ignore-volatile-bounds")
	m.volatile.Checkpoint, m.volatile.HighestTerm = max(volatile.Checkpoint, state.Checkpoint), max(volatile.HighestTerm, state.getHighestTerm())
	m.recoverPeerState(volatile)
	// A record from a backup may list this instance, and must not let it connect without the witness.
	if volatile.Instance == 0 || isRolledBack {
		m.volatile.Instance = config.NewInstance
	}
	if state.IsOutdatedAfterRestart || isRolledBack {
		m.MarkOutdated()
		m.state.Checkpoint, m.state.ProposedTerm = max(state.Checkpoint, volatile.Checkpoint), max(state.ProposedTerm, volatile.HighestTerm)
	}
	if isRolledBack {
		m.markRolledBack()
		m.state.ForgottenTerm = max(state.ForgottenTerm, volatile.HighestTerm)
		m.ReportPossibleRestore()
	}
	m.state.ForgottenTerm = max(m.state.ForgottenTerm, volatile.ForgottenTerm)
	// Only the run directory can prove that the original files never reached a later state.
	if volatile.Instance == 0 && state.Record.Term > 0 && config.Files.IsCopyOf(state.Files) && !faultpoint.IsActive("trust-copied-files") {
		m.markStateLost()
	}
	m.state.IsOutdatedAfterRestart, m.state.StandaloneBootID, m.state.Files = false, "", config.Files
	if faultpoint.IsActive("rebooted-node-is-up-to-date") {
		m.volatile.Instance, m.volatile.IsUpToDate = max(state.Record.Instances[config.Self], 1), true
	}
	if !m.isListed() || m.state.Defect != NoDefect {
		m.RevokeUpToDate()
	}
	m.loadHistory(volatile.Instance == 0, now)
	return m
}

// recoverPeerState takes over what an earlier process of this boot knew of the peer. Without an instance, that process had another store.
func (m *Machine) recoverPeerState(volatile VolatileState) {
	isSameStore, known, stored := volatile.Instance != 0, volatile.PeerCheckpoint, &m.state.PeerCheckpoint
	if !isSameStore {
		m.volatile.LastPeer = LastPeer{}
	}
	switch {
	case known.Number == 0 || faultpoint.IsActive("forget-peer-checkpoint-at-restore"):
	case known.Disk == stored.Disk:
		stored.Number = max(stored.Number, known.Number)
	case isSameStore || stored.Disk == "":
		*stored = known
	}
}

// GetState returns the state that must be durable before the node acts on it.
func (m *Machine) GetState() State { return m.state }

// GetVolatileState returns the state that the next process of this boot starts from.
func (m *Machine) GetVolatileState() VolatileState {
	volatile := m.volatile
	volatile.ForgottenTerm, volatile.PeerCheckpoint = m.state.ForgottenTerm, m.state.PeerCheckpoint
	return volatile
}

// SetStored reports that state is durable.
func (m *Machine) SetStored(state State) {
	m.stored, m.volatile.Checkpoint, m.volatile.HighestTerm = state, state.Checkpoint, state.getHighestTerm()
}

// IsPrimary reports whether the newest known record names this node as the primary.
func (m *Machine) IsPrimary() bool {
	return m.state.Record.Term > 0 && m.state.Record.Primary == m.config.Self
}

// isListed reports whether the record has this node's disk in sync.
func (m *Machine) isListed() bool { return m.state.Record.lists(m.config.Self, m.state.Disk) }

func (m *Machine) isInstanceListed() bool {
	return m.state.Record.Instances[m.config.Self] == m.volatile.Instance
}

// GetPermission returns what both the current and the stored state allow.
func (m *Machine) GetPermission(now time.Duration) Permission {
	current, stored := m.derivePermission(&m.state, now), m.derivePermission(&m.stored, now)
	return Permission{
		Serve: current.Serve && stored.Serve, IsStandalone: current.IsStandalone && stored.IsStandalone,
		RequiresSyncBeforeAck: current.RequiresSyncBeforeAck || stored.RequiresSyncBeforeAck,
	}
}

func (m *Machine) derivePermission(state *State, now time.Duration) Permission {
	record, self, s := &state.Record, m.config.Self, m.session
	isListedPrimary := record.Primary == self && record.Disks[self] == state.Disk && record.Instances[self] == m.volatile.Instance
	if !isListedPrimary || state.Defect != NoDefect || m.volatile.IsStopped {
		return Permission{}
	}
	permission := Permission{RequiresSyncBeforeAck: record.Degraded && !faultpoint.IsActive("skip-degraded-sync") || s != nil && !s.isSynced && !s.plan.IsAuthority[self.Peer()]}
	if m.exclusion != notExcluding || state.Pending == Exclusion || state.Pending == Handover {
		return permission
	}
	isSoleReplica := record.Degraded && m.isUpToDate() && state.Pending == NoSwap && (s == nil || !s.isJoining)
	permission.IsStandalone = isSoleReplica && now < m.getWitnessLeaseExpiry()
	// Beside its peer a primary need not be up to date: it compares each block before it returns it.
	isMirroring := s != nil && s.isReady && (record.Degraded || m.isPeerListed())
	permission.Serve = permission.IsStandalone || isMirroring && now < m.getMirroringDeadline()
	return permission
}

// Adopt takes record if it is newer than the known one. Its source does not matter: a record
// from a witness of any incarnation can exclude this node.
func (m *Machine) Adopt(record Record, now time.Duration) {
	previous, self := m.state.Record, m.config.Self
	if record.Term <= previous.Term || previous.Term > 0 && record.PairID != previous.PairID {
		return
	}
	isServedByCopy, wasServing := m.isServedByCopy(record), m.isServing()
	isForked, isForced := m.isForkedBy(record), record.ForcedTerm != previous.ForcedTerm && previous.Term > 0
	m.state.Record, m.state.Pending, m.exclusion = record, NoSwap, notExcluding
	m.witness.isCurrent = m.witness.isCurrent && m.witness.Record == record
	if record.Term < m.state.ProposedTerm && !m.IsConfirmed() {
		m.state.Pending, m.session = Outranking, nil
	}
	if !record.IsForced || record.Primary != self {
		m.forgetPromotion()
	}
	wasAlone := previous.Primary == self && previous.Degraded
	if record.Primary == self && record.Degraded && !wasAlone {
		m.markHistoryDated()
	}
	if !m.isListed() {
		m.state.Proposers = [proposerCount]Instance{} // A copy of this disk has the same ones, and may be readmitted in its place.
	}
	if !record.grantsLease(m.volatile.Instance) {
		m.volatile.HasHeldLease, m.witnessLeaseExpiry = false, 0
	}
	// A secondary that learns of the term first ends the session, whose wait is no evidence against it.
	needsNewSession := m.awaitsNewTerm() || m.predatesSession() || m.IsPrimary() && m.peer.hasAwaitedTerm
	if record.PromotionTerm != previous.PromotionTerm || record.Degraded && !previous.Degraded || isForked || isForced || needsNewSession {
		m.session = nil
		m.peer.restartTimeouts(now)
	}
	// The primary may have had to wait for this record, and the session in which it did may have ended already.
	m.postponeCatchUpDeadline(now)
	switch {
	case isForked || isForced && !m.IsPrimary():
		m.markDefect(Diverged)
		m.state.IsContested, m.state.History = m.state.IsContested || isForced && (wasAlone || wasServing) || previous.IsForced && wasAlone, m.history
	case isServedByCopy:
		m.markStateLost()
	case m.isListed():
	case previous.Disks[self] == m.state.Disk && record.Disks[self] != m.state.Disk:
		m.markStateLost() // Another disk has served in its place, possibly with the same images.
	case previous.Term == 0:
		m.markDefect(Inconsistent)
		m.state.ForgottenTerm = unknownTerm // The node's previous disk may have served alone.
		if isPeerPromoted := record.IsForced && !m.IsPrimary(); isPeerPromoted && m.config.HasVolumes {
			m.markDefect(Diverged)
		} else {
			m.state.HasUnexaminedImages = isPeerPromoted
		}
	case m.session == nil:
		m.RevokeUpToDate()
	}
}

// isForkedBy reports that record does not descend from what this instance has done. It lists a
// copy of this node, or makes the peer primary although this node has served alone and never readmitted it.
func (m *Machine) isForkedBy(record Record) bool {
	self := m.config.Self
	isReplaced := m.isInstanceListed() && record.Disks[self] == m.state.Disk && record.Instances[self] != m.volatile.Instance
	return isReplaced || m.isSoleAuthority() && record.Primary != self
}

// isServedByCopy reports that record lists this disk alone, through a swap that was not sent from it.
// Checkpoint numbers cannot show that, since a disk and its copy count independently.
func (m *Machine) isServedByCopy(record Record) bool {
	self := m.config.Self
	instance := record.Instances[self]
	isOwn := instance == m.volatile.Instance || slices.Contains(m.state.Proposers[:], instance)
	// A backup from before an exclusion may know the instance, but not its proposal.
	own := &m.state.Record
	mayHaveExcluded := own.Degraded || m.state.Pending != NoSwap || m.state.ProposedTerm > own.Term
	return record.Degraded && record.lists(self, m.state.Disk) && (!isOwn || !mayHaveExcluded)
}

// ForcePromotion makes this node the sole primary on an operator's word that the peer is down. The node must have a record: see ErrNoRecord.
// isIntact means that no volume is known to lack writes which it once held.
func (m *Machine) ForcePromotion(isIntact bool, now time.Duration) {
	record, self := m.state.Record, m.config.Self
	isRepetition := m.history.hasPromotion() && !m.state.IsContested
	record.Term = m.computeForcedTerm(m.promotion.rivalTerm)
	if !m.IsPrimary() || m.state.Defect != NoDefect {
		record.PromotionTerm = record.Term
	}
	record.Primary, record.Degraded, record.ForcedTerm, record.Incarnation = self, true, record.Term, ""
	record.Disks[self], record.Instances[self] = m.state.Disk, m.volatile.Instance
	// After an earlier promotion, the disk still lacks what it lacked then, although its defect and its checkpoint no longer show that.
	switch {
	case record.IsForced && m.isServing():
	case !isIntact || m.state.Defect != NoDefect:
		record.ForcedCheckpoint = 0
	case !record.IsForced:
		record.ForcedCheckpoint = m.state.Checkpoint
	case !m.IsPrimary():
		record.ForcedCheckpoint = 0
	}
	record.IsForced = true
	m.Adopt(record, now)
	m.state.Defect, m.state.PeerCheckpoint, m.state.ForgottenTerm, m.requiresResync = NoDefect, Checkpoint{}, 0, false
	m.state.IsContested, m.state.HasUnexaminedImages, m.promotion = false, false, promotionView{watchedSince: now, isEffective: true}
	m.state.IsRolledBack, m.state.HasPromotionLapsed, m.state.OverriddenLease = false, false, m.witness.Lease.Checkpoint
	m.ExtendPromotion(now)
	m.recordPromotion(isRepetition, now)
	if !faultpoint.IsActive("forced-disk-stays-outdated") {
		m.state.Checkpoint += forcedCheckpointStep
	}
	m.becomeUpToDate()
}

// IsForcedPeerIntact reports that the peer held everything that it had confirmed to this node when it was forcibly promoted.
func (m *Machine) IsForcedPeerIntact() bool {
	record, known := &m.state.Record, m.state.PeerCheckpoint
	return !m.IsPrimary() && record.Disks[record.Primary] == known.Disk && record.ForcedCheckpoint >= max(known.Number, 1) ||
		faultpoint.IsActive("report-only-dirty-blocks")
}

// Stop ends the permission to serve. The replica stays up to date for the next process of this boot.
// A swap that was never sent is withdrawn, or that process could not connect without the witness.
func (m *Machine) Stop() {
	m.volatile.IsStopped, m.exclusion, m.state.History = true, notExcluding, m.history
	m.WithdrawUnsentSwap()
}
