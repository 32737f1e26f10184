package replication

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// side is a node as the primary sees it.
type side uint8

const (
	local side = iota
	remote
)

func (s side) getOpposite() side { return 1 - s }

// comparison is what the primary has yet to compare with the peer on the current link. It is zero without a link.
type comparison struct {
	// roles says what each side's replica counts for.
	roles [2]recovery.PeerRole
	// listedPosition exceeds the position of each record from before the link, if both replicas were current. Otherwise it is 0.
	listedPosition replica.Position
	// fragmentReportCount and hasVolumeReport belong to boundFragmentReports.
	fragmentReportCount int
	hasVolumeReport     bool
	// isFirstCopy means that a replica has never held the volume, and has had a blank image, or that it is outdated.
	isFirstCopy bool
	// hasReplacedImage marks the sides whose dirty set has every block for that reason.
	hasReplacedImage [2]bool
	// followsPromotion means that an operator has discarded the content of the peer.
	followsPromotion bool
	// needsBitmaps means that the peer may lack one of the bitmaps of changed extents.
	needsBitmaps bool
	// isFinished means that the resync has ended.
	isFinished bool
	// unsynced holds the blocks that may differ, which keep the pair from being in sync.
	unsynced rangeset.Set
	// deferred holds the blocks that stay open or dirty beyond the resync, because a copy is unreadable.
	deferred rangeset.Set
	// peerOpen holds the blocks for which a listed peer has an open record.
	peerOpen rangeset.Set
	// peerZeroings holds the uncompared blocks for which the peer, listed or not, has connected with an open zeroing.
	peerZeroings rangeset.Set
	// compared holds the blocks that have left unsynced or deferred as equal, until SaveProgress.
	compared rangeset.Set
}

func newComparison(own *replica.Replica, join Join) comparison {
	c, sets := comparison{roles: join.getRoles()}, own.GetSets()
	c.followsPromotion, c.isFirstCopy = join.followsPromotion, needsFirstCopy(join.Own) || needsFirstCopy(join.Peer)
	c.hasReplacedImage[local] = join.Own.Condition == volumestate.ImageReplaced
	c.hasReplacedImage[remote] = join.Peer.Condition == volumestate.ImageReplaced
	// The peer may have deleted its bitmaps since its summary.
	bitmaps := own.GetBitmaps()
	c.needsBitmaps = bitmaps != join.Peer.Bitmaps || !join.AreBothCurrent() && bitmaps != volumestate.Bitmaps{}
	if join.haveBothCurrentLogs() {
		c.listedPosition = join.GetSeriesStart()
	}
	c.unsynced.AddSet(sets.Dirty)
	c.unsynced.AddSet(sets.Open)
	if join.Peer.IsRolledBack(join.Own) {
		c.unsynced.Add(own.GetBlocks())
	}
	if !faultpoint.IsActive("ignore-peer-differences") {
		c.unsynced.AddSet(join.Peer.CollectDifferences())
	}
	for _, record := range join.Peer.Open {
		if c.roles[remote] == recovery.PeerListed {
			c.peerOpen.Add(record.Blocks)
		}
		if len(record.Sums) == 0 {
			c.peerZeroings.Add(record.Blocks)
		}
	}
	c.unsynced.Remove(rangeset.Between(own.GetBlocks().End(), 1<<32)) // A failed growth may have been undone.
	return c
}

func needsFirstCopy(s *replica.Summary) bool {
	return s.Condition == volumestate.NeverCopied && !s.HasForeignContent || s.Condition == volumestate.Outdated
}

// isListed reports that one of blocks awaits a comparison.
func (c *comparison) isListed(blocks rangeset.Range) bool {
	return !c.unsynced.IsEmpty() && c.unsynced.Overlaps(blocks) || !c.deferred.IsEmpty() && c.deferred.Overlaps(blocks)
}

// noteEqual reports that both nodes have the same result for blocks.
func (c *comparison) noteEqual(blocks rangeset.Range) {
	for _, uncompared := range []*rangeset.Set{&c.unsynced, &c.deferred} {
		for run := range uncompared.Runs(blocks) {
			c.compared.Add(run)
		}
		uncompared.Remove(blocks)
	}
	c.peerOpen.Remove(blocks)
	c.peerZeroings.Remove(blocks)
}

// markCompared tells both replicas that blocks are equal. With isHole they are holes on both.
func (v *Volume) markCompared(blocks rangeset.Range, isHole bool) {
	header := wire.Header{Type: wire.Compared, Blocks: blocks}
	if isHole {
		header.Flags = wire.Hole
		v.Replica.AcceptHole(blocks)
	}
	v.comparison.noteEqual(blocks)
	v.caller.notify(header)
}

// overlapsOpenRecord reports that table B has yet to decide one of blocks.
func (v *Volume) overlapsOpenRecord(blocks rangeset.Range) bool {
	return v.Replica.GetSets().Open.Overlaps(blocks) || v.comparison.peerOpen.Overlaps(blocks)
}

// isUndecided reports that blocks must be compared before a guest may see them.
func (v *Volume) isUndecided(blocks rangeset.Range) bool {
	if v.caller == nil && v.wasTarget && !v.isStandalone() && !faultpoint.IsActive("detached-target-trusts-image") {
		return true // The set of blocks that this replica lacks has ended with the link.
	}
	isTarget := v.caller != nil && v.comparison.roles[local] != recovery.PeerListed
	return (v.overlapsOpenRecord(blocks) || isTarget && v.comparison.unsynced.Overlaps(blocks)) && !faultpoint.IsActive("read-uncompared-block")
}

// CountUnsynced returns the number of blocks that await a comparison with the peer's.
func (v *Volume) CountUnsynced() int64 {
	if v.caller != nil {
		return v.comparison.unsynced.Count()
	}
	sets := v.Replica.GetSets()
	return sets.Dirty.CountRange(v.GetBlocks()) + sets.Open.Count() - sets.Open.CountShared(sets.Dirty)
}

// GetUnsynced returns the blocks that await a comparison, or without a link those with an open record.
// The caller must not change the set, nor use it after a wait.
func (v *Volume) GetUnsynced() *rangeset.Set {
	if v.caller == nil {
		return v.Replica.GetSets().Open
	}
	return &v.comparison.unsynced
}

// GetDeferred is GetUnsynced for the blocks whose comparison does not keep the pair from being in sync.
func (v *Volume) GetDeferred() *rangeset.Set { return &v.comparison.deferred }

// HasDeferred reports blocks that await a comparison in the background.
func (v *Volume) HasDeferred() bool { return !v.comparison.deferred.IsEmpty() }

// DeferUnsynced follows AttachPrimary, and lets the resync finish without a comparison of this volume.
// Both replicas keep their records of those blocks. Both must hold every acknowledged write.
func (v *Volume) DeferUnsynced() {
	v.comparison.deferred.AddSet(&v.comparison.unsynced)
	v.comparison.unsynced.Clear()
}

// MarkAllUnsynced durably makes the whole volume await a comparison.
func (v *Volume) MarkAllUnsynced(t *task.Task) error {
	if v.caller != nil {
		v.comparison.unsynced.Add(v.GetBlocks())
		v.comparison.compared.Clear()
	}
	return v.Replica.MarkDirty(t, v.GetBlocks())
}
