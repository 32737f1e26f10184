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

// SampleImage compares, after Open, sampled blocks that should hold data with their checksums.
// isReplaced means that several differ and none matches.
// The first match ends the check, so an intact image costs one read.
func (v *Volume) SampleImage(t *task.Task) (hasMatch, isReplaced bool) {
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
				return true, false
			case isBad(state):
				mismatchCount++
			}
		}
	}
	return false, mismatchCount > 1
}

// A restored image matches most checksums, but lacks the latest writes. One that holds a
// write holds the earlier ones too, so the newest write that can be probed vouches for
// every zone but those written after it. The other probes guard against writes that changed no byte.
const probeCount = 32

// rememberWrites records the older generation of writes before it is dropped. Without a link they are
// dirty, and would displace the writes that can be probed, so they are recorded at the next checkpoint.
func (v *Volume) rememberWrites() {
	switch {
	case !v.HasNamedImage:
	case v.link == nil:
		v.deferredWrites = append(v.deferredWrites, v.inDoubt[0]...)
	default:
		v.lastWrites.recordLists(v.deferredWrites, v.inDoubt[0])
		v.deferredWrites = nil
	}
}

// ExportLastWrites returns the encoded last writes, including those in doubt.
func (v *Volume) ExportLastWrites() []int64 {
	return v.lastWrites.encode(v.deferredWrites, v.inDoubt[0], v.inDoubt[1])
}

// ImportLastWrites records the result of ExportLastWrites. The source's replaces what a crash has made unknown here.
func (v *Volume) ImportLastWrites(encoded []int64) { v.lastWrites.decode(encoded, v.blockCount) }

// selectProbes returns the newest last writes for which getSum has a checksum,
// and the zones whose last write is newer than all of those.
func (v *Volume) selectProbes(getSum func(single rangeset.Range) checksum.Sum) (probes []wire.Probe, unproven []rangeset.Range) {
	for _, write := range slices.Backward(v.lastWrites.listWrites()) {
		sum := checksum.Unknown
		if !write.isUnknown && write.block < v.blockCount && !v.lost.Contains(write.block) {
			sum = getSum(rangeset.Range{First: write.block, Count: 1})
		}
		if sum != checksum.Unknown {
			probes = append(probes, wire.Probe{Block: write.block, Sum: sum})
		} else if len(probes) == 0 {
			unproven = append(unproven, v.lastWrites.findZone(write.block).Intersect(v.GetBlocks()))
		}
		if len(probes) == probeCount {
			break
		}
	}
	return probes, unproven
}

// IsImageRestored reports, after Open, whether several of the latest writes fail their checksums.
// Otherwise it makes dirty what the image is not shown to hold. After a single mismatch or a read error,
// which may be damage and must not stop a sole node, that is every written zone.
func (v *Volume) IsImageRestored(t *task.Task) bool {
	probes, unproven := v.selectProbes(func(single rangeset.Range) checksum.Sum { return v.lookUpSums(t, single)[0] })
	mismatchCount, unreadableCount := v.countMismatches(t, probes)
	if mismatchCount == 1 || unreadableCount > 0 {
		for _, write := range v.lastWrites.listWrites() {
			unproven = append(unproven, v.lastWrites.findZone(write.block).Intersect(v.GetBlocks()))
		}
	}
	for _, zone := range unproven {
		// If this node becomes the source, only checksums keep its stale blocks from overwriting the peer's.
		if !v.table.HasUnknown(zone.First, zone.Count) {
			v.dirty.Add(zone)
		}
	}
	return mismatchCount > 1
}

// PrepareProbes returns the latest writes that the target of a resync must hold, and durably makes
// dirty the zones for which they do not vouch. It follows BeginResync on a source that has tracked every write.
func (v *Volume) PrepareProbes(t *task.Task) ([]wire.Probe, error) {
	probes, unproven := v.selectProbes(func(single rangeset.Range) checksum.Sum { return v.getSettledSum(t, single) })
	var dirty rangeset.Set
	addRanges(&dirty, unproven)
	return probes, v.ImportDifferences(t, &dirty, &rangeset.Set{})
}

// getSettledSum returns the checksum of a block that both copies must hold, and Unknown for any other.
func (v *Volume) getSettledSum(t *task.Task, single rangeset.Range) checksum.Sum {
	if v.awaitsResync(single) {
		return checksum.Unknown
	}
	sum := v.lookUpSums(t, single)[0]
	if sum == checksum.Unknown { // An earlier crash has lost it.
		if state := v.examineLocal(t, single, bufferpool.AllocateAligned(block.Size), 0)[0]; !state.Unusable {
			sum = state.Actual
		}
	}
	if v.awaitsResync(single) { // A guest has written it meanwhile.
		return checksum.Unknown
	}
	return sum
}

// FailsProbes reports whether the unserved image lacks any of the source's probes. This node's dirty and
// suspect sets excuse none: after a crash they are outdated, and the source knows every block that may differ.
func (v *Volume) FailsProbes(t *task.Task, probes []wire.Probe) bool {
	mismatchCount, unreadableCount := v.countMismatches(t, probes)
	return mismatchCount+unreadableCount > 0
}

// countMismatches counts the probed blocks that have other content, and those that are unreadable.
func (v *Volume) countMismatches(t *task.Task, probes []wire.Probe) (mismatchCount, unreadableCount int) {
	buffer := bufferpool.AllocateAligned(block.Size)
	for _, probe := range probes {
		if probe.Block < 0 || probe.Block >= v.blockCount {
			continue
		}
		if state := v.examineLocal(t, rangeset.Range{First: probe.Block, Count: 1}, buffer, 0)[0]; state.Unusable {
			unreadableCount++
		} else if state.Actual != probe.Sum {
			mismatchCount++
		}
	}
	return mismatchCount, unreadableCount
}
