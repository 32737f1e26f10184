package simulation

import (
	"bytes"
	"slices"

	"twindisk/internal/divergence"
	"twindisk/internal/membership"
)

// This file requires that the reports are neither false nor incomplete.

// requireNoFalseReport requires a fault, on the node that a report names, for each of its blocks.
func (o *oracle) requireNoFalseReport(reports []divergence.Report) {
	for _, report := range reports {
		if o.mayNeedOperator && (report.Cause == divergence.ForcedPromotion || report.Cause == divergence.Undecided) {
			continue // Without its metadata, the node cannot name the blocks.
		}
		ids := bothNodes
		if report.DamagedNode != nil {
			ids = []membership.Node{*report.DamagedNode}
		}
		isExplained := func(index int64) bool {
			return slices.ContainsFunc(ids, func(id membership.Node) bool { return o.explains(id, report.Volume, index, report.Cause) })
		}
		if report.Coarse {
			blocks := o.listBlocks(report.Volume, report.Offset, report.Length)
			require(slices.ContainsFunc(blocks, func(b *blockState) bool { return isExplained(b.index) }), "false report %+v", report)
			continue
		}
		for index := report.FirstBlock; index < report.FirstBlock+report.BlockCount; index++ {
			if !isExplained(index) {
				require(false, "false report of %s for block %d of %s on %v: %+v", report.Cause, index, report.Volume, ids, report)
			}
		}
	}
}

func isReported(reports []divergence.Report, b *blockState, causes ...divergence.Cause) bool {
	return slices.ContainsFunc(reports, func(report divergence.Report) bool {
		return report.Volume == b.volume && report.FirstBlock <= b.index && b.index < report.FirstBlock+report.BlockCount &&
			(len(causes) == 0 || slices.Contains(causes, report.Cause))
	})
}

// hasEqualDamage reports whether both copies were changed to the same content, which is no divergence.
func (b *blockState) hasEqualDamage() bool {
	return slices.ContainsFunc(b.damages, func(d *damage) bool {
		return slices.ContainsFunc(b.damages, func(other *damage) bool { return other.node != d.node && bytes.Equal(other.content, d.content) })
	})
}

// requireCompleteReports requires a report for each damaged block that no write explains, and for each adoption.
func (o *oracle) requireCompleteReports(reports []divergence.Report) {
	for b := range o.iterateBlocks() {
		if b.isAdoptionObserved && !o.hasForcedPromotion && !b.hasEqualDamage() {
			require(isReported(reports, b, divergence.UncleanRestart), "damaged content of block %d of %s was served without a report of unclean-restart", b.index, b.volume)
		}
		for _, d := range b.damages {
			if d.needsReport && !o.mayBeExplainedByWrite(b, d) {
				require(isReported(reports, b), "the damage to block %d of %s on node %s at %v was not reported", b.index, b.volume, d.node, d.time)
			}
		}
	}
}

// mayBeExplainedByWrite reports whether a guest's write, or the resync of one, may have replaced d unnoticed.
func (o *oracle) mayBeExplainedByWrite(b *blockState, d *damage) bool {
	// A flush that precedes the periodic checkpoint replaces it, and its own end is logged as late.
	isUnsettled := func(w *write) bool {
		return w.getEndTime() >= d.settledUntil || w.flushedAt >= d.settledUntil && w.flushedAt < w.endedAt+logCommitTime
	}
	if !slices.ContainsFunc(slices.Collect(o.iterateWrites(b)), isUnsettled) {
		return false
	}
	var last *write
	for w := range o.iterateWrites(b) {
		if last == nil || w.startedAt > last.startedAt {
			last = w
		}
	}
	for w := range o.iterateWrites(b) {
		if w != last && w.getEndTime() > last.startedAt {
			return true
		}
	}
	return !last.isMirrored || last.startedAt >= d.time
}
