package replica

import (
	"cmp"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/datamap"
)

// MapData lists the blocks that the image, the table or an open record says may hold data. It extends a truncated image.
// A bad block counts as data, since its hole proves nothing. isTarget omits those, for a replica whose content is about to be replaced or first recorded.
func (r *Replica) MapData(t *task.Task, blocks rangeset.Range, isTarget bool) (datamap.Map, error) {
	hasUnknownSums := r.state.Table.HasUnknown(blocks.First, blocks.Count)
	var uncertain rangeset.Set
	addBad := func() {
		if !isTarget {
			for run := range r.state.Bad.Runs(blocks) {
				uncertain.Add(run)
			}
		}
	}
	addBad()                       // A repair may end that meanwhile.
	_ = r.Image.SyncUnconfirmed(t) // A power loss must not fill a hole again. A failure here already has.
	dataMap, err := r.Image.MapAllocated(t, blocks)
	if err != nil {
		return dataMap, err
	}
	dataMap.HasUnknownSums = hasUnknownSums
	// Data up to the end of the map shows that the image goes on.
	if last := len(dataMap.Ranges) - 1; last < 0 || dataMap.Ranges[last].End() < dataMap.End || dataMap.End == r.blockCount {
		dataMap.Missing, err = r.restoreSize(t)
		if err != nil {
			return dataMap, err
		}
	}
	dataMap.AddChecksums(t, blocks.First, r.state.Table)
	addBad()
	uncertain.AddSet(&r.open.blocks)
	dataMap.AddBlocks(blocks.First, &uncertain)
	return dataMap, nil
}

// MapZeroedHoles is MapData for blocks that no write changes meanwhile, except that an open zeroing is no data. Each block
// outside the map is a durable hole, whose newest record, or else whose checksum, expects nothing but zeros.
// Where that cannot be known, it fails.
func (r *Replica) MapZeroedHoles(t *task.Task, blocks rangeset.Range) (datamap.Map, error) {
	if err := r.Image.SyncUnconfirmed(t); err != nil && !faultpoint.IsActive("unsynced-hole-ends-zeroing") {
		return datamap.Map{}, err
	}
	dataMap, err := r.Image.MapAllocated(t, blocks)
	if err != nil {
		return datamap.Map{}, err
	}
	if size, err := r.Image.GetSize(t); err != nil || size < blocks.End()*block.Size {
		return datamap.Map{}, cmp.Or(err, fmt.Errorf("the image %s ends before block %d", r.Image.Path, blocks.End()))
	}
	zeroings := r.CollectOpenZeroings(blocks)
	if zeroings.Count() < blocks.Count { // Under a record, the table has only the previous checksum.
		dataMap.AddChecksums(t, blocks.First, r.state.Table)
	}
	uncertain := r.open.blocks.Clone()
	uncertain.RemoveSet(zeroings)
	for run := range r.state.Bad.Runs(blocks) {
		uncertain.Add(run)
	}
	r.Image.payloads.forEach(blocks, func(found *payload) { uncertain.Add(rangeset.Range{First: found.index, Count: 1}) })
	dataMap.AddBlocks(blocks.First, uncertain)
	return dataMap, nil
}

// CollectOpenZeroings returns those of blocks whose open record is a zeroing.
func (r *Replica) CollectOpenZeroings(blocks rangeset.Range) *rangeset.Set {
	var zeroings rangeset.Set
	for _, part := range r.open.list(blocks) {
		if len(part.Sums) == 0 {
			zeroings.Add(part.Blocks)
		}
	}
	return &zeroings
}

// restoreSize extends a truncated image, and returns the blocks that were missing.
func (r *Replica) restoreSize(t *task.Task) (missing rangeset.Range, err error) {
	blockCount, image := r.blockCount, &r.Image
	if size, err := image.GetSize(t); err != nil || size >= blockCount*block.Size {
		return missing, err
	}
	previousSize, err := image.extend(t, blockCount, blockCount, false)
	if err != nil || previousSize >= blockCount*block.Size {
		return missing, err
	}
	if image.IsThick {
		// A write beyond a truncation leaves a hole too. After an error the refill goes on, which may need less space.
		_ = r.store.countDiskError(image.Path, image.Reserve(t, 0, blockCount*block.Size))
	}
	return rangeset.Between(previousSize/block.Size, blockCount), nil
}

// ScrubTable compares both files of the checksum table for the segments that start within blocks, and rewrites a bad copy.
func (r *Replica) ScrubTable(t *task.Task, blocks rangeset.Range) {
	const segmentBlocks = checksum.SegmentBlockCount
	if first := (blocks.First + segmentBlocks - 1) / segmentBlocks * segmentBlocks; first < blocks.End() {
		if err := r.state.Table.Scrub(t, first, blocks.End()-first); err != nil {
			r.store.options.Logger.Warn("cannot repair a copy of the checksum table", "path", r.Image.Path, "error", err)
		}
	}
}
