package replica

import (
	"iter"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/metadata"
	"twindisk/internal/rangeset"
	"twindisk/internal/writelog"
)

// This file bounds the writes that a power loss can take out of the log. A region's
// intent entry is durable before any write to it whose own entry is not.

const (
	// RegionBlocks is the number of blocks that one intent mark covers: 512 MiB.
	RegionBlocks = 512 << 20 / block.Size
	regionCount  = metadata.MaxVolumeSize / block.Size / RegionBlocks
	// burstWindow is how close two misses must be for the second to mark twice as many regions.
	burstWindow = time.Second
)

// regions is a bitmap with one bit per region.
type regions [regionCount / 8]byte

func (r *regions) has(region int64) bool { return r[region/8]&(1<<(region%8)) != 0 }

func (r *regions) add(blocks rangeset.Range) {
	for region := blocks.First / RegionBlocks; region*RegionBlocks < blocks.End() && region < regionCount; region++ {
		r[region/8] |= 1 << (region % 8)
	}
}

func (r *regions) covers(blocks rangeset.Range) bool {
	for region := blocks.First / RegionBlocks; region*RegionBlocks < blocks.End(); region++ {
		if !r.has(region) {
			return false
		}
	}
	return true
}

// listRanges iterates over the runs of marked regions, cut to bounds, which starts at block 0.
func (r *regions) listRanges(bounds rangeset.Range) iter.Seq[rangeset.Range] {
	return func(yield func(rangeset.Range) bool) {
		for end := int64(0); end < regionCount && end*RegionBlocks < bounds.End(); end++ {
			first := end
			for end < regionCount && r.has(end) {
				end++
			}
			if end > first && !yield(rangeset.Between(first*RegionBlocks, end*RegionBlocks).Intersect(bounds)) {
				return
			}
		}
	}
}

// intentMarker holds what a running replica knows beyond logState.intent.
type intentMarker struct {
	// pending holds the regions whose entries, which end before pendingOffset, may not be durable.
	pending       regions
	pendingOffset writelog.Offset
	// touched holds the regions written since the last call of ClearIdleIntent.
	touched  regions
	lastMiss time.Duration
	missSpan int64
}

// intentRedundancy includes the mirror, since the loss of the first file must leave a region unresolved.
const intentRedundancy = writelog.BothFiles

// markIntent returns the log offset that must be committed before a write to blocks starts.
func (r *Replica) markIntent(blocks rangeset.Range) writelog.Offset {
	m := &r.marker
	m.touched.add(blocks)
	if m.pendingOffset != 0 && r.log.IsCommitted(m.pendingOffset, intentRedundancy) {
		m.pending, m.pendingOffset = regions{}, 0
	}
	if !r.state.intent.covers(blocks) {
		span := m.chooseSpan(blocks, r.Now())
		for region := span.First / RegionBlocks; region*RegionBlocks < span.End(); region++ {
			if !r.state.intent.has(region) {
				m.pending.add(rangeset.Range{First: region * RegionBlocks, Count: 1})
			}
		}
		r.append(&writelog.Entry{Kind: writelog.Intent, Blocks: span})
		m.pendingOffset = r.log.GetEnd()
	}
	for region := blocks.First / RegionBlocks; m.pendingOffset != 0 && region*RegionBlocks < blocks.End(); region++ {
		if m.pending.has(region) {
			return m.pendingOffset
		}
	}
	return 0
}

// chooseSpan returns an aligned span around blocks. It doubles with each miss of a burst, so writes
// across a whole cold disk wait for a logarithmic number of commits, and not for one per region.
func (m *intentMarker) chooseSpan(blocks rangeset.Range, now time.Duration) rangeset.Range {
	const limit = regionCount * RegionBlocks
	if m.missSpan == 0 || now-m.lastMiss > burstWindow {
		m.missSpan = RegionBlocks
	} else {
		m.missSpan = min(2*m.missSpan, limit)
	}
	m.lastMiss = now
	return rangeset.Between(blocks.First-blocks.First%m.missSpan, min((blocks.End()+m.missSpan-1)/m.missSpan*m.missSpan, limit))
}

// clearIdleIntent unmarks the regions without a write since its previous call, and reports whether there
// were any. The next snapshot stores that, after it has committed the entries of all earlier writes.
func (r *Replica) clearIdleIntent() (hasCleared bool) {
	for index := range r.state.intent {
		hasCleared = hasCleared || r.state.intent[index]&^r.marker.touched[index] != 0
		r.state.intent[index] &= r.marker.touched[index]
	}
	r.marker.touched = regions{}
	return hasCleared
}
