package replica

import (
	"time"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/writelog"
)

// This file bounds the writes that a power loss can take out of the log: repairs, and any write if the log's first file
// is damaged too. A region's intent entry is durable in both files before any write to it whose own entry is not.

// burstWindow is how close two misses must be for the second to mark twice as many regions.
const burstWindow = time.Second

// intentMarker holds what a running replica knows beyond logstate.State.Intent.
type intentMarker struct {
	// pending holds the regions whose entries, which end before pendingOffset, may not be durable.
	pending       logstate.Regions
	pendingOffset writelog.Offset
	// touched holds the regions written since the last call of clearIdleIntent.
	touched  logstate.Regions
	lastMiss time.Duration
	missSpan int64
}

// intentRedundancy includes the mirror, since the loss of the first file must leave a region unresolved.
const intentRedundancy = writelog.BothFiles

// markIntent returns the log offset that must be committed before a write to blocks starts.
func (r *Replica) markIntent(blocks rangeset.Range) writelog.Offset {
	if r.state.MayHaveUnlistedWrites && !r.state.Sets.Overlaps(blockset.Unresolved, r.GetBlocks()) {
		// Recover has committed the records of the earlier format's process, and no power loss has erased any.
		r.state.MayHaveUnlistedWrites, r.snapshots.isRequested = false, true
	}
	m := &r.marker
	m.touched.Add(blocks)
	if m.pendingOffset != 0 && r.log.IsCommitted(m.pendingOffset, intentRedundancy) {
		m.pending, m.pendingOffset = logstate.Regions{}, 0
	}
	if !r.state.Intent.Covers(blocks) {
		span := m.chooseSpan(blocks, r.Now())
		for region := span.First / logstate.RegionBlocks; region*logstate.RegionBlocks < span.End(); region++ {
			if !r.state.Intent.Has(region) {
				m.pending.Add(rangeset.Range{First: region * logstate.RegionBlocks, Count: 1})
			}
		}
		r.append(&writelog.Entry{Kind: writelog.Intent, Blocks: span})
		m.pendingOffset = r.log.GetEnd()
	}
	for region := blocks.First / logstate.RegionBlocks; m.pendingOffset != 0 && region*logstate.RegionBlocks < blocks.End(); region++ {
		if m.pending.Has(region) {
			return m.pendingOffset
		}
	}
	return 0
}

// chooseSpan returns an aligned span around blocks. It doubles with each miss of a burst, so writes
// across a whole cold disk wait for a logarithmic number of commits, and not for one per region.
func (m *intentMarker) chooseSpan(blocks rangeset.Range, now time.Duration) rangeset.Range {
	const limit = logstate.RegionCount * logstate.RegionBlocks
	if m.missSpan == 0 || now-m.lastMiss > burstWindow {
		m.missSpan = logstate.RegionBlocks
	} else {
		m.missSpan = min(2*m.missSpan, limit)
	}
	m.lastMiss = now
	return rangeset.Between(blocks.First-blocks.First%m.missSpan, min((blocks.End()+m.missSpan-1)/m.missSpan*m.missSpan, limit))
}

// clearIdleIntent unmarks the regions without a write since its previous call, and reports whether there
// were any. The next snapshot stores that, after it has committed the entries of all earlier writes.
func (r *Replica) clearIdleIntent() (hasCleared bool) {
	for index := range r.state.Intent {
		hasCleared = hasCleared || r.state.Intent[index]&^r.marker.touched[index] != 0
		r.state.Intent[index] &= r.marker.touched[index]
	}
	r.marker.touched = logstate.Regions{}
	return hasCleared
}
