package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
)

// Checkpoint stores the state with its unclosed records and its payloads, and returns the offset from which the replica
// still needs the log. It waits for neither the log nor the image, so neither a full ring nor a stalled image can block it.
func (r *Replica) Checkpoint(t *task.Task) (wal.Offset, error) { return r.checkpoint(t, false) }

// checkpoint with mayLag leaves the recent payloads in the log.
func (r *Replica) checkpoint(t *task.Task, mayLag bool) (wal.Offset, error) {
	r.checkpointLock.Lock(t)
	defer r.checkpointLock.Unlock()
	return r.checkpointLocked(t, mayLag)
}

func (r *Replica) checkpointLocked(t *task.Task, mayLag bool) (wal.Offset, error) {
	var maxLag wal.Offset
	if mayLag {
		maxLag = wal.Offset(r.store.getRingShare())
	}
	previous := r.state.ReplayOffset
	replayOffset, err := r.storeState(t, maxLag)
	// The state has no space of its own for payloads, so on a full disk they all stay in the log.
	if errors.Is(err, unix.ENOSPC) && !faultpoint.IsActive("checkpoint-needs-space-for-payloads") {
		r.state.ReplayOffset = previous
		r.appendOldPayloads()
		replayOffset, err = r.storeState(t, wal.MaxSize)
	}
	// Discards can make the bitmaps of a sparse volume outgrow their space. A full backup is better than a full log.
	if errors.Is(err, unix.ENOSPC) && r.hasBitmaps {
		r.clearBitmaps()
		replayOffset, err = r.storeState(t, wal.MaxSize)
	}
	return replayOffset, r.store.countDiskError(r.metadataPrefix, err)
}

// appendOldPayloads logs the payloads again that keep the ring from being reused, so a later checkpoint frees it.
// A replay takes each block's highest position, and any release of a payload follows its second entry.
func (r *Replica) appendOldPayloads() {
	payloads, durable := &r.Image.payloads, r.store.log.GetDurable().Offset
	list := payloads.retain(nil, allBlocks)
	defer payloads.dropReferences(list)
	for _, old := range list {
		isOld := old.offset+wal.Offset(r.store.getRingShare()) < durable && old.offset >= wal.Offset(r.state.ReplayOffset)
		if !isOld || !r.store.isStarted.Load() || !r.writer.HasRoom() || faultpoint.IsActive("old-payload-holds-log") {
			continue
		}
		var offset wal.Offset
		old.referenceCount++
		blocks := rangeset.Range{First: old.index, Count: 1}
		r.logEntry(&entry{kind: kindPayload, position: old.position, blocks: blocks, content: old.content}, func(err error) {
			if err == nil {
				old.offset = offset
			}
			payloads.dropReference(old)
		})
		offset = r.lastOffset
	}
}

// storeState leaves the payloads of the last maxLag bytes in the log.
func (r *Replica) storeState(t *task.Task, maxLag wal.Offset) (wal.Offset, error) {
	durable, header := r.store.log.GetDurable(), &r.state.Header
	replayOffset := r.findReplayOffset(durable.Offset, maxLag)
	header.Position, header.PeerPosition = uint64(r.position), r.peerPosition.Load()
	header.ReplayOffset, header.LogRun, header.LogOffset = uint64(replayOffset), durable.Run, uint64(durable.Offset)
	if !faultpoint.IsActive("checkpoint-retires-open-records") {
		r.state.Records = r.encodeUnclosed()
	}
	for _, e := range r.listStoredPayloads(replayOffset, durable.Offset) {
		r.state.Records = appendStoredEntry(r.state.Records, &e)
	}
	defer r.Image.Stall.End(r.Image.Stall.Begin())
	return replayOffset, r.state.Store(t)
}

// appendStoredEntry appends the size of e, e and its content, which is at most one block.
func appendStoredEntry(encoded []byte, e *entry) []byte {
	size := entryHeaderSize + sumSize*len(e.sums) + len(e.content)
	return append(e.appendTo(binary.LittleEndian.AppendUint16(encoded, uint16(size))), e.content...)
}

// encodeUnclosed returns an entry for each open or pending record, in the order of their positions.
func (r *Replica) encodeUnclosed() (encoded []byte) {
	records, pending := slices.Clone(r.open.records), r.pending.Items()
	for index := range pending {
		if !pending[index].hasEnded {
			records = append(records, openRecord{Record: pending[index].getRecord()})
		}
	}
	slices.SortStableFunc(records, func(a, b openRecord) int { return cmp.Compare(a.Position, b.Position) })
	for _, record := range records {
		e := entry{kind: kindRecord, position: record.Position, blocks: record.Blocks, sums: record.Sums}
		if record.isAdopted {
			e.flags = flagAdopted
		}
		encoded = appendStoredEntry(encoded, &e)
	}
	return encoded
}

// applyUnclosed restores the records and the payloads of a checkpoint.
func (r *Replica) applyUnclosed(encoded []byte) error {
	for len(encoded) > 0 {
		if len(encoded) < 2 || int(binary.LittleEndian.Uint16(encoded)) > len(encoded)-2 {
			return errors.New("the checkpoint has a truncated record")
		}
		end := 2 + int(binary.LittleEndian.Uint16(encoded))
		contentStart := end
		if end > 2+block.Size {
			contentStart -= block.Size
		}
		decoded, err := decodeEntry(encoded[2:contentStart], encoded[contentStart:end])
		if err != nil {
			return err
		}
		r.applyEntry(&decoded)
		encoded = encoded[end:]
	}
	return nil
}

// GetCleanStop returns the latest argument of SetCleanStop, in any process.
func (r *Replica) GetCleanStop() volumestate.CleanStop { return r.state.CleanStop }

// SetCleanStop takes effect with the next checkpoint.
func (r *Replica) SetCleanStop(stop volumestate.CleanStop) { r.state.CleanStop = stop }
