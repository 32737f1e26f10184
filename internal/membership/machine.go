package membership

import "time"

// LeaseDuration is how long a secondary refrains from taking over after it has
// heard the primary. The primary relies on nine tenths of it, which allows for
// clock drift. It is part of the protocol, since both nodes must agree on it.
const LeaseDuration = time.Second

const (
	// forcedTermStep puts a forced promotion above any term that an unreachable peer may have reached.
	forcedTermStep = 1 << 20
	// forcedCheckpointStep puts a forcibly promoted disk above any checkpoint that others remember of it.
	forcedCheckpointStep = 1 << 32
	// restoredTermStep puts a restored record above any term that the peer saw before the witness lost it.
	restoredTermStep = 100
)

// Swap is the kind of a compare-and-swap whose outcome changes who may serve.
type Swap string

// The kinds of Swap.
const (
	NoSwap    Swap = ""
	Exclusion Swap = "exclusion"
	Rejoin    Swap = "rejoin"
	Handover  Swap = "handover"
	// Lost is a swap whose outcome the witness has lost. A delayed request or a restored
	// backup can still bring it back.
	Lost Swap = "lost"
)

// State is the durable part of a node's membership.
type State struct {
	// Disk is the UUID of this node's store.
	Disk string `json:"disk"`
	// Record is the newest record that the node has seen.
	Record Record `json:"record"`
	// Pending is a swap that may have been sent. Only a higher term resolves it.
	Pending Swap `json:"pending"`
	// Sealed means that the disk durably holds every write acknowledged in this term.
	Sealed bool `json:"sealed"`
	// Inconsistent means that the disk is no valid state of the volumes.
	Inconsistent bool `json:"inconsistent"`
	// IsOld means that the disk lacks writes which it had reported as durable, so no bitmap describes it.
	IsOld bool `json:"is_old"`
	// IsOldAfterRestart means that the node writes to an image which a restart would not open.
	IsOldAfterRestart bool `json:"is_old_after_restart,omitzero"`
	// Diverged means that the disk may hold writes which the primary lacks, because that was
	// forcibly promoted or has served alone too.
	Diverged bool `json:"diverged"`
	// NeedsTermIncrement means that a seal was lifted, and a copy of the sealed disk could still claim this term.
	NeedsTermIncrement bool `json:"owes_term"`
	// IsUnconfirmed means that the witness has lost data, and that the peer has not shown since
	// that Record is current. The witness's record is then no permission, even if it equals Record.
	IsUnconfirmed bool `json:"is_unconfirmed,omitzero"`
	// RestoredTerm is the term with which either node may have tried to replace a lost record.
	// That swap can take effect whenever the witness is emptied, so later swaps use higher terms.
	RestoredTerm uint64 `json:"restored_term,omitzero"`
	// ReportCounts is what the witness showed before the latest checkpoint or swap.
	ReportCounts ReportCounts `json:"report_counts,omitzero"`
	// PeerDiskFailed means that the peer has reported a disk failure since the nodes last mirrored.
	// Its own disk may have refused to store that.
	PeerDiskFailed bool `json:"peer_disk_failed,omitzero"`
	// CompleteBoot is the boot ID under which the node was last complete.
	CompleteBoot string `json:"complete_boot"`
	Checkpoint   uint64 `json:"checkpoint"`
	// PeerCheckpoint also names the disk to which the dirty sets refer.
	PeerCheckpoint Checkpoint `json:"peer_checkpoint"`
}

// Config is the fixed input of a Machine.
type Config struct {
	Self   Node
	BootID string
	// PeerTimeout applies to the primary, and TakeoverTimeout to the secondary.
	PeerTimeout, TakeoverTimeout time.Duration
	// CatchUpTimeout is how long a secondary lets a restarted primary copy from it before it takes over.
	CatchUpTimeout time.Duration
}

// Permission is what a node may do for guests.
type Permission struct {
	// Serve allows guest requests.
	Serve bool
	// Alone allows them without the peer, and reads without a lease.
	Alone bool
	// Durable requires a local sync before each acknowledgement, because the peer could not take over.
	Durable bool
}

// Machine is the membership of one node. Its caller stores GetState whenever that
// changes, reports so with SetStored, and executes what Next returns. Times are
// durations since boot.
type Machine struct {
	config        Config
	state, stored State
	// complete means that the node holds every acknowledged write.
	complete bool
	// hasMirrored means that this process has finished a resync, and so knows every unfinished write since.
	hasMirrored bool
	session     *session

	// contactAt starts the peer or takeover timeout, and leasedAt the latest lease that this node granted.
	contactAt, leasedAt time.Duration
	// urgentUntil is the end of a period in which the peer is excluded without a timeout.
	urgentUntil time.Duration
	// catchUpDeadline, unless it is 0, is when a secondary takes over from a primary
	// that has yet to finish copying from it. Reconnecting does not extend it.
	catchUpDeadline time.Duration
	// hadSession means that the peer has been connected since this node became primary.
	hadSession bool
	exclusion  exclusionStep
	// blankPeer is the disk of a connected peer that, like this node, has no record.
	blankPeer string
	witness   witnessView
}

type exclusionStep uint8

const (
	notExcluding exclusionStep = iota
	awaitingLease
	sealing
)

// New returns the machine of a node that has just started from state.
func New(config Config, state State, now time.Duration) *Machine {
	view := witnessView{swapAttempted: true, mayHaveSwapped: true, requiredCounts: state.ReportCounts}
	m := &Machine{config: config, state: state, stored: state, contactAt: now, leasedAt: now, witness: view}
	if state.IsOldAfterRestart {
		m.MarkOld()
		m.state.IsOldAfterRestart = false
	}
	return m
}

// GetState returns the state that must be durable before the node acts on it.
func (m *Machine) GetState() State { return m.state }

// SetStored reports that state is durable.
func (m *Machine) SetStored(state State) { m.stored = state }

// IsPrimary reports whether the newest known record names this node as the primary.
func (m *Machine) IsPrimary() bool {
	return m.state.Record.Term > 0 && m.state.Record.Primary == m.config.Self
}

// GetPermission returns what both the current and the stored state allow.
func (m *Machine) GetPermission() Permission {
	current, stored := m.permit(&m.state), m.permit(&m.stored)
	return Permission{Serve: current.Serve && stored.Serve, Alone: current.Alone && stored.Alone, Durable: current.Durable || stored.Durable}
}

func (m *Machine) permit(state *State) Permission {
	record, s := &state.Record, m.session
	if record.Term == 0 || record.Primary != m.config.Self || record.Disks[record.Primary] != state.Disk || !m.complete || state.Inconsistent {
		return Permission{}
	}
	permission := Permission{Durable: record.Degraded || s != nil && !s.isSynced}
	if state.Sealed || m.exclusion != notExcluding || state.Pending == Exclusion || state.Pending == Handover {
		return permission
	}
	permission.Alone = record.Degraded && state.Pending == NoSwap && (s == nil || !s.isJoining)
	permission.Serve = permission.Alone || s != nil && s.isReady && (record.Degraded || m.isPeerDiskListed())
	return permission
}

// isListed reports whether the record has this node's disk in sync.
func (m *Machine) isListed() bool {
	record, self := &m.state.Record, m.config.Self
	return record.Disks[self] == m.state.Disk && (!record.Degraded || record.Primary == self)
}

func (m *Machine) becomeComplete() {
	m.complete, m.state.CompleteBoot = true, m.config.BootID
}

func (m *Machine) becomeIncomplete() {
	m.complete, m.hasMirrored, m.state.CompleteBoot, m.exclusion = false, false, "", notExcluding
	m.liftSeal()
}

// liftSeal withdraws a seal within its term. A backup of the sealed disk could still
// use it, so the node moves the term on as soon as it can.
func (m *Machine) liftSeal() {
	m.state.Sealed, m.state.NeedsTermIncrement = false, m.state.NeedsTermIncrement || m.state.Sealed
}

// Adopt takes record if it is newer than the known one.
func (m *Machine) Adopt(record Record, now time.Duration) {
	previous := m.state.Record
	if record.Term <= previous.Term || previous.Term > 0 && record.PairID != previous.PairID {
		return
	}
	isFork := m.isFork(record)
	m.state.Record, m.state.Pending, m.state.Sealed, m.state.NeedsTermIncrement = record, NoSwap, false, false
	m.checkRestoredRecord(previous, now)
	m.exclusion = notExcluding
	if m.witness.record != record {
		m.witness.isKnown = false // What the witness last showed is outdated.
	}
	if record.Tenure != previous.Tenure || record.Degraded && !previous.Degraded || record.ForcedTerm != previous.ForcedTerm ||
		m.awaitsNewTerm() || m.state.Pending == Lost {
		m.session, m.contactAt, m.urgentUntil, m.catchUpDeadline, m.hadSession = nil, now, 0, 0, false
	}
	if isFork || record.ForcedTerm != previous.ForcedTerm && previous.Term > 0 {
		m.state.Diverged = !m.IsPrimary() // Of two forced promotions, this node's own may prevail after all.
	}
	switch {
	case m.isListed():
	case previous.Term == 0:
		m.state.Inconsistent = true
	case m.session == nil:
		m.becomeIncomplete()
	}
}

// FailDisk reports a disk error, after which the node may lack acknowledged writes.
func (m *Machine) FailDisk() {
	m.becomeIncomplete()
	m.session = nil
}

// FailWrite reports that a full disk has refused a write. Like a crash, that loses no acknowledged one.
func (m *Machine) FailWrite() {
	completeBoot := m.state.CompleteBoot
	m.FailDisk()
	m.state.CompleteBoot = completeBoot
}

// RecordPeerDiskFailure reports that the peer has called FailDisk.
func (m *Machine) RecordPeerDiskFailure() { m.state.PeerDiskFailed = true }

// MarkOld reports that the disk lacks data which it once held durably.
func (m *Machine) MarkOld() {
	m.FailDisk()
	m.state.Inconsistent, m.state.IsOld = true, true
}

// SetOldAfterRestart reports whether the next process will lack data that this one holds.
func (m *Machine) SetOldAfterRestart(isOld bool) { m.state.IsOldAfterRestart = isOld }

// checkAge marks the disk as old if someone knows of a later checkpoint on it.
func (m *Machine) checkAge(known Checkpoint) {
	if known.Disk == m.state.Disk && known.Number > m.state.Checkpoint {
		m.MarkOld()
		m.state.Checkpoint = known.Number
	}
}

// ReachCheckpoint records that this node's disk durably holds the writes up to checkpoint number.
func (m *Machine) ReachCheckpoint(number uint64) {
	m.state.Checkpoint = max(m.state.Checkpoint, number)
	m.retainReportCounts()
}

// SealForShutdown reports that the disconnected node has synced everything and will stop.
func (m *Machine) SealForShutdown() {
	m.state.Sealed = m.state.Sealed || m.complete && !m.state.Record.Degraded && m.state.Pending == NoSwap
	m.complete = false
}

// ForcePromotion makes this node the sole primary on an operator's word that the peer is down.
func (m *Machine) ForcePromotion(newPairID string, now time.Duration) {
	record := m.state.Record
	// Node a forces even terms and node b odd ones, so two forced promotions are never taken for one.
	record.Term = (record.Term+forcedTermStep)&^1 | uint64(m.config.Self)
	if !m.IsPrimary() || m.state.Inconsistent {
		record.Tenure = record.Term
	}
	if record.PairID == "" {
		record.PairID = newPairID
	}
	record.Primary, record.Degraded, record.ForcedTerm = m.config.Self, true, record.Term
	record.Disks[m.config.Self] = m.state.Disk
	m.Adopt(record, now)
	// Forgetting the peer's disk makes the next resync compare everything.
	m.state.Inconsistent, m.state.IsOld, m.state.Diverged, m.state.PeerCheckpoint = false, false, false, Checkpoint{}
	m.state.Checkpoint += forcedCheckpointStep // The operator has accepted that the disk may be old.
	m.becomeComplete()
}

// DiscardLocalWrites lets a diverged node become a resync target.
func (m *Machine) DiscardLocalWrites() {
	if m.state.Diverged {
		m.state.Diverged, m.state.Inconsistent = false, true
	}
}
