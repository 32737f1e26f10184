package replica

import (
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/recovery"
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

// This file checks the image against the log: an image that was restored or exchanged lacks the newest writes.

const (
	probeSlotCount = 16
	// sampleInterval selects the writes that stay probes for longer, in case the newest ones changed no byte.
	sampleInterval = 256
	// minProbeCount is reached with blocks from the checksum table, for a volume with few recorded writes.
	minProbeCount = 4
	// readParallelism bounds the reads of a check.
	readParallelism = 32
)

// probes holds recently written blocks, plus 1: of the newest writes, of sampled ones and of the newest
// zeroings. The slot follows from the block, so rewrites of a hot block displace no other.
type probes [3][probeSlotCount]uint32

// add keeps both ends of write, so that its rollback does not look like one damaged block.
func (p *probes) add(write *writelog.Entry) {
	for _, index := range [2]int64{write.Blocks.First, write.Blocks.End() - 1} {
		slot, stored := uint32(index)*0x9e3779b1>>16%probeSlotCount, uint32(index)+1
		if write.GetSum(index) == checksum.Zero {
			p[2][slot] = stored
		} else if p[0][slot] = stored; write.Position%sampleInterval == 0 {
			p[1][slot] = stored
		}
	}
}

// ImageMatch says whether an image is the one that the metadata describes.
type ImageMatch uint8

// The values of ImageMatch.
const (
	// ImageUnproven means that no checked block holds data.
	ImageUnproven ImageMatch = iota
	ImageMatches
	ImageDiffers
)

func (r *Replica) listProbes(t *task.Task) (indexes []int64) {
	for _, stored := range slices.Concat(r.state.Probes[0][:], r.state.Probes[1][:], r.state.Probes[2][:]) {
		if index := int64(stored) - 1; r.GetBlocks().Contains(index) {
			indexes = append(indexes, index)
		}
	}
	for first, step := int64(0), r.blockCount/probeSlotCount+1; len(indexes) < minProbeCount && first < r.blockCount; first += step {
		extents, _ := r.listNonZero(t, rangeset.Range{First: first, Count: step}.Intersect(r.GetBlocks()), 1)
		for _, extent := range extents {
			for offset := int64(0); offset < min(extent.Length, minProbeCount*block.Size); offset += block.Size {
				indexes = append(indexes, (extent.Offset+offset)/block.Size)
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// probeImage finds the probes whose content no record explains. An unreadable one is no evidence.
func (r *Replica) probeImage(t *task.Task) ImageMatch {
	r.probeMutex.Lock(t)
	defer r.probeMutex.Unlock()
	r.unsettled = r.state.collectRecords(func(r *record) bool { return r.state < synced })
	defer func() { r.unsettled = nil }()
	var hasMatchingData bool
	var unreadableCount int
	r.mismatches = nil
	_ = task.ForEach(t, r.listProbes(t), readParallelism, func(t *task.Task, index int64) error {
		found := r.examineBlocks(t, rangeset.Range{First: index, Count: 1})[0]
		switch {
		case found.IsUnreadable:
			unreadableCount++
		case found.Sets.Has(blockset.Rejected) && !faultpoint.IsActive("probe-rejected-block"): // It is known not to match.
		case found.Stored == checksum.Unknown || faultpoint.IsActive("skip-image-check"):
		case found.Actual == found.Stored:
			hasMatchingData = hasMatchingData || found.Actual != checksum.Zero
		case !r.unsettled.Contains(index) && !slices.ContainsFunc(found.Versions, func(v recovery.Version) bool { return v.Outcome != recovery.Applied }):
			r.mismatches = append(r.mismatches, index)
		}
		return nil
	})
	slices.Sort(r.mismatches)
	r.needsProbe = unreadableCount > 0 && unreadableCount+len(r.mismatches) > 1
	switch r.mismatchCount = len(r.mismatches); {
	case hasMatchingData && r.mismatchCount <= 1:
		return ImageMatches
	case r.mismatchCount > 0:
		return ImageDiffers
	}
	return ImageUnproven
}

func (r *Replica) isUnresolved(index int64) bool {
	return r.state.sets.Overlaps(blockset.Unresolved, rangeset.Range{First: index, Count: 1})
}

// markMismatches schedules the comparison of the mismatches that no lost write explains. One may be damage, and several mean a rollback.
func (r *Replica) markMismatches() {
	var unexplained []rangeset.Range
	r.mismatches = slices.DeleteFunc(r.mismatches, func(index int64) bool {
		if r.isUnresolved(index) {
			return false
		}
		unexplained = append(unexplained, rangeset.Range{First: index, Count: 1})
		return true
	})
	if len(unexplained) > 1 {
		r.options.Logger.Error("the image lacks writes that it had synced, so every block will be compared with the peer's",
			"path", r.paths.Image, "mismatch_count", len(unexplained))
		r.mark(blockset.Restored, r.GetBlocks())
	} else if len(unexplained) == 1 && len(r.mismatches) > 0 && !faultpoint.IsActive("explained-mismatches-hide-rollback") {
		r.mark(blockset.Dirty, r.GetBlocks()) // Damage and lost writes explain the mismatches, but so does a rollback.
	} else if len(unexplained) == 1 {
		r.mark(blockset.Dirty, unexplained[0])
	}
}

// holdsUnsynced reports whether the media hold every completed write whose sync has no recorded result.
func (r *Replica) holdsUnsynced(t *task.Task) bool {
	var parts []writelog.Entry
	var overwritten rangeset.Set
	for _, position := range slices.Backward(slices.Concat(r.state.syncing, r.state.unsynced)) {
		write := r.state.getEntry(r.state.findRecord(position))
		var remaining rangeset.Set
		remaining.Add(write.Blocks)
		remaining.RemoveSet(&overwritten)
		for run := range remaining.Runs(write.Blocks.Intersect(r.GetBlocks())) {
			if write.Flags&writelog.ChecksumsOnly == 0 {
				parts = appendPart(parts, write, run)
			}
		}
		overwritten.Add(write.Blocks)
	}
	return task.ForEach(t, parts, readParallelism, r.checkContent) == nil
}

// checkContent returns an error unless the image holds write, or a later one that never completed.
func (r *Replica) checkContent(t *task.Task, write writelog.Entry) error {
	for first := write.Blocks.First; first < write.Blocks.End(); {
		chunk := rangeset.Range{First: first, Count: writelog.MaxSumCount}.Intersect(write.Blocks)
		if len(write.Sums) == 0 {
			extents, _, err := r.listExtents(t, rangeset.Between(first, write.Blocks.End()))
			if err != nil || len(extents) == 0 {
				return err
			}
			chunk = rangeset.Range{First: extents[0].First, Count: writelog.MaxSumCount}.Intersect(extents[0])
		}
		for index, found := range r.examineBlocks(t, chunk) {
			isLater := func(v recovery.Version) bool { return v.Position > write.Position && v.Sum == found.Actual }
			switch blockIndex := chunk.First + int64(index); {
			case !found.IsUnreadable && (found.Actual == write.GetSum(blockIndex) || slices.ContainsFunc(found.Versions, isLater)):
			case !found.IsUnreadable && (r.mayBeEarlierContent(blockIndex, found) || faultpoint.IsActive("damage-counts-as-dropped-write")):
				return errLostWrite
			default:
				// A read error or damage is no proof of a loss, which would make other content acceptable.
				r.mark(blockset.Dirty, rangeset.Range{First: blockIndex, Count: 1})
			}
		}
		first = chunk.End()
	}
	return nil
}

// mayBeEarlierContent reports that a block which lacks its last completed write may hold what a failed sync leaves: the
// flushed version, which the table still has during a replay, or a later one. Only an interrupted write explains any other content.
func (r *Replica) mayBeEarlierContent(index int64, found recovery.Copy) bool {
	isHeld := func(position writelog.Position) bool {
		write := r.state.getEntry(r.state.findRecord(position))
		return write.Blocks.Contains(index) && write.GetSum(index) == found.Actual
	}
	return found.Stored == found.Actual || found.Stored == checksum.Unknown || r.isUnresolved(index) ||
		slices.ContainsFunc(found.Versions, func(v recovery.Version) bool { return v.Outcome != recovery.Applied }) ||
		slices.ContainsFunc(r.state.syncing, isHeld) || slices.ContainsFunc(r.state.unsynced, isHeld)
}

// imageProgress is what a state file stores about the image.
type imageProgress struct {
	Probes probes `json:"probes"`
}

// noteWrite follows each write of data whose checksums enter the table.
func (p *imageProgress) noteWrite(write *writelog.Entry) { p.Probes.add(write) }

// ImageSummary is the part of a Summary that describes the image.
type ImageSummary struct {
	MismatchCount int `json:"mismatch_count"`
}

func (r *Replica) getImageSummary() ImageSummary { return ImageSummary{MismatchCount: r.mismatchCount} }

// checkImageBeforeMerge ends BeginMerge.
func (r *Replica) checkImageBeforeMerge(t *task.Task) {
	if !r.needsProbe {
		return
	}
	r.probeImage(t)
	r.markMismatches()
	if r.needsProbe && !faultpoint.IsActive("trust-unreadable-probes") {
		r.mark(blockset.Dirty, r.GetBlocks()) // The image cannot prove that it is current.
	}
}

// joinPeerImage is the image's part of JoinPeer.
func (r *Replica) joinPeerImage(peer *Summary) {
	if peer.HasLostRecords && len(r.mismatches) > 1 {
		r.mark(blockset.Dirty, r.GetBlocks()) // Lost writes explain the mismatches, but so does a rollback.
	}
	r.markMismatches()
	r.mismatches = nil
}
