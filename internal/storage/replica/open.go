package replica

import (
	"errors"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
)

// This file creates, loads, resizes and closes a replica.

// Layout describes a volume.
type Layout struct {
	SizeBytes int64
	// IsSparse means that the checksums of a range are allocated only before its first write.
	IsSparse bool
	// IsUnused means that no client has used the volume, and IsUnfinished that its creation or import has yet to end on this node.
	IsUnused, IsUnfinished bool
	// HasForeignContent means that an operator has let Create take an image with other data.
	HasForeignContent bool
	// Image is what ReadImageFile returns after Create.
	Image volumestate.ImageFile
}

// Create durably replaces the metadata by that of a new replica in condition, and extends the image. With erase
// the volume reads as zeros. Otherwise the image keeps its bytes, whose checksums are unknown.
func (r *Replica) Create(t *task.Task, layout Layout, condition volumestate.Condition, erase bool) error {
	err := r.createState(t, layout)
	if err == nil {
		_, err = r.Image.extend(t, 0, r.blockCount, erase)
	}
	return r.load(t, func(t *task.Task) error {
		if err != nil {
			return err
		}
		if erase {
			r.Image.allocation.mapped.Add(r.GetBlocks())
		} else {
			r.forgetSums(r.GetBlocks(), condition == volumestate.RolledBack)
		}
		r.state.Image, r.state.HasForeignContent = layout.Image, layout.HasForeignContent
		if layout.IsUnfinished {
			r.state.Stage = volumestate.Unfinished
		}
		r.applyCondition(condition)
		_, err := r.Checkpoint(t)
		return err
	})
}

func (r *Replica) createState(t *task.Task, layout Layout) (err error) {
	var tableID uint64
	_ = t.Call(r.store.log.Scheduler, func(*task.Task) error { tableID = r.store.options.Random(); return nil })
	r.blockCount = layout.SizeBytes / block.Size
	initial := volumestate.Initial{BlockCount: r.blockCount, IsSparse: layout.IsSparse, TableID: tableID}
	r.state, err = volumestate.Create(t, r.store.GetStateOptions(r.Scheduler, r.volumeID, r.metadataPrefix), initial)
	return err
}

// forgetSums leaves blocks without checksums. With isLost they have had some, so no content is accepted for them.
func (r *Replica) forgetSums(blocks rangeset.Range, isLost bool) {
	r.state.Table.Fill(blocks.First, blocks.Count, checksum.Unknown)
	if isLost {
		r.state.Bad.Add(blocks)
	}
}

// load runs body, and adds the replica to its store. No checkpoint runs in between, so body must not wait for the image.
// Replicas load in parallel, or a start would take the sum of their disk latencies.
func (r *Replica) load(t *task.Task, body func(t *task.Task) error) error {
	s := r.store
	err := t.Call(s.log.Scheduler, func(t *task.Task) error {
		s.acquireLock(t)
		s.loadCount++
		s.lock.Unlock()
		err := t.Call(r.Scheduler, body)
		s.loadCount--
		s.loadEnded.Notify()
		if err == nil {
			slot := s.claimPeerSlot(r.volumeID)
			r.NotePeerPosition(Position(slot.position.Load()))
			r.peerSlot.Store(slot)
			s.replicas = append(s.replicas, r)
		}
		return err
	})
	if err != nil && r.state != nil {
		err = errors.Join(err, r.state.Close(t))
		r.state = nil
		r.Image.payloads.clear()
	}
	return err
}

// Open loads the metadata of an existing volume, replays the log in memory, and syncs the image. The replica keeps its stored
// size if that is below the one in layout. Lost or old metadata makes it RolledBack, and a truncated image ImageReplaced.
func (r *Replica) Open(t *task.Task, layout Layout) error {
	imageSize, sizeErr := r.Image.GetSize(t)
	if r.Image.offlineCause == nil {
		_ = r.Image.SyncUnconfirmed(t) // After an error, each Examine tries again.
	}
	return r.load(t, func(t *task.Task) error {
		loss, err := r.loadState(t, layout)
		if err != nil {
			return err
		}
		r.replayPayloads()
		if rejectsPayloads(r.state.Condition) {
			r.RejectPayloads()
		}
		if loss != nil {
			r.store.options.Logger.Error("the volume's metadata is lost or old, so every block will be compared with the peer's",
				"path", r.Image.Path, "error", loss)
			r.applyCondition(volumestate.RolledBack)
			if layout.IsUnused {
				r.state.Bad.Clear() // No lost entry had a guest's checksum.
			}
		}
		if err := r.convertOutdated(t); err != nil {
			return err
		}
		if sizeErr == nil && imageSize < r.blockCount*block.Size {
			r.store.options.Logger.Error("the image is truncated, so every block will be compared with the peer's", "path", r.Image.Path)
			r.applyCondition(volumestate.ImageReplaced)
		}
		return nil
	})
}

// loadState returns in loss why the state may lack writes.
func (r *Replica) loadState(t *task.Task, layout Layout) (loss, err error) {
	r.state, err = volumestate.Open(t, r.store.GetStateOptions(r.Scheduler, r.volumeID, r.metadataPrefix))
	if errors.Is(err, volumestate.ErrLost) {
		if err := r.createState(t, layout); err != nil {
			return nil, err
		}
		r.hasLostState = true
		r.forgetSums(r.GetBlocks(), true)
		return err, nil
	} else if err != nil {
		return nil, err
	}
	r.blockCount = min(layout.SizeBytes/block.Size, r.state.GetBlockCount())
	return r.replayState(t)
}

// replayState continues from the loaded checkpoint.
func (r *Replica) replayState(t *task.Task) (loss, err error) {
	r.position, r.hasBitmaps = Position(r.state.Position), r.state.Bitmaps != volumestate.Bitmaps{}
	r.peerPosition.Store(r.state.PeerPosition)
	r.condition.Store(uint32(r.state.Condition))
	if err := r.applyUnclosed(r.state.Records); err != nil {
		return nil, err
	}
	return r.replayLog(t), nil
}

// replayLog applies the entries since the checkpoint, or returns why the log may lack some.
func (r *Replica) replayLog(t *task.Task) error {
	const entriesPerTurn = 4096
	s, header := r.store, r.state.Header
	s.mutex.Lock()
	found := s.unreplayed[r.volumeID]
	s.mutex.Unlock()
	for index := range found.entries { // That stays true even if the log is lost.
		r.NotePeerPosition(found.entries[index].peerPosition)
	}
	switch replayOffset := wal.Offset(header.ReplayOffset); {
	case s.GetLogLoss() != nil:
		return s.GetLogLoss()
	case !s.log.Contains(wal.Position{Run: header.LogRun, Offset: wal.Offset(header.LogOffset)}):
		return fmt.Errorf("the log lacks offset %d, which it had reached at the volume's checkpoint", header.LogOffset)
	case replayOffset < s.log.GetStart() || found.isIncomplete:
		return fmt.Errorf("the volume's checkpoint needs the log from offset %d, which is retired", replayOffset)
	}
	hasServedAlone, hasMissedWrite := header.OwnSeriesStart != 0, false
	for index, logged := range found.entries {
		switch {
		case logged.offset < wal.Offset(header.LogOffset): // The checkpoint has its effect, and needs only payloads from there.
		case logged.kind != kindStored:
			r.applyEntry(&logged.entry)
			hasServedAlone, hasMissedWrite = hasServedAlone || logged.kind == kindOwnSeries, hasMissedWrite || logged.flags&flagMissed != 0
		case uint64(logged.position) > r.state.GetGeneration() && !faultpoint.IsActive("stale-state-hides-condition"):
			return fmt.Errorf("the volume's checkpoint is older than generation %d, which it had reached", logged.position)
		}
		if index%entriesPerTurn == entriesPerTurn-1 {
			t.Yield()
		}
	}
	return r.checkStoredCondition(hasServedAlone, hasMissedWrite)
}

// ApplyMissedGrowth follows Open, and grows the replica to sizeBytes, at which the volume may have been written since its checkpoint.
func (r *Replica) ApplyMissedGrowth(t *task.Task, sizeBytes int64) error {
	if missed := rangeset.Between(r.state.GetBlockCount(), max(sizeBytes/block.Size, r.state.GetBlockCount())); missed.Count > 0 {
		r.state.Dirty.Add(missed)
		r.forgetSums(missed, r.state.Condition == volumestate.RolledBack)
	}
	return r.Resize(t, sizeBytes, false)
}

// Resize durably sets the volume's size. With erase, a range that the volume never had reads as zeros, and
// otherwise its checksums are unknown. It shrinks a volume only to undo a growth that guests never saw.
func (r *Replica) Resize(t *task.Task, sizeBytes int64, erase bool) error {
	blockCount, storedCount := sizeBytes/block.Size, r.state.GetBlockCount()
	if blockCount <= r.blockCount {
		r.blockCount = blockCount
		return nil
	}
	added := rangeset.Between(storedCount, max(blockCount, storedCount))
	if r.Image.offlineCause != nil {
		r.state.Dirty.Add(added) // If it returns too short, it counts as replaced.
	} else if _, err := r.Image.extend(t, added.First, blockCount, erase); err != nil {
		return err
	}
	if !erase {
		r.forgetSums(added, false)
	}
	if NeedsFullComparison(r.state.Condition) {
		r.state.Dirty.Add(added)
	}
	if err := r.state.Grow(t, blockCount); err != nil {
		return r.store.countDiskError(r.metadataPrefix, err)
	}
	if _, err := r.Checkpoint(t); err != nil {
		return err
	}
	r.blockCount = blockCount
	return nil
}

// ReadImageFile returns Layout.Image and Layout.SizeBytes of a closed replica, on the loop of scheduler.
func (s *Store) ReadImageFile(t *task.Task, scheduler *task.Scheduler, volumeID uint64, metadataPrefix string) (volumestate.ImageFile, int64, error) {
	state, err := volumestate.Open(t, s.GetStateOptions(scheduler, volumeID, metadataPrefix))
	if err != nil {
		return volumestate.ImageFile{}, 0, err
	}
	return state.Image, state.GetBlockCount() * block.Size, state.Close(t)
}

// Close closes the files of a replica without operations in flight. It completes the image, and stores nothing else.
func (r *Replica) Close(t *task.Task) (err error) {
	if r.state != nil {
		r.stopWriteBack(t)
		r.store.removeReplica(t, r)
		if r.lastOffset != 0 {
			_ = r.syncLog(t) // No entry may follow the checkpoint of a later replica of the volume.
		}
		err = r.state.Close(t)
	}
	return errors.Join(err, r.Image.close(t))
}
