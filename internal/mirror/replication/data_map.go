package replication

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/datamap"
	"twindisk/internal/storage/format4/writelog"
)

// Layout tells a scan which blocks it must read.
type Layout struct {
	// Covered starts at the requested block. All its blocks outside Data are holes on both nodes.
	Covered rangeset.Range
	Data    *rangeset.Set
	Reports []divergence.Report
}

// mapLocal reports a truncated image, which it extends.
func (v *Volume) mapLocal(t *task.Task, blocks rangeset.Range) (datamap.Map, error) {
	dataMap, err := v.Replica.MapData(t, blocks)
	if dataMap.Missing.Count > 0 {
		v.report([]divergence.Report{v.newReport(dataMap.Missing, divergence.SizeMismatch, &v.shared.Self, false)})
	}
	return dataMap, err
}

// mapForScan also checks the checksum table's two files, so that verify covers them too.
func (v *Volume) mapForScan(t *task.Task, blocks rangeset.Range) (datamap.Map, error) {
	dataMap, err := v.mapLocal(t, blocks)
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
	c, failedWriteCount, errorCount := v.caller, v.failedWriteCount, v.shared.Replicas.DiskErrors.Load()
	if !localOnly && c == nil {
		return Layout{}, ErrNoLink
	}
	position, peer := v.Replica.GetPosition(), datamap.Map{End: blocks.End()}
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
	local, err := v.mapForScan(t, blocks)
	if peerErr := group.Wait(t); peerErr != nil {
		return Layout{}, peerErr
	} else if err != nil {
		return Layout{}, err
	}
	layout := Layout{Covered: rangeset.Between(blocks.First, min(local.End, peer.End))}
	layout.Data = datamap.Merge(layout.Covered, local, peer)
	for index, missing := range []rangeset.Range{local.Missing, peer.Missing} {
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
	case v.failedWriteCount != failedWriteCount || v.shared.Replicas.DiskErrors.Load() != errorCount:
		// A write that failed meanwhile may have filled a hole on one node.
	case !localOnly || v.isStandalone():
		v.acceptHoles(layout, local.HasUnknownSums || peer.HasUnknownSums, position)
	}
	return layout, nil
}

// FindUnsyncedHoles returns the unsynced blocks from blocks.First up to end that are holes on this node. It takes no lock, so it only guides the order of jobs.
func (v *Volume) FindUnsyncedHoles(t *task.Task, blocks rangeset.Range) (holes *rangeset.Set, end int64, err error) {
	v.activeCount++
	defer v.endActivity()
	if holes, end, err = v.Replica.FindHoles(t, blocks); err == nil {
		holes.RetainSet(v.GetUnsynced())
	}
	return holes, end, err
}

// acceptHoles records that the holes of layout are in sync and read as zeros, as of position.
func (v *Volume) acceptHoles(layout Layout, hasUnknownSums bool, position writelog.Position) {
	if !hasUnknownSums && !v.unsynced.Overlaps(layout.Covered) && !v.deferred.Overlaps(layout.Covered) {
		return
	}
	for hole := range datamap.ListHoles(layout.Covered, layout.Data) {
		switch {
		case v.caller == nil:
			v.markCertain(hole, position)
		case hasUnknownSums || v.unsynced.Overlaps(hole) || v.deferred.Overlaps(hole):
			v.Replica.AcceptHole(hole)
			v.markCompared(hole, wire.Hole)
		}
	}
}

// markCompared tells both replicas that blocks are equal.
func (v *Volume) markCompared(blocks rangeset.Range, flags wire.Flags) {
	v.unsynced.Remove(blocks)
	v.deferred.Remove(blocks)
	v.Replica.MarkCompared(blocks)
	v.caller.notify(wire.Header{Type: wire.Compared, Flags: flags, Blocks: blocks})
}

// markCertain tells a sole replica that its table describes blocks, whatever the writes up to position did.
func (v *Volume) markCertain(blocks rangeset.Range, position writelog.Position) {
	for run := range v.unsynced.Runs(blocks) {
		v.Replica.MarkCertain(run, position+1)
	}
	v.unsynced.Remove(blocks)
}
