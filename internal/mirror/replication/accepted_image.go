package replication

import (
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
)

// This file bounds the reports of a resync onto a used disk that an operator has accepted, whose data may lie in millions of ranges.

// maxFragmentReportCount bounds those of one connection that cover only a part of a job. The others merge.
const maxFragmentReportCount = 256

// isOfAcceptedImage reports that decision names the data of an accepted image that has no metadata of its own.
func isOfAcceptedImage(b *recovery.Block, decision recovery.Decision) bool {
	target := &b.Sides[decision.Source.GetOpposite()]
	return decision.Action == recovery.Overwrite && decision.Cause == divergence.ChecksumMismatch && target.IsOverwritePermitted &&
		target.Sets.Has(blockset.Outdated) && !target.Sets.Has(blockset.Restored)
}

// boundFragmentReports precedes the execution of runs. Beyond maxFragmentReportCount, one coarse report of the
// whole volume replaces theirs. It stays unrepaired until a recheck has compared the volume.
func (r *reconciliation) boundFragmentReports(t *task.Task, runs []plannedRun) {
	v, c := r.volume, r.caller
	for index := range runs {
		run := &runs[index]
		if !run.isOfAcceptedImage || r.job.DryRun || run.blocks == r.job.Blocks {
			continue
		}
		if c.fragmentReportCount++; c.fragmentReportCount <= maxFragmentReportCount {
			continue
		}
		if !c.hasVolumeReport {
			reports := []divergence.Report{r.newReport(run.Decision, v.GetBlocks(), false)}
			if reports[0].Coarse = true; v.shared.BeforeRepair != nil {
				v.shared.BeforeRepair(t, reports)
			}
			v.report(reports)
			c.hasVolumeReport = true
		}
		run.Cause, run.IsDamaged = "", [2]bool{}
	}
}
