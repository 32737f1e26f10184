package replica

import (
	"twindisk/internal/block"
	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

// maxTableListings bounds the table pages that one map reads.
const maxTableListings = 256

// DataMap lists where one node may hold data.
type DataMap struct {
	// Ranges is complete from the start of the request up to End. They may overlap.
	Ranges []rangeset.Range
	End    int64
	// HasUnknownSums reports that some checksum in the range may be unknown.
	HasUnknownSums bool
	// Missing is the end of the image that a truncation had removed, if any.
	Missing rangeset.Range
}

// MergeMaps returns the blocks within bounds that any map lists.
func MergeMaps(bounds rangeset.Range, dataMaps ...DataMap) *rangeset.Set {
	var data rangeset.Set
	for _, dataMap := range dataMaps {
		for _, blocks := range dataMap.Ranges {
			data.Add(blocks.Intersect(bounds))
		}
	}
	return &data
}

// listExtents returns the allocated ranges among blocks. They are complete up to end.
func (r *Replica) listExtents(t *task.Task, blocks rangeset.Range) (extents []rangeset.Range, end int64, err error) {
	op := store.Op{Kind: store.ListExtents, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size}
	if err := r.runOnImage(t, &op); err != nil {
		return nil, 0, err
	}
	for _, extent := range op.Extents {
		extents = append(extents, FindBlocks(extent.Offset, extent.Length))
	}
	if len(extents) == store.MaxExtents {
		return extents, extents[len(extents)-1].End(), nil
	}
	return extents, blocks.End(), nil
}

// MapData lists the blocks that the image, the checksum table or the log says may hold data. It extends a truncated image.
func (r *Replica) MapData(t *task.Task, blocks rangeset.Range) (dataMap DataMap, err error) {
	dataMap.HasUnknownSums = r.state.Table.HasUnknown(blocks.First, blocks.Count)
	if dataMap.Ranges, dataMap.End, err = r.listExtents(t, blocks); err != nil {
		return dataMap, err
	}
	// Data up to the end of the map shows that the image goes on.
	if last := len(dataMap.Ranges) - 1; last < 0 || dataMap.Ranges[last].End() < dataMap.End || dataMap.End == r.blockCount {
		if dataMap.Missing, err = r.restoreSize(t); err != nil {
			return dataMap, err
		}
	}
	r.mapChecksums(t, blocks.First, &dataMap)
	r.mapVersions(blocks.First, &dataMap)
	return dataMap, nil
}

// mapVersions adds the blocks from first that have a version with data. Neither the table
// nor a restored image shows a write whose sync is unconfirmed. It also adds the rejected blocks,
// which must not pass as holes. It may lower dataMap.End.
func (r *Replica) mapVersions(first int64, dataMap *DataMap) {
	bounds := rangeset.Between(first, dataMap.End)
	unlisted := r.state.Sets.Collect(blockset.Rejected)
	unlisted.AddSet(r.state.CollectVersionsWithData(bounds))
	unlisted.RemoveSet(MergeMaps(bounds, *dataMap))
	maxRangeCount := len(dataMap.Ranges) + store.MaxExtents
	for run := range unlisted.Runs(bounds) {
		if len(dataMap.Ranges) == maxRangeCount {
			dataMap.End = run.First
			return
		}
		dataMap.Ranges = append(dataMap.Ranges, run)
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
		missing, err = rangeset.Between(op.Offset/block.Size, blockCount), r.syncUnrecorded(t)
	}
	return missing, err
}

func (r *Replica) listNonZero(t *task.Task, blocks rangeset.Range, limit int) (extents []block.Extent, end int64) {
	t.Await(func(resume func()) {
		r.state.Table.ListNonZero(blocks.First, blocks.Count, limit, func(found []block.Extent, foundEnd int64) {
			extents, end = found, foundEnd
			resume()
		})
	})
	return extents, end
}

// mapChecksums adds the blocks from first that are holes in the image, although the
// table has a checksum of data for them. It may lower dataMap.End.
func (r *Replica) mapChecksums(t *task.Task, first int64, dataMap *DataMap) {
	imageData := MergeMaps(rangeset.Between(first, dataMap.End), *dataMap)
	for count, index := 0, first; index < dataMap.End; count++ {
		if imageData.Contains(index) {
			index = imageData.FindRun(index, dataMap.End-index).End()
			continue
		}
		if count >= maxTableListings || len(dataMap.Ranges) > 2*store.MaxExtents {
			dataMap.End = index
			return
		}
		var extents []block.Extent
		extents, index = r.listNonZero(t, rangeset.Between(index, dataMap.End), store.MaxExtents)
		for _, extent := range extents {
			if blocks := FindBlocks(extent.Offset, extent.Length); imageData.FindRun(blocks.First, blocks.Count) != blocks {
				dataMap.Ranges = append(dataMap.Ranges, blocks)
			}
		}
	}
}

// AcceptHole records that blocks are a hole on both nodes, so their unknown checksums are those of zeros.
func (r *Replica) AcceptHole(blocks rangeset.Range) {
	entry := writelog.Entry{Kind: writelog.Hole, Blocks: blocks}
	switch {
	case !r.state.Table.HasUnknown(blocks.First, blocks.Count):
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
	for remaining := r.GetBlocks(); remaining.Count > 0; {
		dataMap, err := r.MapData(t, remaining)
		if err != nil {
			return err
		}
		mapped := rangeset.Between(remaining.First, dataMap.End)
		var holes rangeset.Set
		holes.Add(mapped)
		holes.RemoveSet(MergeMaps(mapped, dataMap))
		for hole := range holes.Runs(mapped) {
			r.AcceptHole(hole)
		}
		remaining = rangeset.Between(mapped.End(), remaining.End())
	}
	return nil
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
