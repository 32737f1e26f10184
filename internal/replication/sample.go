package replication

import (
	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/rangeset"
	"twindisk/internal/task"
)

// A sample is up to sampleBlocks blocks at the first data in one of sampleCount equal parts of a volume.
const sampleCount, sampleBlocks = 16, 8

// IsImageReplaced reports, after Open, whether the image is not the one that the checksums
// describe: of the sampled blocks that should hold data, several differ and none matches.
// The first match ends the check, so an intact image costs one read.
func (v *Volume) IsImageReplaced(t *task.Task) bool {
	buffer, mismatchCount := bufferpool.AllocateAligned(sampleBlocks*block.Size), 0
	for first, step := int64(0), v.blockCount/sampleCount+1; first < v.blockCount; first += step {
		var sample rangeset.Range
		t.Await(func(resume func()) {
			v.table.ListNonZero(first, min(step, v.blockCount-first), 1, func(extents []block.Extent, _ int64) {
				if len(extents) > 0 {
					sample = findBlocks(extents[0].Offset, min(extents[0].Length, sampleBlocks*block.Size))
				}
				resume()
			})
		})
		if sample.Count == 0 {
			continue
		}
		for _, state := range v.examineLocal(t, sample, buffer, 0) {
			switch {
			case state.Unusable:
			case state.Stored == state.Actual:
				return false
			case isBad(state):
				mismatchCount++
			}
		}
	}
	return mismatchCount > 1
}
