package replica

import (
	"cmp"
	"math"
	"slices"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
	"twindisk/internal/fifo"
	"twindisk/internal/rangeset"
	"twindisk/internal/recovery"
	"twindisk/internal/writelog"
)

// maxBlocks covers a volume of any size.
var maxBlocks = rangeset.Range{Count: math.MaxUint32}

// recordState is the progress of a write on this node.
type recordState uint8

const (
	inFlight recordState = iota
	completed
	synced
	failed
)

// record is a write that no checkpoint has covered. It holds no pointer, so the garbage collector skips it.
type record struct {
	position     writelog.Position
	first, count uint32
	// firstSum is the number of checksums that preceded the record's in logState.sums.
	firstSum        uint64
	sumCount, flags uint8
	state           recordState
	isInTable       bool
}

// progress is the part of logState that a snapshot stores as it is.
type progress struct {
	// Position is the highest known one, and Checkpoint the highest that both nodes are known to have synced.
	Position   writelog.Position `json:"position"`
	Checkpoint writelog.Position `json:"checkpoint"`
	// IsConnected means that the peer may hold writes whose entries are not durable here.
	IsConnected bool `json:"is_connected"`
	// HasLostWrites means that a power loss or a failed sync may have undone an acknowledged write since the last merge.
	HasLostWrites bool   `json:"has_lost_writes"`
	Probes        probes `json:"probes"`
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

	records         fifo.Queue[record]
	sums            fifo.Queue[checksum.Sum]
	droppedSumCount uint64
	// unsynced holds the completed writes that no sync covers yet, and syncing those that the started sync covers.
	unsynced, syncing []writelog.Position
	hasStartedSync    bool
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
		s.completeWrite(entry.Position)
	case writelog.Failed:
		s.retain(s.findRecord(entry.Position), recovery.Incomplete)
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
		s.sets.Add(blockset.Kinds(entry.Flags), entry.Blocks)
	case writelog.Hole:
		s.table.FillUnknown(entry.Blocks.First, entry.Blocks.Count)
	case writelog.Unresolve:
		rolledBack := s.sets.Collect(blockset.Outdated)
		rolledBack.RetainSet(s.sets.Collect(blockset.Restored))
		for run := range rolledBack.Runs(entry.Blocks) {
			s.sets.Add(blockset.Assumed, run) // The image may be newer than the checksums.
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
	s.records.Push(record{
		position: write.Position, first: uint32(write.Blocks.First), count: uint32(write.Blocks.Count),
		firstSum: s.droppedSumCount + uint64(s.sums.Len()), sumCount: uint8(len(write.Sums)), flags: write.Flags,
	})
	s.sums.PushAll(write.Sums)
}

func (r *record) getBlocks() rangeset.Range {
	return rangeset.Range{First: int64(r.first), Count: int64(r.count)}
}

func (s *logState) getEntry(r *record) writelog.Entry {
	sums := s.sums.Items()[r.firstSum-s.droppedSumCount:][:r.sumCount]
	return writelog.Entry{Kind: writelog.Write, Flags: r.flags, Position: r.position, Blocks: r.getBlocks(), Sums: sums}
}

// findRecord returns the record at position. For a log that names an unknown one, it returns a record without blocks.
func (s *logState) findRecord(position writelog.Position) *record {
	records := s.records.Items()
	if last := len(records) - 1; last >= 0 {
		// Positions are mostly consecutive.
		if distance := uint64(records[last].position - position); distance <= uint64(last) && records[last-int(distance)].position == position {
			return &records[last-int(distance)]
		}
	}
	if index, found := slices.BinarySearchFunc(records, position, func(r record, p writelog.Position) int { return cmp.Compare(r.position, p) }); found {
		return &records[index]
	}
	return &record{firstSum: s.droppedSumCount}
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
		s.Probes.add(&write)
	}
}

func (s *logState) markSynced(r *record) {
	if r.state = synced; !r.isInTable {
		s.storeSums(r)
	}
	s.versions.remove(r.getBlocks(), 0, r.position+1)
	s.sets.Remove(blockset.Untrusted, r.getBlocks())
	switch {
	case r.flags&writelog.Rejects != 0:
		s.sets.Add(blockset.Rejected, r.getBlocks())
	case r.flags&writelog.Assumes != 0:
		s.sets.Add(blockset.Assumed, r.getBlocks())
	default:
		s.sets.Remove(blockset.Rejected|blockset.Assumed, r.getBlocks())
	}
}

func (s *logState) finishSync() {
	for _, position := range s.syncing {
		s.markSynced(s.findRecord(position))
	}
	s.syncing, s.hasStartedSync = s.syncing[:0], false
	s.dropRecords(func(r *record) bool { return r.flags&writelog.Unmirrored != 0 })
}

// dropRecords drops the oldest records, as long as they are synced or failed and mayDrop agrees.
func (s *logState) dropRecords(mayDrop func(*record) bool) {
	for s.records.Len() > 0 {
		r := &s.records.Items()[0]
		if r.state < synced || !mayDrop(r) {
			return
		}
		s.sums.Drop(int(r.sumCount))
		s.droppedSumCount += uint64(r.sumCount)
		s.records.Drop(1)
	}
}

// retain keeps r as a version until its blocks are compared.
func (s *logState) retain(r *record, outcome recovery.Outcome) {
	write := s.getEntry(r)
	s.sets.Add(blockset.Dirty, write.Blocks)
	if outcome == recovery.Applied {
		s.versions.remove(write.Blocks, 0, r.position)
	} else {
		s.versions.remove(write.Blocks, r.position, r.position+1)
		if r.state = failed; r.flags&writelog.ChecksumsOnly != 0 {
			return
		}
		if r.flags&writelog.Repair != 0 && outcome == recovery.Incomplete {
			outcome = recovery.RepairInterrupted
		} else if r.flags&writelog.Repair != 0 {
			outcome = recovery.RepairLost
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
	s.HasLostWrites = false
	s.sets.Remove(blockset.AwaitingMerge, maxBlocks)
	s.versions.remove(maxBlocks, 0, eraStart)
	for run := range s.versions.blocks.Runs(maxBlocks) {
		if !faultpoint.IsActive("merge-forgets-failed-write") {
			s.sets.Add(blockset.Dirty, run)
		}
	}
}

// collectRecords returns the blocks of the records that isIncluded selects.
func (s *logState) collectRecords(isIncluded func(*record) bool) *rangeset.Set {
	var blocks rangeset.Set
	for index := range s.records.Items() {
		if r := &s.records.Items()[index]; isIncluded(r) {
			blocks.Add(r.getBlocks())
		}
	}
	return &blocks
}

// encodeEntries returns entries that rebuild the versions, the records and the intent marks.
func (s *logState) encodeEntries() (content []byte) {
	add := func(entry writelog.Entry) { content = entry.AppendTo(content) }
	for _, version := range s.versions.find(maxBlocks) {
		add(version)
	}
	for run := range s.intent.listRanges(maxBlocks) {
		add(writelog.Entry{Kind: writelog.Intent, Blocks: run})
	}
	for _, r := range s.records.Items() {
		if r.state != failed {
			add(s.getEntry(&r))
		}
		if r.state == synced {
			add(writelog.Entry{Kind: writelog.Done, Position: r.position})
		}
	}
	add(writelog.Entry{Kind: writelog.SyncStarted})
	add(writelog.Entry{Kind: writelog.Synced})
	for _, position := range s.syncing {
		add(writelog.Entry{Kind: writelog.Done, Position: position})
	}
	if s.hasStartedSync {
		add(writelog.Entry{Kind: writelog.SyncStarted})
	}
	for _, position := range s.unsynced {
		add(writelog.Entry{Kind: writelog.Done, Position: position})
	}
	return content
}
