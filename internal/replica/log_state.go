package replica

import (
	"math"
	"slices"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/recovery"
	"twindisk/internal/writelog"
)

// maxBlocks covers a volume of any size.
var maxBlocks = rangeset.Range{Count: math.MaxUint32}

// progress is the part of logState that a snapshot stores as it is.
type progress struct {
	// Position is the highest known one, and Checkpoint the highest that both nodes are known to have synced.
	Position   writelog.Position `json:"position"`
	Checkpoint writelog.Position `json:"checkpoint"`
	// IsConnected means that the peer may hold writes whose entries are not durable here.
	IsConnected bool `json:"is_connected"`
	// HasLostWrites means that a power loss or a failed sync may have undone an acknowledged write since the last merge.
	HasLostWrites bool `json:"has_lost_writes"`
	// HasLostRecords means that the log may also lack writes that either node holds. A failed sync loses no record.
	HasLostRecords bool `json:"has_lost_records"`
	imageProgress
	// AcceptsLostSums means that an operator has promoted the replica since the last merge, so it serves blocks whose checksums are lost.
	AcceptsLostSums bool `json:"accepts_lost_sums"`
	// RestoredAt is the position at which the image was last found to be restored. That has undone no later write.
	RestoredAt writelog.Position `json:"restored_at,omitzero"`
	// Generation is that of the newest snapshot that the log mentions.
	Generation uint64 `json:"generation"`
}

// logState is what the entries of the write log add up to. A running replica and one
// that replays its log both build it with apply, so a restart finds the same state.
type logState struct {
	progress
	table *checksum.Table
	// bounds covers every block that the volume has had.
	bounds   rangeset.Range
	sets     blockset.Tracker
	versions versionIndex
	intent   regions

	recordQueue
	// unsynced holds the completed writes that no sync covers yet, and syncing those that the started sync covers.
	unsynced, syncing []writelog.Position
	hasStartedSync    bool
	// hasEndedRejection means that the latest Synced entry has removed a block from the Rejected set.
	hasEndedRejection bool
	// hasSyncedLogFirst means that the latest Synced entry covers a LogFirst write.
	hasSyncedLogFirst bool
	// isReplaying keeps the old checksums of a write in the table until its sync, since a power loss may have undone it.
	isReplaying bool
}

func (s *logState) applyAll(entries []byte) error {
	for entry, err := range writelog.DecodeEntries(entries) {
		if err != nil {
			return err
		}
		s.apply(entry)
	}
	return nil
}

func (s *logState) apply(entry *writelog.Entry) {
	switch entry.Kind {
	case writelog.Write:
		s.beginWrite(entry)
	case writelog.Done:
		if entry.Flags&writelog.InSnapshot == 0 || faultpoint.IsActive("snapshot-repeats-synced-writes") {
			s.completeWrite(entry.Position)
		} else {
			s.findRecord(entry.Position).state = synced // Repeating its effect would undo that of later entries.
		}
	case writelog.Failed:
		outcome := recovery.Incomplete
		if entry.Flags&writelog.Unsubmitted != 0 {
			outcome = recovery.Skipped
		}
		s.retain(s.findRecord(entry.Position), outcome)
	case writelog.SyncStarted:
		s.syncing, s.unsynced, s.hasStartedSync = append(s.syncing, s.unsynced...), s.unsynced[:0], true
	case writelog.Synced:
		s.finishSync()
	case writelog.SyncFailed:
		s.retainUnsynced(recovery.Dropped)
	case writelog.Reached:
		s.Position = max(s.Position, entry.Position)
	case writelog.Checkpoint:
		s.finishCheckpoint(entry.Position)
	case writelog.Version:
		s.versions.add(entry, recovery.Outcome(entry.Flags))
	case writelog.Intent:
		s.intent.add(entry.Blocks)
		// A Disconnected of an abandoned exclusion may have followed Connected.
		s.IsConnected = s.IsConnected || !faultpoint.IsActive("late-disconnect-hides-connection")
	case writelog.Mark:
		if s.sets.Add(blockset.Kinds(entry.Flags), entry.Blocks); blockset.Kinds(entry.Flags).Has(blockset.Restored) {
			s.RestoredAt = s.Position
		}
	case writelog.Hole:
		s.table.FillUnknown(entry.Blocks.First, entry.Blocks.Count)
	case writelog.Unresolve:
		s.AcceptsLostSums = true
		rolledBack := s.sets.Collect(blockset.Outdated)
		rolledBack.RetainSet(s.sets.Collect(blockset.Restored))
		for run := range rolledBack.Runs(entry.Blocks) {
			s.sets.Add(blockset.Assumed, run) // The image may be newer than the checksums.
			s.sets.Remove(blockset.Rejected, run)
		}
		for run := range s.sets.Collect(blockset.Untrusted).Runs(entry.Blocks) {
			s.sets.Add(blockset.Unresolved, run)
		}
		s.sets.Remove(blockset.Outdated|blockset.Restored, entry.Blocks)
	case writelog.Connected:
		s.IsConnected = true
		s.sets.DiscardCompared()
		s.dropRecords(func(r *record) bool {
			if r.state == synced && r.flags&writelog.Unmirrored == 0 && !faultpoint.IsActive("connection-forgets-records") {
				s.retain(r, recovery.Applied)
			}
			return true
		})
	case writelog.Disconnected:
		s.IsConnected, s.intent = false, regions{}
	case writelog.Merged:
		s.finishMerge(entry.Position.GetEraStart())
	case writelog.Restarted:
		s.retainInFlight(recovery.Incomplete)
	case writelog.Rebooted:
		s.handleReboot()
	case writelog.Snapshot:
		s.Generation = max(s.Generation, uint64(entry.Position))
	}
}

func (s *logState) beginWrite(write *writelog.Entry) {
	s.Position = max(s.Position, write.Position)
	if write.Flags&writelog.Unmirrored != 0 && !faultpoint.IsActive("dropped-dirty-bit") {
		// No checkpoint will cover the earlier writes either.
		records := s.records.Items()
		for index := len(records) - 1; index >= 0 && records[index].flags&writelog.Unmirrored == 0; index-- {
			records[index].flags |= writelog.Unmirrored
			s.sets.Add(blockset.Dirty, records[index].getBlocks())
		}
		s.sets.Add(blockset.Dirty, write.Blocks)
	}
	s.addRecord(write)
}

func (s *logState) completeWrite(position writelog.Position) {
	r := s.findRecord(position)
	r.state, s.unsynced = completed, append(s.unsynced, position)
	// Nobody reads a LogFirst write before its sync, so the table can keep the old checksums until then.
	if s.isReplaying || r.flags&writelog.LogFirst != 0 && !faultpoint.IsActive("sole-checksum-before-sync") {
		return
	}
	s.storeSums(r)
	if write := s.getEntry(r); s.versions.blocks.Overlaps(write.Blocks) {
		s.versions.add(&write, recovery.Applied) // It outranks the earlier versions, which count again if its sync fails.
	}
}

func (s *logState) storeSums(r *record) {
	write := s.getEntry(r)
	if r.isInTable = true; r.sumCount == 0 {
		s.table.Fill(write.Blocks.First, write.Blocks.Count, checksum.Zero)
	} else {
		s.table.Set(write.Blocks.First, write.Sums)
	}
	if r.flags&writelog.ChecksumsOnly == 0 {
		s.noteWrite(&write)
	}
}

func (s *logState) markSynced(r *record) {
	if r.state = synced; !r.isInTable {
		s.storeSums(r)
	}
	s.hasSyncedLogFirst = s.hasSyncedLogFirst || r.flags&writelog.LogFirst != 0
	s.versions.remove(r.getBlocks(), 0, r.position+1)
	s.sets.Remove(blockset.Untrusted, r.getBlocks())
	switch {
	case r.flags&writelog.Rejects != 0:
		s.sets.Add(blockset.Rejected, r.getBlocks())
	case r.flags&writelog.Assumes != 0:
		s.sets.Add(blockset.Assumed, r.getBlocks())
	default:
		s.hasEndedRejection = s.hasEndedRejection || s.sets.Overlaps(blockset.Rejected, r.getBlocks())
		s.sets.Remove(blockset.Rejected|blockset.Assumed, r.getBlocks())
	}
}

func (s *logState) finishSync() {
	s.hasEndedRejection, s.hasSyncedLogFirst = false, false
	isClean := s.sets.IsEmpty() && s.versions.blocks.IsEmpty()
	for _, position := range s.syncing {
		if r := s.findRecord(position); isClean && r.isInTable && r.flags == 0 {
			r.state = synced // That is all that markSynced would change.
		} else {
			s.markSynced(r)
			isClean = false
		}
	}
	s.syncing, s.hasStartedSync = s.syncing[:0], false
	s.dropRecords(func(r *record) bool { return r.flags&writelog.Unmirrored != 0 })
}

// retain keeps r as a version until its blocks are compared.
func (s *logState) retain(r *record, outcome recovery.Outcome) {
	write := s.getEntry(r)
	s.sets.Add(blockset.Dirty, write.Blocks)
	if outcome == recovery.Unconfirmed && r.flags&writelog.LogFirst != 0 {
		outcome = recovery.Incomplete // Its acknowledgement follows a durable Synced.
	}
	if outcome == recovery.Applied {
		s.versions.remove(write.Blocks, 0, r.position)
	} else {
		s.versions.remove(write.Blocks, r.position, r.position+1)
		wasInFlight := r.state == inFlight
		if r.state = failed; r.flags&writelog.ChecksumsOnly != 0 {
			return
		}
		if r.flags&writelog.Repair != 0 && (outcome == recovery.Incomplete || outcome == recovery.Skipped) {
			outcome = recovery.RepairInterrupted
		} else if r.flags&writelog.Repair != 0 {
			outcome = recovery.RepairLost
		} else if outcome == recovery.Unconfirmed && wasInFlight {
			outcome |= recovery.InFlightFlag
		}
	}
	s.versions.add(&write, outcome)
}

func (s *logState) hasUnsyncedRecords() bool { return len(s.unsynced)+len(s.syncing) > 0 }

func (s *logState) retainUnsynced(outcome recovery.Outcome) {
	for _, position := range slices.Concat(s.syncing, s.unsynced) {
		r := s.findRecord(position)
		if r.flags&writelog.ChecksumsOnly != 0 && !faultpoint.IsActive("drop-unsynced-checksum-write") {
			s.markSynced(r) // It has no data to lose, and the peer may have forgotten its record.
			continue
		}
		// A running replica has entered the write already. A comparison that found it kept has then logged no checksum.
		if outcome == recovery.Dropped && !r.isInTable && r.flags&writelog.LogFirst == 0 && !faultpoint.IsActive("replay-omits-dropped-checksum") {
			s.storeSums(r)
		}
		s.HasLostWrites = s.HasLostWrites || r.flags&(writelog.LogFirst|writelog.Repair) == 0
		s.retain(r, outcome)
	}
	s.syncing, s.unsynced, s.hasStartedSync = s.syncing[:0], s.unsynced[:0], false
}

func (s *logState) retainInFlight(outcome recovery.Outcome) {
	for index := range s.records.Items() {
		if r := &s.records.Items()[index]; r.state == inFlight {
			s.retain(r, outcome)
		}
	}
}

func (s *logState) handleReboot() {
	s.retainUnsynced(recovery.Unconfirmed)
	s.retainInFlight(recovery.Unconfirmed)
	for run := range s.intent.listRanges(s.bounds) {
		if !faultpoint.IsActive("no-unresolved-regions") {
			s.sets.Add(blockset.Unresolved, run)
		}
	}
	s.HasLostWrites, s.intent = s.HasLostWrites || s.IsConnected, regions{}
	s.HasLostRecords = s.HasLostWrites
}

func (s *logState) finishCheckpoint(position writelog.Position) {
	s.Checkpoint = max(s.Checkpoint, position)
	s.dropRecords(func(r *record) bool { return r.position <= position })
	if compared := s.sets.FinishCheckpoint(position); compared != nil {
		compared.RetainSet(&s.versions.blocks)
		for run := range compared.Runs(maxBlocks) {
			s.versions.remove(run, 0, math.MaxUint64)
		}
	}
}

// finishMerge leaves only the writes that have failed since eraStart.
func (s *logState) finishMerge(eraStart writelog.Position) {
	s.HasLostWrites, s.HasLostRecords, s.AcceptsLostSums = false, false, false
	s.sets.Remove(blockset.AwaitingMerge, maxBlocks)
	s.versions.remove(maxBlocks, 0, eraStart)
	for _, version := range s.versions.find(maxBlocks) {
		// An Applied version only awaits its sync. No comparison would follow it, so Dirty would explain any later damage.
		if recovery.Outcome(version.Flags) != recovery.Applied && !faultpoint.IsActive("merge-forgets-failed-write") {
			s.sets.Add(blockset.Dirty, version.Blocks)
		}
	}
}
