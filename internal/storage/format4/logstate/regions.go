package logstate

import (
	"iter"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/metadata"
)

const (
	// RegionBlocks is the number of blocks that one intent mark covers: 512 MiB.
	RegionBlocks = 512 << 20 / block.Size
	// RegionCount is the number of regions in the largest volume.
	RegionCount = metadata.MaxVolumeSize / block.Size / RegionBlocks
)

// Regions is a bitmap with one bit per region.
type Regions [RegionCount / 8]byte

// Has reports whether the region with that index is marked.
func (r *Regions) Has(region int64) bool { return r[region/8]&(1<<(region%8)) != 0 }

// Add marks the regions that overlap blocks.
func (r *Regions) Add(blocks rangeset.Range) {
	for region := blocks.First / RegionBlocks; region*RegionBlocks < blocks.End() && region < RegionCount; region++ {
		r[region/8] |= 1 << (region % 8)
	}
}

// Covers reports whether every region that overlaps blocks is marked.
func (r *Regions) Covers(blocks rangeset.Range) bool {
	for region := blocks.First / RegionBlocks; region*RegionBlocks < blocks.End(); region++ {
		if !r.Has(region) {
			return false
		}
	}
	return true
}

// ListRanges iterates over the runs of marked regions, cut to bounds, which starts at block 0.
func (r *Regions) ListRanges(bounds rangeset.Range) iter.Seq[rangeset.Range] {
	return func(yield func(rangeset.Range) bool) {
		for end := int64(0); end < RegionCount && end*RegionBlocks < bounds.End(); end++ {
			if r[end/8] == 0 {
				end |= 7 // Most bytes have no mark.
				continue
			}
			first := end
			for end < RegionCount && r.Has(end) {
				end++
			}
			if end > first && !yield(rangeset.Between(first*RegionBlocks, end*RegionBlocks).Intersect(bounds)) {
				return
			}
		}
	}
}
