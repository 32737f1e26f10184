package replica

import (
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
)

// CollectUnverifiable returns the parts of the volume in which a loss of the metadata has left blocks without a checksum.
func (r *Replica) CollectUnverifiable() *rangeset.Set {
	var blocks rangeset.Set
	if health := r.GetHealth(); !health.IsOutdated || !health.IsRestored {
		return &blocks
	}
	for first := int64(0); first < r.blockCount; first += checksum.SegmentBlockCount {
		if segment := rangeset.Between(first, min(first+checksum.SegmentBlockCount, r.blockCount)); r.state.Table.HasUnknown(segment.First, segment.Count) {
			blocks.Add(segment)
		}
	}
	return &blocks
}
