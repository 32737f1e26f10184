package logstate

import (
	"cmp"
	"slices"

	"twindisk/internal/base/fifo"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/writelog"
)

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
	// firstSum is the number of checksums that preceded the record's in recordQueue.sums.
	firstSum        uint64
	sumCount, flags uint8
	state           recordState
	isInTable       bool
}

func (r *record) getBlocks() rangeset.Range {
	return rangeset.Range{First: int64(r.first), Count: int64(r.count)}
}

// recordQueue holds the records by position.
type recordQueue struct {
	records         fifo.Queue[record]
	sums            fifo.Queue[checksum.Sum]
	droppedSumCount uint64
}

func (q *recordQueue) addRecord(write *writelog.Entry) {
	q.records.Push(record{
		position: write.Position, first: uint32(write.Blocks.First), count: uint32(write.Blocks.Count),
		firstSum: q.droppedSumCount + uint64(q.sums.Len()), sumCount: uint8(len(write.Sums)), flags: write.Flags,
	})
	q.sums.PushAll(write.Sums)
}

func (q *recordQueue) getEntry(r *record) writelog.Entry {
	sums := q.sums.Items()[r.firstSum-q.droppedSumCount:][:r.sumCount]
	return writelog.Entry{Kind: writelog.Write, Flags: r.flags, Position: r.position, Blocks: r.getBlocks(), Sums: sums}
}

// findRecord returns the record at position. For a log that names an unknown one, it returns a record without blocks.
func (q *recordQueue) findRecord(position writelog.Position) *record {
	records := q.records.Items()
	if last := len(records) - 1; last >= 0 {
		// Positions are mostly consecutive.
		if distance := uint64(records[last].position - position); distance <= uint64(last) && records[last-int(distance)].position == position {
			return &records[last-int(distance)]
		}
	}
	if index, found := slices.BinarySearchFunc(records, position, func(r record, p writelog.Position) int { return cmp.Compare(r.position, p) }); found {
		return &records[index]
	}
	return &record{firstSum: q.droppedSumCount}
}

// dropRecords drops the oldest records, as long as they are synced or failed and mayDrop agrees.
func (q *recordQueue) dropRecords(mayDrop func(*record) bool) {
	for q.records.Len() > 0 {
		r := &q.records.Items()[0]
		if r.state < synced || !mayDrop(r) {
			return
		}
		q.sums.Drop(int(r.sumCount))
		q.droppedSumCount += uint64(r.sumCount)
		q.records.Drop(1)
	}
}
