package replication

import (
	"twindisk/internal/blockset"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
	"twindisk/internal/recovery"
	"twindisk/internal/task"
)

// This file widens a merge that finds more damage than the check of the images at their start has.

// damageCounter counts the damaged blocks that the merge of the current link has found on each side.
type damageCounter struct {
	isMerging bool
	counts    [2]int
}

// countDamage skips what a failed sync or a known doubt about the image explains.
func (c *damageCounter) countDamage(b *recovery.Block, decision recovery.Decision) {
	side := decision.Source.GetOpposite()
	isSuspected := (b.Sides[recovery.Local].Sets | b.Sides[recovery.Peer].Sets).Has(blockset.Unverified | blockset.Restored)
	if b.AwaitsMerge && decision.Cause == divergence.ChecksumMismatch && !isSuspected && !b.Sides[side].HasDroppedWrite() {
		c.counts[side]++
	}
}

// escalateMerge makes the whole volume await the merge, once: one damaged block may be a media error, and several mean a rollback.
func (v *Volume) escalateMerge(t *task.Task) error {
	if !v.damage.isMerging || v.caller == nil || max(v.damage.counts[0], v.damage.counts[1]) < 2 || faultpoint.IsActive("merge-ignores-several-damaged-blocks") {
		return nil
	}
	v.shared.Logger.Error("several blocks lack writes that were synced, so every block will be compared with the peer's", "volume", v.name)
	v.damage.isMerging = false
	v.noteFailedWrite(v.GetBlocks())
	return v.handleDiskError(v.Replica.MarkAll(t, blockset.Unverified))
}
