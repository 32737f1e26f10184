package replication

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/datamap"
	"twindisk/internal/storage/volumestate"
)

// Layout tells a scan which blocks it must read.
type Layout struct {
	// Covered starts at the requested block. All its blocks outside Data are holes on both nodes.
	Covered rangeset.Range
	Data    *rangeset.Set
	Reports []divergence.Report
}

// mapLocal reports a truncated image, which it extends.
func (v *Volume) mapLocal(t *task.Task, blocks rangeset.Range, isTarget bool) (datamap.Map, error) {
	dataMap, err := v.Replica.MapData(t, blocks, isTarget)
	if dataMap.Missing.Count > 0 {
		v.report([]divergence.Report{v.newReport(dataMap.Missing, divergence.SizeMismatch, &v.shared.Self, false)})
	}
	return dataMap, err
}

// mapForScan also checks the checksum table's two files, so that verify covers them too.
func (v *Volume) mapForScan(t *task.Task, blocks rangeset.Range) (datamap.Map, error) {
	isTarget := v.secondary != nil && v.Replica.GetCondition() != volumestate.Current // A secondary does not know its role.
	dataMap, err := v.mapLocal(t, blocks, isTarget || v.caller != nil && v.comparison.roles[local] != recovery.PeerListed)
	if err == nil {
		v.Replica.ScrubTable(t, rangeset.Between(blocks.First, dataMap.End))
	}
	return dataMap, err
}

// MapData finds the data in a first part of blocks. The holes are thereby compared:
// they need no lock, because a write that fills one meanwhile goes to both nodes.
// With localOnly it does not ask the peer.
func (v *Volume) MapData(t *task.Task, blocks rangeset.Range, localOnly bool) (Layout, error) {
	v.activeCount++
	defer v.endActivity()
	t.WaitUntil(&v.changed, func() bool { return !v.primary.isRestarting })
	c := v.caller
	if !localOnly && c == nil {
		return Layout{}, ErrNoLink
	}
	peer := datamap.Map{End: blocks.End()}
	var group task.Group
	if !localOnly {
		group.Go(t, 1, func(t *task.Task) error {
			payload, err := c.run(t, wire.Header{Type: wire.Map, Blocks: blocks}, nil, nil)
			if err == nil {
				peer, err = wire.DecodeDataMap(payload, blocks)
			}
			return err
		})
	}
	own, err := v.mapForScan(t, blocks)
	if peerErr := group.Wait(t); peerErr != nil {
		return Layout{}, peerErr
	} else if err != nil {
		return Layout{}, err
	}
	layout := Layout{Covered: rangeset.Between(blocks.First, min(own.End, peer.End))}
	layout.Data = datamap.Merge(layout.Covered, own, peer)
	// A hole proves nothing while a write to it has failed.
	for run := range v.Replica.GetSets().Open.Runs(layout.Covered) {
		layout.Data.Add(run)
	}
	for index, missing := range []rangeset.Range{own.Missing, peer.Missing} {
		if node := v.shared.Self ^ block.NodeID(index); missing.Count > 0 {
			layout.Reports = append(layout.Reports, v.newReport(missing, divergence.SizeMismatch, &node, false))
		}
	}
	if peer.Missing.Count > 0 {
		v.report(layout.Reports[len(layout.Reports)-1:]) // mapLocal has reported this node's.
	}
	switch {
	case !localOnly && c.isDetached():
		return Layout{}, errLinkLost
	case !localOnly:
		v.acceptHoles(layout, own.HasUnknownSums || peer.HasUnknownSums)
	}
	return layout, nil
}

// FindUnsyncedHoles returns the unsynced blocks from blocks.First up to end that are holes on this node. It takes no lock, so it only guides the order of jobs.
func (v *Volume) FindUnsyncedHoles(t *task.Task, blocks rangeset.Range) (holes *rangeset.Set, end int64, err error) {
	v.activeCount++
	defer v.endActivity()
	if holes, end, err = v.Replica.Image.FindHoles(t, blocks); err == nil {
		holes.RetainSet(v.GetUnsynced())
	}
	return holes, end, err
}

// acceptHoles records that the holes of layout are in sync and read as zeros.
func (v *Volume) acceptHoles(layout Layout, hasUnknownSums bool) {
	awaitsComparison := func(blocks rangeset.Range) bool {
		return hasUnknownSums || v.GetUnsynced().Overlaps(blocks) || v.GetDeferred().Overlaps(blocks)
	}
	if !awaitsComparison(layout.Covered) {
		return
	}
	for hole := range datamap.ListHoles(layout.Covered, layout.Data) {
		if awaitsComparison(hole) {
			v.markCompared(hole, true)
		}
	}
}

// AcceptAllHoles gives each hole of an adopted image that no guest has used the checksum of zeros, on a node without its peer.
func (v *Volume) AcceptAllHoles(t *task.Task) error {
	mapData := func(t *task.Task, blocks rangeset.Range) (datamap.Map, error) {
		return v.Replica.MapData(t, blocks, true)
	}
	return datamap.Walk(t, v.GetBlocks(), mapData, func(part rangeset.Range, data *rangeset.Set) error {
		for hole := range datamap.ListHoles(part, data) {
			v.Replica.AcceptHole(hole)
		}
		return nil
	})
}
