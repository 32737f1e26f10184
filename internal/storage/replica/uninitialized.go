package replica

import (
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
)

// MarkUninitialized precedes the forced promotion of a replica that was not adopted, and whose guests see blockCount blocks.
//
// A replica that has missed the zeroing of a growth has no checksums there, so reads would return the device's earlier
// content. Those blocks are left to EraseUninitialized. They become bad instead if they may hold a guest's write.
// The checkpoint of the promotion stores the result.
func (r *Replica) MarkUninitialized(t *task.Task, blockCount int64) {
	blocks := rangeset.Range{Count: blockCount}
	unknown := r.findUnknownSums(t, blocks)
	unwritten := r.selectUnwritten(unknown)
	if !unwritten.IsEmpty() {
		r.state.UninitializedEnd = blockCount
	}
	unknown.RemoveSet(unwritten)
	for run := range unknown.Runs(blocks) {
		r.state.Bad.Add(run)
	}
}

// EraseUninitialized zeroes those of blocks that MarkUninitialized has found, and that no write has replaced since.
// It precedes each decision about blocks, which no write may change meanwhile.
func (r *Replica) EraseUninitialized(t *task.Task, blocks rangeset.Range, reservePosition func() Position) error {
	if blocks.First >= r.state.UninitializedEnd {
		return nil
	}
	blocks = blocks.Intersect(rangeset.Range{Count: r.state.UninitializedEnd})
	erased := r.findUnknownSums(t, blocks)
	erased.RemoveSet(&r.state.Bad.Set)
	for run := range erased.Runs(blocks) {
		if err := r.Settle(t, Settlement{Record: Record{Position: reservePosition(), Blocks: run}, Change: ZeroContent, IsAlone: true}); err != nil {
			return err
		}
	}
	return nil
}

// selectUnwritten returns those of unknown, which lack a checksum, that no guest has written on this node.
func (r *Replica) selectUnwritten(unknown *rangeset.Set) *rangeset.Set {
	unwritten := unknown.Clone()
	switch r.state.Condition {
	case volumestate.Current:
		unwritten.RemoveSet(&r.state.Dirty.Set) // See ApplyMissedGrowth.
	case volumestate.Outdated:
	default:
		unwritten.Clear() // The state need not describe the image.
	}
	unwritten.RemoveSet(&r.state.Bad.Set)
	for _, record := range r.open.records {
		if len(record.Sums) > 0 {
			unwritten.Remove(record.Blocks)
		}
	}
	return unwritten
}

func (r *Replica) findUnknownSums(t *task.Task, blocks rangeset.Range) *rangeset.Set {
	var unknown rangeset.Set
	var lookup checksum.Lookup
	var buffer [checksum.MaxLookupCount]checksum.Sum
	for first := blocks.First; first < blocks.End(); first += checksum.SegmentBlockCount {
		segment := blocks.Intersect(rangeset.Range{First: first, Count: checksum.SegmentBlockCount})
		if !r.state.Table.HasUnknown(segment.First, segment.Count) {
			continue
		}
		for index := segment.First; index < segment.End(); index += checksum.MaxLookupCount {
			sums := buffer[:min(checksum.MaxLookupCount, segment.End()-index)]
			r.lookUpSums(t, &lookup, index, sums)
			for offset, sum := range sums {
				if sum == checksum.Unknown {
					unknown.Add(rangeset.Range{First: index + int64(offset), Count: 1})
				}
			}
		}
		if segment.End() < blocks.End() {
			t.Yield()
		}
	}
	return &unknown
}
