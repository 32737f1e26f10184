package replication

import (
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/rangeset"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// This file detects an image that was replaced or restored under intact metadata.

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

// A restored image matches most checksums, but lacks the latest writes. So the volume
// remembers up to maxRecentBlocks written blocks, and probeCount of them are checked.
const maxRecentBlocks, probeCount = 128, 16

// rememberRecentBlocks samples the last of the writes that a checkpoint has made durable on both nodes.
func (v *Volume) rememberRecentBlocks(writes []rangeset.Range) {
	for _, blocks := range writes[max(0, len(writes)-4):] {
		for _, index := range [...]int64{blocks.First, blocks.End() - 1} {
			v.recentBlocks = append(slices.DeleteFunc(v.recentBlocks, func(other int64) bool { return other == index }), index)
		}
	}
	// Dropping every other one of the older blocks keeps some of every age, in case the
	// newer ones are all written again while the peer is away.
	if len(v.recentBlocks) > maxRecentBlocks {
		for index := 1; index <= maxRecentBlocks/4; index++ {
			v.recentBlocks = slices.Delete(v.recentBlocks, index, index+1)
		}
	}
}

// ListProbes returns recently written blocks that both copies must hold, with their stored checksums.
// Writes in doubt must have become dirty, as they do in Open and BeginResync.
func (v *Volume) ListProbes(t *task.Task) (probes []wire.Probe) {
	for _, index := range slices.Backward(slices.Clone(v.recentBlocks)) {
		if len(probes) == probeCount {
			break
		}
		if !v.isSettled(index) {
			continue
		}
		// A guest may write the block during the lookup.
		if sum := v.lookUpSums(t, rangeset.Range{First: index, Count: 1})[0]; sum != checksum.Unknown && v.isSettled(index) {
			probes = append(probes, wire.Probe{Block: index, Sum: sum})
		}
	}
	return probes
}

func (v *Volume) isSettled(index int64) bool {
	return index < v.blockCount && !v.dirty.Contains(index) && !v.suspect.Contains(index) && !v.lost.Contains(index)
}

// FailsProbes reports whether several of the probed blocks have other content in the unserved image.
func (v *Volume) FailsProbes(t *task.Task, probes []wire.Probe) bool {
	buffer, mismatchCount := bufferpool.AllocateAligned(block.Size), 0
	for _, probe := range probes {
		// A suspect block is checked, since the peer that sent the probe knows that it was not written.
		if probe.Block < 0 || probe.Block >= v.blockCount || v.dirty.Contains(probe.Block) {
			continue
		}
		if state := v.examineLocal(t, rangeset.Range{First: probe.Block, Count: 1}, buffer, 0)[0]; !state.Unusable && state.Actual != probe.Sum {
			mismatchCount++
		}
	}
	return mismatchCount > 1
}
