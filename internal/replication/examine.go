package replication

import (
	"github.com/zeebo/xxh3"

	"twindisk/internal/block"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// examineLocal reads blocks from the media into buffer, and describes each.
func (v *Volume) examineLocal(t *task.Task, blocks rangeset.Range, buffer []byte, seed uint64) []wire.BlockState {
	read := func(part rangeset.Range) error {
		return v.runOnImage(t, &store.Op{Kind: store.Read, Offset: part.First * block.Size, Data: sliceBlocks(buffer, blocks.First, part)})
	}
	states := make([]wire.BlockState, blocks.Count)
	hasReadError := read(blocks) != nil
	sums := v.lookUpSums(t, blocks)
	for index := range states {
		single := rangeset.Range{First: blocks.First + int64(index), Count: 1}
		isUnusable := hasReadError && read(single) != nil || v.lost.Overlaps(single)
		content := sliceBlocks(buffer, blocks.First, single)
		states[index] = wire.BlockState{
			Digest: xxh3.Hash128Seed(content, seed).Bytes(), Actual: checksum.Compute(content),
			Stored: sums[index], Unusable: isUnusable,
		}
	}
	return states
}

func (v *Volume) lookUpSums(t *task.Task, blocks rangeset.Range) []checksum.Sum {
	lookup := checksum.Lookup{First: blocks.First, Sums: make([]checksum.Sum, blocks.Count)}
	t.Await(func(resume func()) {
		if lookup.OnDone = resume; v.table.Lookup(&lookup) {
			resume()
		}
	})
	return lookup.Sums
}

// canCheckOnPeer reports whether a read of blocks whose checksum is unknown can be
// checked against the peer instead. Blocks that await resync are left to the resync.
func (v *Volume) canCheckOnPeer(blocks rangeset.Range) bool {
	return v.link != nil && !v.awaitsResync(blocks)
}

func (v *Volume) awaitsResync(blocks rangeset.Range) bool {
	return v.dirty.Overlaps(blocks) || v.suspect.Overlaps(blocks)
}

// mapLocal lists the blocks that the image or the checksum table says may hold data.
func (v *Volume) mapLocal(t *task.Task, blocks rangeset.Range) (wire.DataMap, error) {
	dataMap := wire.DataMap{End: blocks.End(), HasUnknownSums: v.table.HasUnknown(blocks.First, blocks.Count)}
	op := store.Op{Kind: store.ListExtents, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size}
	if err := v.runOnImage(t, &op); err != nil {
		return dataMap, err
	}
	dataEnd := blocks.First
	for _, extent := range op.Extents {
		dataMap.Ranges = append(dataMap.Ranges, findBlocks(extent.Offset, extent.Length))
		dataEnd = (extent.Offset + extent.Length) / block.Size
	}
	if len(op.Extents) == store.MaxExtents {
		dataMap.End = dataEnd
	}
	// Data up to the end of the map shows that the image goes on.
	if dataEnd < dataMap.End || dataMap.End == v.blockCount {
		var err error
		if dataMap.Missing, err = v.restoreSize(t); err != nil {
			return dataMap, err
		}
	}
	v.mapChecksums(t, blocks.First, &dataMap)
	lost := v.lost.FindRun(blocks.First, blocks.Count)
	for count := 0; lost.Count > 0 && lost.First < dataMap.End; count++ {
		dataMap.Ranges = append(dataMap.Ranges, lost)
		if count == store.MaxExtents {
			dataMap.End = min(dataMap.End, lost.End())
		}
		lost = v.lost.FindRun(lost.End(), blocks.Count)
	}
	return dataMap, nil
}

// restoreSize extends a truncated image, and reports and returns the blocks that were missing.
func (v *Volume) restoreSize(t *task.Task) (missing rangeset.Range, err error) {
	// Extending syncs the image, which stalls the guests' writes to the whole disk.
	blockCount, query := v.blockCount, store.Op{Kind: store.GetSize}
	if err := v.runOnImage(t, &query); err != nil || query.Offset >= blockCount*block.Size {
		return missing, err
	}
	previousSize, err := v.extendImage(t, blockCount*block.Size)
	if err == nil && previousSize < blockCount*block.Size {
		missing = rangeset.Between(previousSize/block.Size, blockCount)
		v.report([]divergence.Report{v.newReport(missing, divergence.SizeMismatch, &v.shared.Self, false)})
	}
	return missing, err
}

// maxTableListings bounds the table pages that one map reads.
const maxTableListings = 256

// mapChecksums adds the blocks from first that are holes in the image, although the
// table has a checksum of data for them. It may lower dataMap.End.
func (v *Volume) mapChecksums(t *task.Task, first int64, dataMap *wire.DataMap) {
	imageData := mergeMaps(rangeset.Between(first, dataMap.End), *dataMap)
	for count, position := 0, first; position < dataMap.End; count++ {
		if imageData.Contains(position) {
			position = imageData.FindRun(position, dataMap.End-position).End()
			continue
		}
		if count >= maxTableListings || len(dataMap.Ranges) > 2*store.MaxExtents {
			dataMap.End = position
			return
		}
		t.Await(func(resume func()) {
			v.table.ListNonZero(position, dataMap.End-position, store.MaxExtents, func(nonZero []block.Extent, end int64) {
				for _, extent := range nonZero {
					if blocks := findBlocks(extent.Offset, extent.Length); imageData.FindRun(blocks.First, blocks.Count) != blocks {
						dataMap.Ranges = append(dataMap.Ranges, blocks)
					}
				}
				position = end
				resume()
			})
		})
	}
}

// mergeMaps returns the blocks within bounds that any map lists.
func mergeMaps(bounds rangeset.Range, dataMaps ...wire.DataMap) *rangeset.Set {
	var data rangeset.Set
	for _, dataMap := range dataMaps {
		for _, blocks := range dataMap.Ranges {
			data.Add(blocks.Intersect(bounds))
		}
	}
	return &data
}

// Layout tells a scan which blocks it must read.
type Layout struct {
	// Covered starts at the requested block. All its blocks outside Data are holes on both nodes.
	Covered rangeset.Range
	Data    *rangeset.Set
	// HasUnknownSums reports that either node may lack a checksum within Covered.
	HasUnknownSums bool
	Reports        []divergence.Report
}

// MapData finds the data in a first part of blocks. The holes are thereby compared:
// they need no lock, because a write that fills one meanwhile goes to both nodes.
// With localOnly it does not ask the peer.
func (v *Volume) MapData(t *task.Task, blocks rangeset.Range, localOnly bool) (Layout, error) {
	v.activeCount++
	defer v.endActivity()
	link, errorCount, abortCount, failedWriteCount := v.link, v.shared.DiskErrors.Load(), v.abortCount, v.failedWriteCount
	var local, peer wire.DataMap
	var group task.Group
	peer.End = blocks.End()
	if !localOnly {
		group.Go(t, 2, func(t *task.Task) error {
			payload, err := v.runScanRequest(t, onPeer, wire.Header{Type: wire.Map, Blocks: blocks}, nil)
			if err == nil {
				peer, err = wire.DecodeDataMap(payload, blocks)
			}
			return err
		})
	}
	group.Go(t, 2, func(t *task.Task) (err error) {
		local, err = v.mapLocal(t, blocks)
		return err
	})
	if err := group.Wait(t); err != nil {
		return Layout{}, err
	}
	layout := Layout{Covered: rangeset.Between(blocks.First, min(local.End, peer.End)), HasUnknownSums: local.HasUnknownSums || peer.HasUnknownSums}
	layout.Data = mergeMaps(layout.Covered, local, peer)
	for index, missing := range []rangeset.Range{local.Missing, peer.Missing} {
		if node := v.shared.Self ^ membership.Node(index); missing.Count > 0 {
			layout.Reports = append(layout.Reports, v.newReport(missing, divergence.SizeMismatch, &node, false))
		}
	}
	v.report(layout.Reports)
	switch {
	case localOnly:
	case v.link != link:
		return Layout{}, errLinkLost
	case v.shared.DiskErrors.Load() != errorCount || v.abortCount != abortCount || v.failedWriteCount != failedWriteCount:
		// A write that failed meanwhile may have filled a hole on one node. Its disk error can precede this call.
	case layout.HasUnknownSums || v.awaitsResync(layout.Covered):
		v.acceptHoles(layout, peer.HasUnknownSums)
	}
	return layout, nil
}

// acceptHoles records that the holes of layout are in sync and read as zeros.
func (v *Volume) acceptHoles(layout Layout, tellPeer bool) {
	for first := layout.Covered.First; first < layout.Covered.End(); {
		run := layout.Data.FindRun(first, layout.Covered.Count)
		if run.Count == 0 {
			run.First = layout.Covered.End()
		}
		if hole := rangeset.Between(first, run.First); hole.Count > 0 {
			v.markResynced(hole)
			v.table.FillUnknown(hole.First, hole.Count)
			if tellPeer {
				v.link.send(wire.Header{Type: wire.SetHole, Blocks: hole}, nil)
			}
		}
		first = run.End()
	}
}

func (v *Volume) newReport(blocks rangeset.Range, cause divergence.Cause, damaged *membership.Node, repaired bool) divergence.Report {
	return divergence.Report{
		Volume: v.name, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size,
		FirstBlock: blocks.First, BlockCount: blocks.Count,
		Time: v.shared.WallClock(), Cause: cause, DamagedNode: damaged, Repaired: repaired,
	}
}

// ReportRepair reports that the divergence of an earlier report is repaired, and returns the new report.
func (v *Volume) ReportRepair(report divergence.Report) divergence.Report {
	report.Repaired, report.Time = true, v.shared.WallClock()
	v.report([]divergence.Report{report})
	return report
}

func (v *Volume) report(reports []divergence.Report) {
	if len(reports) > 0 {
		v.shared.OnDivergence(reports)
	}
}
