package replica

import (
	"cmp"
	"slices"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
)

// Checkpoint stores the state, and returns the offset from which the replica still needs the log.
// It needs no space in the log, and does not wait for the image.
func (r *Replica) Checkpoint(t *task.Task) (wal.Offset, error) {
	r.checkpointLock.Lock(t)
	defer r.checkpointLock.Unlock()
	return r.checkpointLocked(t)
}

func (r *Replica) checkpointLocked(t *task.Task) (wal.Offset, error) {
	r.carryRecords()
	for r.needsFlush {
		r.needsFlush = false
		if err := r.syncLog(t); err != nil {
			r.needsFlush = true
			return 0, err
		}
	}
	durable := r.store.log.GetDurable()
	replayOffset, header := durable.Offset, &r.state.Header
	if !faultpoint.IsActive("checkpoint-retires-open-records") {
		for _, record := range r.listUnclosed() {
			replayOffset = min(replayOffset, *record.offset)
		}
	}
	// The log may have further durable records, whose callbacks have yet to run. They are pending, so a replay finds them.
	header.Position, header.PeerPosition = uint64(r.getDurablePosition()), r.peerPosition.Load()
	header.ReplayOffset, header.LogRun, header.LogOffset = uint64(replayOffset), durable.Run, uint64(durable.Offset)
	defer r.Image.Stall.End(r.Image.Stall.Begin())
	return replayOffset, r.store.countDiskError(r.metadataPrefix, r.state.Store(t))
}

// GetCleanStop returns the latest argument of SetCleanStop, in any process.
func (r *Replica) GetCleanStop() volumestate.CleanStop { return r.state.CleanStop }

// SetCleanStop takes effect with the next checkpoint.
func (r *Replica) SetCleanStop(stop volumestate.CleanStop) { r.state.CleanStop = stop }

// getDurablePosition returns the highest position that no record precedes which may not be durable.
func (r *Replica) getDurablePosition() Position { return max(r.durablePosition, r.GetClosedPosition()) }

// unclosedRecord is a pending or an open record. It is valid until the replica changes.
type unclosedRecord struct {
	Record
	flags  entryFlags
	offset *wal.Offset
}

func (r *Replica) listUnclosed() (records []unclosedRecord) {
	for index := range r.open.records {
		found := &r.open.records[index]
		added := unclosedRecord{Record: found.Record, offset: &found.offset}
		if found.isAdopted {
			added.flags = flagAdopted
		}
		records = append(records, added)
	}
	pending := r.pending.Items()
	for index := range pending {
		if found := &pending[index]; !found.hasEnded {
			records = append(records, unclosedRecord{Record: found.getRecord(), offset: &found.offset})
		}
	}
	return records
}

// carryRecords appends the unclosed records again if one is in the older half of the log. So neither
// a stalled image nor an unreadable block keeps the log from reusing its space.
func (r *Replica) carryRecords() {
	log, records := r.store.log, r.listUnclosed()
	start, end, size := log.GetStart(), log.GetEnd(), log.GetSize()
	isOld := func(record unclosedRecord) bool { return *record.offset < start+(end-start)/2 }
	if !r.store.isStarted.Load() || int64(end-start) < size/4 || !slices.ContainsFunc(records, isOld) || faultpoint.IsActive("checkpoint-carries-no-record") {
		return
	}
	slices.SortStableFunc(records, func(a, b unclosedRecord) int { return cmp.Compare(a.Position, b.Position) })
	for _, record := range records {
		if log.GetFreeBytes() < size/16 {
			return // An entry beyond the ring's end would wait for this checkpoint.
		}
		carried := entry{kind: kindRecord, flags: record.flags, position: record.Position, blocks: record.Blocks, sums: record.Sums}
		*record.offset, r.needsFlush = r.logEntry(&carried, nil), true
	}
}
