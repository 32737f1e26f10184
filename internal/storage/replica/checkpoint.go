package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
)

// Checkpoint stores the state with its unclosed records, and returns the offset from which the replica still needs the log.
// It waits for neither the log nor the image, so neither a full ring nor a stalled image can block it.
func (r *Replica) Checkpoint(t *task.Task) (wal.Offset, error) {
	r.checkpointLock.Lock(t)
	defer r.checkpointLock.Unlock()
	return r.checkpointLocked(t)
}

func (r *Replica) checkpointLocked(t *task.Task) (wal.Offset, error) {
	durable, header := r.store.log.GetDurable(), &r.state.Header
	header.Position, header.PeerPosition = uint64(r.position), r.peerPosition.Load()
	header.ReplayOffset, header.LogRun, header.LogOffset = uint64(durable.Offset), durable.Run, uint64(durable.Offset)
	if !faultpoint.IsActive("checkpoint-retires-open-records") {
		r.state.Records = r.encodeUnclosed()
	}
	defer r.Image.Stall.End(r.Image.Stall.Begin())
	return durable.Offset, r.store.countDiskError(r.metadataPrefix, r.state.Store(t))
}

// encodeUnclosed returns an entry for each open or pending record, after its size, in the order of their positions.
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
		encoded = e.appendTo(binary.LittleEndian.AppendUint16(encoded, uint16(entryHeaderSize+sumSize*len(e.sums))))
	}
	return encoded
}

// applyUnclosed opens the records in a result of encodeUnclosed.
func (r *Replica) applyUnclosed(encoded []byte) error {
	for len(encoded) > 0 {
		if len(encoded) < 2 || int(binary.LittleEndian.Uint16(encoded)) > len(encoded)-2 {
			return errors.New("the checkpoint has a truncated record")
		}
		end := 2 + int(binary.LittleEndian.Uint16(encoded))
		decoded, err := decodeEntry(encoded[2:end])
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
