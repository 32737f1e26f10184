package membership

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
)

const (
	// unseenTermStep puts a record above the terms that a copy of the primary may have reached at a witness that has lost them.
	// That copy then cannot displace the pair when it returns.
	unseenTermStep = 1000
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
	// Files identifies the files from which the State was read.
	Files FileIDs
	// IsRolledBack means that an earlier process of this boot has stored a later superblock of this store.
	IsRolledBack bool
	// PeerTimeout applies to the primary, and TakeoverTimeout to the secondary.
	PeerTimeout, TakeoverTimeout time.Duration
	// CatchUpTimeout is how long a secondary waits for a connected primary to start mirroring before it takes over.
	CatchUpTimeout time.Duration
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
	// isDiskHung is the latest argument of SetDiskHung.
	isDiskHung bool
	// requiresResync means that an image lacks writes, so not even a node that is listed alone is up to date.
	requiresResync bool
	// hasUnmirroredWrites means that an earlier process has served alone, and that no resync has finished since.
	hasUnmirroredWrites bool
	// isConfirmedCopy is the result of IsConfirmedCopy.
	isConfirmedCopy bool
	// logPosition is the latest argument of SetLogPosition.
	logPosition LogPosition

	session *session
	peer    peerView
	witness witnessView
	// witnessLeaseExpiry ends the time in which no other instance can acquire the witness lease.
	witnessLeaseExpiry time.Duration
	startedAt          time.Duration
	exclusion          exclusionStep
	proposal           proposal
	renewal            renewal
	// promotion is nil unless a forced promotion is running.
	promotion *promotion
	// acceptedTerm is the term of the record that an operator has confirmed with ConfirmPair, or 0.
	acceptedTerm uint64
	// steppedAt is the time of the latest call of Next.
	steppedAt time.Duration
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
		isOnlyCopied := m.state.Defect == NoDefect || m.state.IsOnlyCopied
		m.markStateLost()
		m.state.IsOnlyCopied = isOnlyCopied
	}
	m.state.IsOutdatedAfterRestart, m.state.StandaloneBootID, m.state.Files = false, "", config.Files
	if faultpoint.IsActive("rebooted-node-is-up-to-date") {
		m.volatile.Instance, m.volatile.IsUpToDate = max(state.Record.Instances[config.Self], 1), true
	}
	if !m.isListed() || m.state.Defect != NoDefect {
		m.RevokeUpToDate()
	}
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
func (m *Machine) GetPermission(now time.Duration) block.Permission {
	current, stored := m.derivePermission(&m.state, now), m.derivePermission(&m.stored, now)
	return block.Permission{
		Serve: current.Serve && stored.Serve, IsStandalone: current.IsStandalone && stored.IsStandalone,
		IsSoleAuthority: current.IsSoleAuthority || stored.IsSoleAuthority,
	}
}

func (m *Machine) derivePermission(state *State, now time.Duration) block.Permission {
	record, self, s := &state.Record, m.config.Self, m.session
	isListedPrimary := record.Primary == self && record.Disks[self] == state.Disk && record.Instances[self] == m.volatile.Instance
	if !isListedPrimary || state.Defect != NoDefect || m.volatile.IsStopped {
		return block.Permission{}
	}
	permission := block.Permission{IsSoleAuthority: record.Degraded && !faultpoint.IsActive("skip-degraded-sync") || s != nil && !s.isSynced && !s.plan.IsAuthority[self.Peer()]}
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
// from a witness of any incarnation can exclude this node. Only adoptConfirmedRival lets one promotion replace another.
func (m *Machine) Adopt(record Record, now time.Duration) {
	own := &m.state.Record
	if record.Term > own.Term && (own.Term == 0 || record.PairID == own.PairID) && !m.isRivalPromotion(record) {
		m.replaceRecord(record, now)
	}
}

func (m *Machine) replaceRecord(record Record, now time.Duration) {
	previous, self := m.state.Record, m.config.Self
	isServedByCopy, isForked := m.isServedByCopy(record), m.isForkedBy(record)
	// A node without a record cannot tell whether it has kept images from before the promotion.
	isForced := record.ForcedTerm != previous.ForcedTerm && (previous.Term > 0 || record.IsForced) ||
		previous.promotes(self) && record.promotes(self.Peer())
	m.state.Record, m.state.Pending, m.exclusion = record, NoSwap, notExcluding
	m.witness.isCurrent = m.witness.isCurrent && m.witness.Record == record
	if record.Term < m.state.ProposedTerm && !m.IsConfirmed() {
		m.state.Pending, m.session = Outranking, nil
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
	if previous.Term == 0 && !m.isListed() {
		m.markDefect(Inconsistent)
		m.state.ForgottenTerm = unknownTerm // The node's previous disk may have served alone.
	}
	switch {
	case isForked || isForced && !m.IsPrimary():
		m.markDefect(Diverged)
	case isServedByCopy:
		m.markStateLost()
	case isForced && m.isListed():
		m.markDefect(Inconsistent) // Until FinishPromotion.
	case m.isListed():
	case previous.Disks[self] == m.state.Disk && record.Disks[self] != m.state.Disk:
		m.markStateLost() // Another disk has served in its place, possibly with the same images.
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

// Stop ends the permission to serve. The replica stays up to date for the next process of this boot.
// A swap that was never sent is withdrawn, or that process could not connect without the witness.
func (m *Machine) Stop() {
	m.volatile.IsStopped, m.exclusion = true, notExcluding
	m.WithdrawUnsentSwap()
}
