package replica

import (
	"cmp"
	"fmt"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/writelog"
)

// Sync is one request to make the completed writes and their records durable. It is reusable once done.
type Sync struct {
	replica      *Replica
	onDone       func(error)
	onPartDone   func(error)
	pendingCount int
	err          error
	// endOffset is committed last, together with the result of the image's sync.
	endOffset        writelog.Offset
	awaitsLastCommit bool
}

// Bind prepares s for r. onDone receives the result of each Start, possibly before Start returns.
func (s *Sync) Bind(r *Replica, onDone func(error)) {
	if s.replica == nil {
		s.onPartDone = s.handlePartDone
	}
	s.replica, s.onDone = r, onDone
}

// Start syncs the image, and then commits the log with the result. LogFirst writes need only their ends in the log, and those with a payload nothing.
func (s *Sync) Start() { s.start(!faultpoint.IsActive("reply-before-sync-result-commit")) }

// StartCheckpoint is Start for a sync that no guest relies on. It commits the log in parallel, without the result.
func (s *Sync) StartCheckpoint() { s.start(false) }

// StartAfterRepairs calls start, which is Start or StartCheckpoint, once the repairs up to position have ended. No epoch
// orders those, and recovery takes each write up to the peer's checkpoint for one that this node has synced.
func (s *Sync) StartAfterRepairs(position writelog.Position, start func(*Sync)) {
	r := s.replica
	if !r.state.HasRepairInFlight(position) {
		start(s)
		return
	}
	r.startTask(func(t *task.Task) {
		for r.state.HasRepairInFlight(position) {
			t.Sleep(pollInterval)
		}
		start(s)
	})
}

func (s *Sync) start(commitsResult bool) {
	r := s.replica
	needsImage, offset, redundancy := r.needsImageSync(), r.log.GetEnd(), writelog.FirstFile
	s.pendingCount, s.err, s.endOffset, s.awaitsLastCommit = 3, nil, 0, commitsResult
	switch {
	case !r.log.IsCommitted(r.reachOffset, writelog.BothFiles):
		redundancy = writelog.BothFiles // A sole replica whose log lacks a position that its peer has checkpointed would count as rolled back.
	case !needsImage:
		offset = 0
	case commitsResult:
		s.endOffset, offset = offset, 0
	}
	if needsImage {
		r.SyncImage(s.onPartDone)
	} else {
		s.pendingCount--
	}
	r.log.Commit(r.resultOffset, writelog.Grouped, s.onPartDone)
	r.log.Commit(offset, redundancy, s.onPartDone)
}

// BecomeSole reports that the node serves alone, so each further write is LogFirst.
func (r *Replica) BecomeSole() { r.isSole = true }

// needsImageSync is false if every completed write is durable without a sync of the image.
func (r *Replica) needsImageSync() bool {
	return !r.isSole || r.state.HasUnsyncedRecords() || r.failure != nil
}

func (s *Sync) handlePartDone(err error) {
	s.err = cmp.Or(s.err, err)
	s.pendingCount--
	switch {
	case s.pendingCount > 0:
	case s.err == nil && s.awaitsLastCommit:
		s.pendingCount, s.awaitsLastCommit = 1, false
		s.replica.commitRedundantly(max(s.endOffset, s.replica.syncer.requiredOffset), s.onPartDone)
	default:
		s.onDone(s.err)
	}
}

// commitRedundantly makes the entries before offset durable in more than one file. The loss of a single file's last commit would equal a power loss before it.
func (r *Replica) commitRedundantly(offset writelog.Offset, done func(error)) {
	redundancy := writelog.BothFiles
	if r.log.IsCommitted(offset, writelog.Grouped) {
		redundancy = writelog.Grouped
	}
	r.log.Commit(offset, redundancy, done)
}

// IsCommitting reports that the result of GetLogOffset may change without a new entry.
func (r *Replica) IsCommitting() bool { return r.log.IsBusy() }

// syncer merges the syncs of the image.
type syncer struct {
	replica    *Replica
	disk       store.Op
	stallToken uint32
	// hasUnsynced means that a write has ended since the last sync started.
	hasUnsynced, isRunning bool
	// hasFailedWrite and coversFailedWrite mean that the data of a failed write awaits the next and the running sync.
	hasFailedWrite, coversFailedWrite bool
	// isLogged means that the log has an entry for the start of the running sync.
	isLogged     bool
	failureCount int
	// covered waits for the running sync, and next for the one after it.
	covered, next, spare []func(error)
	// requiredOffset follows the result of the latest successful sync. If a power loss erased
	// that result, damage to a flushed write would look like a write that the power loss has undone or torn.
	requiredOffset writelog.Offset
}

func (s *syncer) initialize(r *Replica) {
	// An earlier process may have left unsynced writes.
	*s = syncer{replica: r, hasUnsynced: true, disk: store.Op{Kind: store.Sync, OnDone: s.handleDone}}
}

// SyncImage calls done once the completed writes are durable in the image, possibly before it returns.
func (r *Replica) SyncImage(done func(error)) {
	switch s := &r.syncer; {
	case r.failure != nil:
		done(r.failure)
	case s.hasUnsynced:
		s.next = append(s.next, done)
		s.startNext()
	case s.isRunning:
		s.covered = append(s.covered, done)
	default:
		done(nil)
	}
}

func (s *syncer) startNext() {
	r := s.replica
	if s.isRunning || len(s.next) == 0 {
		return
	}
	s.covered, s.next = s.next, s.covered
	s.coversFailedWrite, s.hasFailedWrite = s.hasFailedWrite, false
	s.hasUnsynced, s.isRunning, s.isLogged, s.stallToken = false, true, false, r.Stall.Begin()
	if r.state.HasUnsyncedRecords() {
		s.recordStart()
	}
	r.image.Submit(&s.disk)
}

// recordStart logs the start of the running sync, once. A sync that meets no completed write takes no room in the log.
func (s *syncer) recordStart() {
	if s.isRunning && !s.isLogged {
		s.isLogged = true
		s.replica.appendMark(writelog.SyncStarted, 0)
	}
}

func (s *syncer) handleDone() {
	r, err := s.replica, s.disk.Err
	r.Stall.End(s.stallToken)
	finished := s.covered
	s.coversFailedWrite = false
	s.covered, s.spare, s.isRunning = s.spare[:0], nil, false
	if err != nil {
		// Linux may have dropped any unsynced write, so a later sync proves nothing about them.
		finished, s.next = append(finished, s.next...), s.next[:0]
		err = r.handleSyncFailure(err)
	} else if s.isLogged {
		r.appendMark(writelog.Synced, 0)
		s.requiredOffset = r.log.GetEnd()
	}
	s.startNext()
	for _, done := range finished {
		done(err)
	}
	s.spare = finished
}

func (r *Replica) handleSyncFailure(cause error) error {
	r.syncer.failureCount++
	r.syncer.hasFailedWrite = true // A write that counts as dropped may have landed after the failure.
	r.syncer.hasUnsynced = true
	if r.state.HasUnsyncedRecords() {
		r.appendMark(writelog.SyncFailed, 0)
	}
	// The cause is not wrapped, because a full disk counts as a failure that has lost nothing.
	err := r.countDiskError(fmt.Errorf("sync failed: %s", cause.Error()))
	r.failure = err
	r.OnSyncFailure(err)
	return err
}

// commit makes every entry durable in both files.
func (r *Replica) commit(t *task.Task) error {
	err := t.AwaitError(func(done func(error)) { r.log.Commit(r.log.GetEnd(), writelog.BothFiles, done) })
	if err != nil {
		return r.countDiskError(err)
	}
	return nil
}

// syncUnrecorded syncs a change of the image that no Write has made.
func (r *Replica) syncUnrecorded(t *task.Task) error {
	r.syncer.hasUnsynced = true
	return t.AwaitError(r.SyncImage)
}

// syncForTable is checksum.Table.SyncUpdates.
func (r *Replica) syncForTable(done func(error)) {
	if r.log == nil {
		done(nil)
		return
	}
	makeDurable := r.syncAll
	if r.state.IsReplaying {
		makeDurable = r.commit // A replay puts only synced writes into the table, but only the tail may have their entries.
	}
	r.startTask(func(t *task.Task) {
		err := makeDurable(t)
		r.Post(func() { done(err) })
	})
}

// syncAll makes the completed writes durable, and then the entry that says so.
func (r *Replica) syncAll(t *task.Task) error {
	if err := t.AwaitError(r.SyncImage); err != nil {
		return err
	}
	return r.commit(t)
}
