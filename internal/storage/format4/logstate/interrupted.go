package logstate

import (
	"slices"

	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

// This file turns the records that no checkpoint will cover into versions: after a failed write or sync, a crash or a power loss.

// retain keeps r as a version until its blocks are compared.
func (s *State) retain(r *record, outcome recovery.Outcome) {
	write := s.getEntry(r)
	s.Sets.Add(blockset.Dirty, write.Blocks)
	if outcome == recovery.Applied {
		if r.flags&writelog.Postpones == 0 { // Otherwise markSynced has added its version.
			s.versions.remove(write.Blocks, 0, r.position)
			s.versions.add(&write, outcome)
		}
		return
	}
	r.state = failed
	s.versions.remove(write.Blocks, r.position, r.position+1)
	// A deferred write has not changed this image. Its version still explains the copy of a peer that has applied it.
	isInNoImage := r.flags&writelog.Deferred != 0 && r.flags&writelog.Unmirrored != 0
	if r.flags&writelog.ChecksumsOnly != 0 || isInNoImage {
		return
	}
	s.versions.add(&write, outcome)
	if outcome == recovery.Unacknowledged {
		s.versions.limitFailures(&write)
	}
}

// retainUnsynced makes the completed writes that no sync has covered Uncertain, after it has passed each to visit.
func (s *State) retainUnsynced(visit func(*record)) {
	for _, position := range slices.Concat(s.syncing, s.unsynced) {
		r := s.findRecord(position)
		if r.flags&writelog.ChecksumsOnly != 0 {
			s.markSynced(r) // It has no data to lose, and the peer may have forgotten its record.
			continue
		}
		if r.flags&writelog.LogFirst != 0 {
			s.retain(r, recovery.Unacknowledged) // Only format 2 synced such a write after its end, and before it was acknowledged.
			continue
		}
		s.HasLostWrites = s.HasLostWrites || r.flags&writelog.Repair == 0
		visit(r)
		s.retain(r, recovery.Uncertain)
	}
	s.syncing, s.unsynced, s.hasStartedSync = s.syncing[:0], s.unsynced[:0], false
}

func (s *State) retainInFlight(outcome recovery.Outcome) {
	for index := range s.records.Items() {
		switch r := &s.records.Items()[index]; {
		case r.state != inFlight:
		case s.onlyRestoresSums(r):
			s.markSynced(r) // The record is the whole write. A dirty block without its checksum would look like a missed write.
		default:
			s.retain(r, outcome)
		}
	}
}

// onlyRestoresSums reports that r stores the checksums of good copies, which no unsynced or retained write has changed.
func (s *State) onlyRestoresSums(r *record) bool {
	const relevantFlags = writelog.ChecksumsOnly | writelog.Rejects | writelog.Postpones | writelog.Assumes
	overlaps := func(position writelog.Position) bool {
		return s.findRecord(position).getBlocks().Overlaps(r.getBlocks())
	}
	return r.flags&relevantFlags == writelog.ChecksumsOnly && !s.versions.blocks.Overlaps(r.getBlocks()) &&
		!slices.ContainsFunc(s.syncing, overlaps) && !slices.ContainsFunc(s.unsynced, overlaps)
}

// handleSyncFailure takes the unsynced writes out of the table, in which they have replaced the checksums of the synced content.
func (s *State) handleSyncFailure() {
	s.retainUnsynced(func(r *record) {
		s.Table.Fill(int64(r.first), int64(r.count), checksum.Unknown)
		s.markInitialized(r.getBlocks()) // A replay has not stored the checksums of r.
	})
}

func (s *State) handleReboot() {
	s.RebootPosition = s.Position
	if !s.Sets.Overlaps(blockset.Unresolved, MaxBlocks) {
		s.MismatchCount = 0
	}
	s.retainUnsynced(func(*record) {})
	s.retainInFlight(recovery.Uncertain)
	for run := range s.Intent.ListRanges(s.Bounds) {
		s.Sets.Add(blockset.Unresolved, run)
	}
	s.HasLostWrites, s.Intent = s.HasLostWrites || s.IsConnected, Regions{}
	s.HasLostRecords = s.HasLostRecords || s.HasLostWrites
}

// Format 2 had further outcomes, and a flag.
const (
	format2Dropped, format2RepairInterrupted, format2Skipped = 3, 4, 6
	format2InFlightFlag                                      = 0x80
)

// loadVersion adds an entry of a state file.
func (s *State) loadVersion(version *writelog.Entry) {
	outcome := recovery.Outcome(version.Flags &^ format2InFlightFlag)
	switch outcome {
	case format2RepairInterrupted, format2Skipped:
		outcome = recovery.Unacknowledged
	case format2Dropped:
		s.Table.Fill(version.Blocks.First, version.Blocks.Count, checksum.Unknown)
	}
	s.versions.add(version, min(outcome, recovery.Uncertain))
}
