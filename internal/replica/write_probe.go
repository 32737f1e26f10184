package replica

import (
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/rangeset"
	"twindisk/internal/recovery"
	"twindisk/internal/task"
)

// This file notices an image that is rolled back while it is open.

// probeParallelism bounds the concurrent reads of one probe.
const probeParallelism = 4

// ProbeWrites reads the blocks at sampledIndexes and those of the newest writes, and passes each mismatch to ImageCheck. Writes may be in flight.
func (r *Replica) ProbeWrites(t *task.Task, sampledIndexes []int64) {
	if r.offlineCause != nil {
		return
	}
	indexes := slices.Concat(sampledIndexes, r.ListNewestWrites())
	slices.Sort(indexes)
	_ = task.ForEach(t, slices.Compact(indexes), probeParallelism, func(t *task.Task, index int64) error {
		if r.GetBlocks().Contains(index) { // A failed growth may have been undone.
			r.probeBlock(t, rangeset.Range{First: index, Count: 1})
		}
		return nil
	})
}

// probeBlock takes no lock, so it ignores a block that a write may have changed during the read. It skips a known slow sector.
func (r *Replica) probeBlock(t *task.Task, blocks rangeset.Range) {
	var lookup checksum.Lookup
	sumsBefore, sumsAfter, copies := make([]checksum.Sum, 1), make([]checksum.Sum, 1), make([]recovery.Copy, 1)
	r.lookUpSums(t, &lookup, blocks.First, sumsBefore)
	if !r.hashBlocks(t, blocks, bufferpool.AllocateAligned(block.Size), 0, true, copies) || r.state.OverlapsInFlight(blocks) {
		return
	}
	r.lookUpSums(t, &lookup, blocks.First, sumsAfter)
	if sumsBefore[0] == sumsAfter[0] {
		r.state.Describe(blocks, sumsAfter, copies)
		r.ImageCheck.NoteExamined(blocks, copies)
	}
}
