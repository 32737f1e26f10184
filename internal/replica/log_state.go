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
	// MismatchCount is the number of the newest writes that the image lacked after both nodes had lost power.
	MismatchCount int `json:"outage_mismatch_count,omitzero"`
	imageProgress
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
		s.endWrite(entry)
	case writelog.Failed:
		s.retain(s.findRecord(entry.Position), recovery.Unacknowledged)
		s.dropRecords(func(r *record) bool { return r.state == failed })
	case writelog.InPlace:
		s.findRecord(entry.Position).flags &^= writelog.Deferred
	case writelog.SyncStarted:
		s.syncing, s.unsynced, s.hasStartedSync = append(s.syncing, s.unsynced...), s.unsynced[:0], true
	case writelog.Synced:
		s.finishSync()
	case writelog.SyncFailed:
		s.handleSyncFailure()
	case writelog.Reached:
		s.Position = max(s.Position, entry.Position)
	case writelog.Checkpoint:
		s.finishCheckpoint(entry.Position)
	case writelog.Version:
		s.loadVersion(entry)
	case writelog.Intent:
		s.intent.add(entry.Blocks)
		// A Disconnected of an abandoned exclusion may have followed Connected.
		s.IsConnected = s.IsConnected || !faultpoint.IsActive("late-disconnect-hides-connection")
	case writelog.Mark:
		s.sets.Add(blockset.Kinds(entry.Flags), entry.Blocks)
	case writelog.Hole:
		s.table.FillUnknown(entry.Blocks.First, entry.Blocks.Count)
	case writelog.Unresolve:
		s.clearDefects()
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
		s.finishMerge(entry)
	case writelog.Resolved:
		s.sets.Remove(blockset.Unresolved, maxBlocks)
	case writelog.Restarted:
		s.retainInFlight(recovery.Unacknowledged)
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

func (s *logState) endWrite(done *writelog.Entry) {
	switch r := s.findRecord(done.Position); {
	case done.Flags&writelog.InSnapshot != 0 && !faultpoint.IsActive("snapshot-repeats-synced-writes"):
		r.state = synced // Repeating its effect would undo that of later entries.
	case done.Flags&writelog.Durable != 0:
		s.markSynced(r)
		s.dropUnmirrored()
	default:
		s.completeWrite(r, done.Position)
	}
}

func (s *logState) dropUnmirrored() {
	s.dropRecords(func(r *record) bool { return r.flags&writelog.Unmirrored != 0 })
}

func (s *logState) completeWrite(r *record, position writelog.Position) {
	r.state, s.unsynced = completed, append(s.unsynced, position)
	if s.isReplaying {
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
	s.versions.remove(r.getBlocks(), 0, r.position+1)
	if r.flags&writelog.ChecksumsOnly == 0 {
		s.sets.Remove(blockset.Unresolved|blockset.Accepted, r.getBlocks())
	}
	switch {
	case r.flags&writelog.Rejects != 0:
		s.sets.Add(blockset.Rejected, r.getBlocks())
	case r.flags&writelog.Assumes != 0:
		s.sets.Add(blockset.Accepted, r.getBlocks())
	default:
		s.hasEndedRejection = s.hasEndedRejection || s.sets.Overlaps(blockset.Rejected, r.getBlocks())
		s.sets.Remove(blockset.Rejected, r.getBlocks())
	}
}

func (s *logState) finishSync() {
	s.hasEndedRejection = false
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
	s.dropUnmirrored()
}

func (s *logState) hasUnsyncedRecords() bool { return len(s.unsynced)+len(s.syncing) > 0 }

// overlapsUnsynced reports a completed write to blocks whose sync has no recorded result.
func (s *logState) overlapsUnsynced(blocks rangeset.Range) bool {
	overlaps := func(position writelog.Position) bool { return s.findRecord(position).getBlocks().Overlaps(blocks) }
	return slices.ContainsFunc(s.unsynced, overlaps) || slices.ContainsFunc(s.syncing, overlaps)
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

// clearDefects follows an operator's word that the replica is the one to keep. All its Unresolved blocks still await a comparison.
func (s *logState) clearDefects() {
	defects := s.sets.GetDefects()
	if defects == 0 {
		return
	}
	kinds := blockset.Dirty
	if defects.HasAll(blockset.Defects) {
		kinds |= blockset.Accepted // The image may be newer than the checksums.
	}
	s.sets.AddSet(kinds, s.sets.Collect(blockset.Unresolved))
	s.sets.Remove(blockset.Unresolved, maxBlocks)
}

// finishMerge leaves the marked regions, and the writes that have failed during the connection.
func (s *logState) finishMerge(merged *writelog.Entry) {
	s.HasLostWrites, s.HasLostRecords = false, false
	if s.sets.GetDefects() != 0 {
		s.sets.Remove(blockset.Unresolved, maxBlocks)
	}
	if merged.Flags&writelog.HasUndecided != 0 {
		return // The checkpoints remove the compared blocks, and a snapshot stores that.
	}
	s.sets.Remove(blockset.Dirty|blockset.Accepted, maxBlocks)
	s.versions.remove(maxBlocks, 0, merged.Position.GetEraStart())
	for _, version := range s.versions.find(maxBlocks) {
		// An Applied version only awaits its sync. No comparison would follow it, so Dirty would explain any later damage.
		if recovery.Outcome(version.Flags) != recovery.Applied {
			s.sets.Add(blockset.Dirty, version.Blocks)
		}
	}
}
