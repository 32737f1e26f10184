package replica

import (
	"cmp"
	"slices"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
)

// This file gives each entry its effect, both when it is appended and when it is replayed.
// A checkpoint may already include later entries, so each effect must bear repeating in the log's order.

// logEntry adds e to the log. Without done it is lazy.
func (r *Replica) logEntry(e *entry, done func(error)) {
	e.volumeID, e.peerPosition = r.volumeID, r.GetPeerPosition()
	if e.kind == kindRecord && (len(e.sums) > 0 || !faultpoint.IsActive("bitmap-omits-zeroing")) {
		r.MarkChanged(e.blocks)
	}
	r.encoded = e.appendTo(r.encoded[:0])
	r.lastOffset = r.writer.Append(r.encoded, e.content, done)
}

// commitEntry adds e lazily to the log, and applies it.
func (r *Replica) commitEntry(e entry) {
	r.logEntry(&e, nil)
	r.applyEntry(&e)
}

// applyEntry retains the sums of a record.
func (r *Replica) applyEntry(e *entry) {
	r.position = max(r.position, e.position)
	r.NotePeerPosition(e.peerPosition)
	r.Image.payloads.applyEntry(e, 0)
	record := Record{Position: e.position, Blocks: e.blocks, Sums: e.sums}
	switch e.kind {
	case kindRecord:
		if !faultpoint.IsActive("bitmap-omits-replayed-record") {
			r.MarkChanged(e.blocks)
		}
		added := openRecord{Record: record, isAdopted: e.flags&flagAdopted != 0}
		added.isOfOwnSeries = !added.isAdopted && r.state.OwnSeriesStart != 0 && uint64(e.position) > r.state.OwnSeriesStart
		r.open.insert(added, r.supersedeRecord)
	case kindClose:
		last := e.position + Position(e.blocks.Count) - 1
		r.open.removeBetween(e.position, last, func(closed Record) { r.storeResult(closed, e.flags) })
	case kindSettlement:
		r.closeBlocks(record, e.flags)
	case kindClean:
		r.state.Dirty.Remove(e.blocks)
	case kindHole:
		r.state.Table.FillUnknown(e.blocks.First, e.blocks.Count)
		r.state.Bad.Remove(e.blocks)
	case kindDirty:
		r.state.Dirty.Add(e.blocks)
	case kindFinish:
		r.state.Stage = volumestate.Finished
	case kindOwnSeries:
		r.state.OwnSeriesStart = cmp.Or(r.state.OwnSeriesStart, uint64(e.position))
	case kindSharedSeries:
		r.state.OwnSeriesStart = 0
	case kindAttachment:
		r.state.Attachment = volumestate.Attachment{Value: *e.attachment, Position: uint64(e.position)}
	case kindForgetBitmaps:
		r.clearBitmaps()
	case kindAdvance, kindPayload, kindRelease, kindStored:
	}
}

// applyEntry gives s the effect of e, which is in the batch at offset.
func (s *payloadSet) applyEntry(e *entry, offset wal.Offset) {
	switch {
	case e.kind == kindPayload:
		s.insert(e.blocks.First, e.content, e.position, offset)
	case e.kind == kindRelease, e.kind == kindSettlement && e.flags&flagKeepsPayloads == 0 && !faultpoint.IsActive("settlement-keeps-payload"):
		s.remove(e.blocks, e.position)
	}
}

// supersedeRecord makes the sums of older the previous ones of newer. A repeated write keeps the
// previous sum of its first attempt, since that may never have reached the image.
func (r *Replica) supersedeRecord(older, newer Record) {
	if len(older.Sums) == 0 && len(newer.Sums) == 0 {
		return
	}
	for index := older.Blocks.First; index < older.Blocks.End(); index++ {
		if sum := older.GetSum(index); sum != newer.GetSum(index) {
			r.state.Table.Set(index, []checksum.Sum{sum})
		}
	}
}

// closeBlocks makes the sums of record the expected ones, which ends the earlier records of its blocks.
func (r *Replica) closeBlocks(record Record, flags entryFlags) {
	if !faultpoint.IsActive("close-keeps-earlier-records") {
		r.open.removeUpTo(record.Position, record.Blocks, func(Record) {})
	}
	r.storeResult(record, flags)
}

func (r *Replica) storeResult(record Record, flags entryFlags) {
	if flags&flagMissed != 0 {
		r.state.Dirty.Add(record.Blocks)
		return
	}
	if flags&(flagDirty|flagBad) != 0 || !r.zeroesUnwrittenBlocks(record) { // The room for the table's runs also bounds both sets.
		r.storeSums(record)
	}
	if len(record.Sums) > 0 {
		r.sampleWrite(record)
	}
	if flags&flagBad != 0 {
		r.state.Bad.Add(record.Blocks)
	} else if !r.state.Bad.IsEmpty() {
		r.state.Bad.Remove(record.Blocks)
	}
	if flags&flagDirty != 0 && !faultpoint.IsActive("sole-write-not-dirty") {
		r.state.Dirty.Add(record.Blocks)
	}
}

// zeroesUnwrittenBlocks reports that record changes no sum, and so needs no space in the table.
func (r *Replica) zeroesUnwrittenBlocks(record Record) bool {
	hasData := slices.ContainsFunc(record.Sums, func(sum checksum.Sum) bool { return sum != checksum.Zero })
	return !hasData && r.state.Table.IsUnwritten(record.Blocks.First, record.Blocks.Count)
}

// storeSums gives the table the sums of record, except where one is checksum.Lost.
func (r *Replica) storeSums(record Record) {
	table, first := r.state.Table, record.Blocks.First
	if len(record.Sums) == 0 {
		table.Fill(first, record.Blocks.Count, checksum.Zero)
		return
	}
	if !slices.Contains(record.Sums, checksum.Lost) {
		table.Set(first, record.Sums)
		return
	}
	for offset, sum := range record.Sums {
		if sum != checksum.Lost {
			table.Set(first+int64(offset), record.Sums[offset:offset+1])
		}
	}
}
