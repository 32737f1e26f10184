package replica

import "slices"

// This file passes on the ends of the records that follow a pending one, which GetClosedPosition cannot.

// PositionRange is the positions from First to Last, inclusive.
type PositionRange struct{ First, Last Position }

// TakeEndedRanges returns, in order, the records above GetClosedPosition that have ended since its previous call.
// No range has a pending record.
func (r *Replica) TakeEndedRanges() (ranges []PositionRange) {
	records := r.pending.Items()
	for index := range records {
		switch position := records[index].position; {
		case !records[index].hasEnded:
		case len(ranges) > 0 && records[index-1].hasEnded:
			ranges[len(ranges)-1].Last = position
		default:
			ranges = append(ranges, PositionRange{position, position})
		}
	}
	if len(ranges) > 0 {
		r.removeEnded()
	}
	return ranges
}

// CloseRange is CloseRecord for each pending record of positions, a result of the peer's TakeEndedRanges.
func (r *Replica) CloseRange(positions PositionRange) {
	var closed []Position
	records := r.pending.Items()
	for index := 0; index < len(records) && records[index].position <= positions.Last; index++ {
		if !records[index].hasEnded && records[index].position >= positions.First {
			closed = append(closed, records[index].position)
		}
	}
	for _, position := range closed {
		r.CloseRecord(position, false)
	}
	if len(closed) > 0 {
		r.removeEnded()
	}
}

// removeEnded is dropEnded for the whole queue, which would otherwise grow for as long as its first record is pending.
func (r *Replica) removeEnded() {
	records := r.pending.Items()
	kept := slices.DeleteFunc(records, func(record pendingRecord) bool { return record.hasEnded })
	endedCount := len(records) - len(kept)
	copy(records[endedCount:], kept)
	r.pending.Drop(endedCount)
}
