// Package datamap lists where a copy of a volume may hold data, so that scans skip the holes.
package datamap

import (
	"iter"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
)

// maxTableListings bounds the table pages that one map reads.
const maxTableListings = 256

// Map lists where one node may hold data.
type Map struct {
	// Ranges is complete from the start of the request up to End. They may overlap.
	Ranges []rangeset.Range
	End    int64
	// HasUnknownSums reports that some checksum in the range may be unknown.
	HasUnknownSums bool
	// Missing is the end of the image that a truncation had removed, if any.
	Missing rangeset.Range
}

// New returns the map of an image for which store.ListExtents has found extents within blocks.
func New(blocks rangeset.Range, extents []block.Extent) Map {
	m := Map{End: blocks.End()}
	for _, extent := range extents {
		m.Ranges = append(m.Ranges, block.FindBlocks(extent.Offset, extent.Length))
	}
	if len(extents) == store.MaxExtents {
		m.End = m.Ranges[len(extents)-1].End()
	}
	return m
}

// Merge returns the blocks within bounds that any map lists.
func Merge(bounds rangeset.Range, dataMaps ...Map) *rangeset.Set {
	var data rangeset.Set
	for _, dataMap := range dataMaps {
		for _, blocks := range dataMap.Ranges {
			data.Add(blocks.Intersect(bounds))
		}
	}
	return &data
}

// ListHoles iterates over the runs within bounds that data lacks.
func ListHoles(bounds rangeset.Range, data *rangeset.Set) iter.Seq[rangeset.Range] {
	return func(yield func(rangeset.Range) bool) {
		first := bounds.First
		for run := range data.Runs(bounds) {
			if run.First > first && !yield(rangeset.Between(first, run.First)) {
				return
			}
			first = run.End()
		}
		if first < bounds.End() {
			yield(rangeset.Between(first, bounds.End()))
		}
	}
}

// AddBlocks adds the blocks from first that the map lacks, and changes blocks. It may lower m.End.
func (m *Map) AddBlocks(first int64, blocks *rangeset.Set) {
	bounds := rangeset.Between(first, m.End)
	if !blocks.Overlaps(bounds) {
		return
	}
	blocks.RemoveSet(Merge(bounds, *m))
	maxRangeCount := len(m.Ranges) + store.MaxExtents
	for run := range blocks.Runs(bounds) {
		if len(m.Ranges) == maxRangeCount {
			m.End = run.First
			return
		}
		m.Ranges = append(m.Ranges, run)
	}
}

// AddChecksums adds the blocks from first that are holes in the image, although
// table has a checksum of data for them, or has lost theirs. It may lower m.End.
func (m *Map) AddChecksums(t *task.Task, first int64, table *checksum.Table) {
	imageData := Merge(rangeset.Between(first, m.End), *m)
	for count, index := 0, first; index < m.End; count++ {
		if imageData.Contains(index) {
			index = imageData.FindRun(index, m.End-index).End()
			continue
		}
		if count >= maxTableListings || len(m.Ranges) > 2*store.MaxExtents {
			m.End = index
			return
		}
		var extents []block.Extent
		extents, index = listPossibleData(t, table, rangeset.Between(index, m.End), store.MaxExtents)
		for _, extent := range extents {
			if blocks := block.FindBlocks(extent.Offset, extent.Length); imageData.FindRun(blocks.First, blocks.Count) != blocks {
				m.Ranges = append(m.Ranges, blocks)
			}
		}
	}
}

func listPossibleData(t *task.Task, table *checksum.Table, blocks rangeset.Range, limit int) (extents []block.Extent, end int64) {
	t.Await(func(resume func()) {
		table.ListPossibleData(blocks.First, blocks.Count, limit, func(found []block.Extent, foundEnd int64) {
			extents, end = found, foundEnd
			resume()
		})
	})
	return extents, end
}

// Mapper returns the map of a first part of blocks.
type Mapper func(t *task.Task, blocks rangeset.Range) (Map, error)

// Walk maps all of blocks, and passes each part with its data to visit. It ends at the first error.
func Walk(t *task.Task, blocks rangeset.Range, mapData Mapper, visit func(part rangeset.Range, data *rangeset.Set) error) error {
	for blocks.Count > 0 {
		m, err := mapData(t, blocks)
		if err != nil {
			return err
		}
		part := rangeset.Between(blocks.First, m.End)
		if err := visit(part, Merge(part, m)); err != nil {
			return err
		}
		blocks = rangeset.Between(part.End(), blocks.End())
	}
	return nil
}
