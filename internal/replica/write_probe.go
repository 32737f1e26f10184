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

// probedSampleCount is the number of blocks that a probe reads of each interval.
const probedSampleCount = 4

// StartSampleInterval is logstate.WriteSamples.StartInterval.
func (r *Replica) StartSampleInterval() { r.state.WriteSamples.StartInterval() }

// ListProbedBlocks returns the indexes for ProbeBlock. It takes the newest writes and the samples of each interval in turn, since a probe may end early.
func (r *Replica) ListProbedBlocks() (indexes []int64) {
	newest := r.ListNewestWrites()
	sources := append([][]int64{newest}, r.state.WriteSamples.ListIntervals()...)
	var candidates []int64
	for round := range probedSampleCount {
		for _, source := range sources {
			if round < len(source) {
				candidates = append(candidates, source[round])
			}
		}
	}
	for _, index := range append(candidates, newest...) {
		if !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ProbeBlock reads the block at index, and passes a mismatch to ImageCheck. It takes no lock, so it
// ignores a block that a write may have changed during the read. It skips a known slow sector.
func (r *Replica) ProbeBlock(t *task.Task, index int64) {
	if r.offlineCause != nil || !r.GetBlocks().Contains(index) { // A failed growth may have been undone.
		return
	}
	blocks := rangeset.Range{First: index, Count: 1}
	var lookup checksum.Lookup
	sumsBefore, sumsAfter, copies := make([]checksum.Sum, 1), make([]checksum.Sum, 1), make([]recovery.Copy, 1)
	var isRead bool
	isWritten := r.state.WatchWrites(blocks, func() {
		r.lookUpSums(t, &lookup, blocks.First, sumsBefore)
		isRead = r.hashBlocks(t, blocks, bufferpool.AllocateAligned(block.Size), 0, true, copies)
		r.lookUpSums(t, &lookup, blocks.First, sumsAfter)
	})
	if isRead && !isWritten && sumsBefore[0] == sumsAfter[0] {
		r.state.Describe(blocks, sumsAfter, copies)
		r.ImageCheck.NoteExamined(blocks, copies)
	}
}
