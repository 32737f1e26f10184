package replica

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/datamap"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// mapImage lists the blocks that the image has allocated.
func (r *Replica) mapImage(t *task.Task, blocks rangeset.Range) (datamap.Map, error) {
	op := store.Op{Kind: store.ListExtents, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size}
	if err := r.runOnImage(t, &op); err != nil {
		return datamap.Map{}, err
	}
	return datamap.New(blocks, op.Extents), nil
}

// FindHoles returns the blocks from blocks.First up to end that are holes in the image, and have no payload. It changes nothing.
func (r *Replica) FindHoles(t *task.Task, blocks rangeset.Range) (holes *rangeset.Set, end int64, err error) {
	logged := r.image.CollectPayloads(blocks)
	dataMap, err := r.mapImage(t, blocks)
	if err != nil {
		return nil, 0, err
	}
	covered := rangeset.Between(blocks.First, dataMap.End)
	holes = &rangeset.Set{}
	holes.Add(covered)
	holes.RemoveSet(datamap.Merge(covered, dataMap))
	holes.RemoveSet(logged)
	return holes, covered.End(), nil
}

// MapData lists the blocks that the image, the checksum table or the logs say may hold data. It extends a truncated image.
func (r *Replica) MapData(t *task.Task, blocks rangeset.Range) (datamap.Map, error) {
	hasUnknownSums := r.state.Table.HasUnknown(blocks.First, blocks.Count)
	// After a loss of the metadata, no checksum shows a payload. It may leave the queue while the image is mapped.
	logged := r.image.CollectPayloads(blocks)
	dataMap, err := r.mapImage(t, blocks)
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
	// Neither the table nor a restored image shows a write whose sync is unconfirmed. A rejected block must not pass as a hole either.
	logged.AddSet(r.state.CollectVersionsWithData(rangeset.Between(blocks.First, dataMap.End)))
	logged.AddSet(r.state.Sets.Collect(blockset.Rejected))
	dataMap.AddBlocks(blocks.First, logged)
	r.convertHoles(rangeset.Between(blocks.First, dataMap.End), dataMap)
	return dataMap, nil
}

// convertHoles removes the holes of dataMap within covered from the blocks with legacy checksums, since no scan examines them.
func (r *Replica) convertHoles(covered rangeset.Range, dataMap datamap.Map) {
	if r.state.IsReplaying || !r.state.LegacySums.Overlaps(covered) || r.state.Sets.GetDefects() != 0 {
		return
	}
	for hole := range datamap.ListHoles(covered, datamap.Merge(covered, dataMap)) {
		if r.state.LegacySums.Overlaps(hole) {
			r.state.LegacySums.Remove(hole)
			r.snapshots.isRequested = true
		}
	}
}

// restoreSize extends a truncated image, and returns the blocks that were missing.
func (r *Replica) restoreSize(t *task.Task) (missing rangeset.Range, err error) {
	blockCount := r.blockCount
	if size, err := r.getImageSize(t); err != nil || size >= blockCount*block.Size {
		return missing, err
	}
	op := store.Op{Kind: store.Extend, Length: blockCount * block.Size}
	if err = r.runOnImage(t, &op); err == nil && op.Offset < op.Length {
		if r.IsThick {
			// A write beyond a truncation leaves a hole too. After an error the refill goes on, which may need less space.
			if err := r.ReserveImage(t, 0, op.Length); err != nil {
				r.options.Logger.Error("cannot reserve the space of a thick image again", "path", r.paths.Image, "error", r.countDiskError(err))
			}
		}
		missing, err = rangeset.Between(op.Offset/block.Size, blockCount), r.syncUnrecorded(t)
	}
	return missing, err
}

// AcceptHole records that blocks are a hole on both nodes, so their unknown checksums are those of zeros.
func (r *Replica) AcceptHole(blocks rangeset.Range) {
	entry := writelog.Entry{Kind: writelog.Hole, Blocks: blocks}
	switch {
	case !r.state.Table.HasUnknown(blocks.First, blocks.Count) && !r.state.UnconfirmedSums.Overlaps(blocks):
	case r.HasRoom():
		r.append(&entry)
		r.startSnapshotIfDue()
	default:
		r.state.Apply(&entry)
		r.snapshots.isRequested = true
	}
}

// AcceptAllHoles is AcceptHole for each hole of an adopted image that no guest has used, on a node without its peer.
func (r *Replica) AcceptAllHoles(t *task.Task) error {
	return datamap.Walk(t, r.GetBlocks(), r.MapData, func(part rangeset.Range, data *rangeset.Set) error {
		for hole := range datamap.ListHoles(part, data) {
			r.AcceptHole(hole)
		}
		return nil
	})
}

// ScrubTable compares both files of the checksum table for the segments that start within blocks, and rewrites a bad copy.
func (r *Replica) ScrubTable(t *task.Task, blocks rangeset.Range) {
	const segmentBlocks = checksum.SegmentBlockCount
	if first := (blocks.First + segmentBlocks - 1) / segmentBlocks * segmentBlocks; first < blocks.End() {
		if err := t.AwaitError(func(done func(error)) { r.state.Table.Scrub(first, blocks.End()-first, done) }); err != nil {
			r.options.Logger.Warn("cannot repair a copy of the checksum table", "path", r.paths.Image, "error", err)
		}
	}
}
