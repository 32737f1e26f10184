package replica

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
)

// EraseUninitialized precedes the forced promotion of a replica that was not adopted, and whose guests see blocks.
//
// A replica that has missed the zeroing of a growth has no checksums there, so reads would return the device's earlier
// content. Those blocks become zeros. They become bad instead if that fails, or if they may hold a guest's write.
func (r *Replica) EraseUninitialized(t *task.Task, blocks rangeset.Range, reservePosition func() Position) (err error) {
	unknown := r.findUnknownSums(t, blocks)
	erased := r.selectUnwritten(unknown)
	const stepCount = allocationStepBytes / block.Size
	for run := erased.FindRun(0, stepCount); run.Count > 0 && err == nil; run = erased.FindRun(run.End(), stepCount) {
		record := Record{Position: reservePosition(), Blocks: run}
		if err = r.Settle(t, Settlement{Record: record, Change: ZeroContent, IsAlone: true}); err == nil {
			unknown.Remove(run)
		}
	}
	for run := range unknown.Runs(blocks) {
		r.state.Bad.Add(run) // The checkpoint of the promotion stores that.
	}
	return err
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
		t.Yield()
	}
	return &unknown
}
