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
	lookup := checksum.Lookup{First: blocks.First, Sums: make([]checksum.Sum, blocks.Count)}
	t.Await(func(resume func()) {
		if lookup.OnDone = resume; v.table.Lookup(&lookup) {
			resume()
		}
	})
	for index := range states {
		single := rangeset.Range{First: blocks.First + int64(index), Count: 1}
		isUnusable := hasReadError && read(single) != nil || v.lost.Overlaps(single)
		content := sliceBlocks(buffer, blocks.First, single)
		states[index] = wire.BlockState{
			Digest: xxh3.Hash128Seed(content, seed).Bytes(), Actual: checksum.Compute(content),
			Stored: lookup.Sums[index], Unusable: isUnusable,
		}
	}
	return states
}

// canCheckOnPeer reports whether a read of blocks whose checksum is unknown can be
// checked against the peer instead. Blocks that await resync are left to the resync.
func (v *Volume) canCheckOnPeer(blocks rangeset.Range) bool {
	return v.link != nil && !v.dirty.Overlaps(blocks) && !v.suspect.Overlaps(blocks)
}

// mapLocal lists the blocks that the image or the checksum table says may hold data.
func (v *Volume) mapLocal(t *task.Task, blocks rangeset.Range) (wire.DataMap, error) {
	dataMap := wire.DataMap{End: blocks.End(), HasUnknownSums: v.table.HasUnknown(blocks.First, blocks.Count)}
	blockCount := v.blockCount
	previousSize, err := v.extendImage(t, blockCount*block.Size)
	if err != nil {
		return dataMap, err
	}
	if previousSize < blockCount*block.Size {
		dataMap.Missing = rangeset.Between(previousSize/block.Size, blockCount)
		v.report([]divergence.Report{v.describe(dataMap.Missing, divergence.SizeMismatch, &v.shared.Self, false)})
	}
	op := store.Op{Kind: store.ListExtents, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size}
	if err := v.runOnImage(t, &op); err != nil {
		return dataMap, err
	}
	extents := op.Extents
	if len(extents) == store.MaxExtents {
		last := extents[len(extents)-1]
		dataMap.End = (last.Offset + last.Length) / block.Size
	}
	t.Await(func(resume func()) {
		v.table.ListNonZero(blocks.First, dataMap.End-blocks.First, store.MaxExtents, func(nonZero []block.Extent, end int64) {
			extents, dataMap.End = append(extents, nonZero...), min(dataMap.End, end)
			resume()
		})
	})
	for _, extent := range extents {
		dataMap.Ranges = append(dataMap.Ranges, findBlocks(extent.Offset, extent.Length))
	}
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
	link := v.link
	var local, peer wire.DataMap
	var group task.Group
	peer.End = blocks.End()
	if !localOnly {
		group.Go(t, 2, func(t *task.Task) error {
			payload, err := v.execute(t, onPeer, wire.Header{Type: wire.Map, Blocks: blocks}, nil)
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
			layout.Reports = append(layout.Reports, v.describe(missing, divergence.SizeMismatch, &node, false))
		}
	}
	v.report(layout.Reports)
	switch {
	case localOnly:
	case v.link != link:
		return Layout{}, errLinkLost
	case layout.HasUnknownSums || v.dirty.Overlaps(layout.Covered) || v.suspect.Overlaps(layout.Covered):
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

func (v *Volume) describe(blocks rangeset.Range, cause divergence.Cause, damaged *membership.Node, repaired bool) divergence.Report {
	return divergence.Report{
		Volume: v.name, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size,
		FirstBlock: blocks.First, BlockCount: blocks.Count,
		Time: v.shared.WallClock(), Cause: cause, DamagedNode: damaged, Repaired: repaired,
	}
}

func (v *Volume) report(reports []divergence.Report) {
	if len(reports) > 0 {
		v.shared.OnDivergence(reports)
	}
}
