package replica

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/recovery"
)

// This file notices an image that is rolled back while it is open.

// StartSampleInterval is logstate.WriteSamples.StartInterval.
func (r *Replica) StartSampleInterval() { r.state.WriteSamples.StartInterval() }

// ListProbedBlocks returns the indexes for ProbeBlock. It takes the newest writes and the samples of each interval in turn, since a probe may end early.
func (r *Replica) ListProbedBlocks() (indexes []int64) {
	newest := r.ListNewestWrites()
	sources := append([][]int64{newest}, r.state.WriteSamples.ListIntervals()...)
	var candidates []int64
	for round := range logstate.SamplesPerInterval {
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

// ProbeBlock reads the block at index, and passes a mismatch to ImageCheck. It takes no lock, so it ignores a block that a write may
// have changed during the read. It skips a known slow sector. No guest waits for the read, so it has the longer timeout of a slow one.
func (r *Replica) ProbeBlock(t *task.Task, index int64) {
	if r.offlineCause != nil || !r.GetBlocks().Contains(index) || r.slowReads.blocks.Contains(index) { // A failed growth may have been undone.
		return
	}
	blocks, content := rangeset.Range{First: index, Count: 1}, bufferpool.AllocateAligned(block.Size)
	var lookup checksum.Lookup
	sumsBefore, sumsAfter := make([]checksum.Sum, 1), make([]checksum.Sum, 1)
	var err error
	isWritten := r.state.WatchWrites(blocks, func() {
		r.lookUpSums(t, &lookup, blocks.First, sumsBefore)
		err = r.recordScanRead(t, &store.Op{Kind: store.Read, Offset: index * block.Size, Data: content}, r.runSlowRead)
		r.lookUpSums(t, &lookup, blocks.First, sumsAfter)
	})
	if err == nil && !isWritten && sumsBefore[0] == sumsAfter[0] {
		copies := []recovery.Copy{{Actual: checksum.Compute(content), LegacySum: checksum.ComputeLegacy(content)}}
		r.state.Describe(blocks, sumsAfter, copies)
		r.ImageCheck.NoteExamined(blocks, copies)
	}
}
