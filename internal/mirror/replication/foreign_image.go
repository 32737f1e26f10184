package replication

import (
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
)

// This file bounds the reports of a resync onto a used disk that an operator has accepted, whose data may lie in millions of ranges.

// maxFragmentReportCount bounds those of one connection that cover only a part of a job. The others merge.
const maxFragmentReportCount = 256

// boundFragmentReports precedes the execution of runs. Beyond maxFragmentReportCount, one coarse report of the
// whole volume replaces theirs. It stays unrepaired until a recheck has compared the volume.
func (r *reconciliation) boundFragmentReports(t *task.Task, runs []plannedRun) {
	v, c := r.volume, &r.volume.comparison
	for index := range runs {
		run := &runs[index]
		if !run.isOfForeignImage || r.job.DryRun || run.blocks == r.job.Blocks || r.checkLink() != nil {
			continue
		}
		c.fragmentReportCount++
		if c.fragmentReportCount <= maxFragmentReportCount {
			continue
		}
		if !c.hasVolumeReport {
			report := r.newReport(plannedRun{plan: run.plan, blocks: v.GetBlocks()}, false)
			report.Coarse = true
			if v.shared.BeforeRepair != nil {
				v.shared.BeforeRepair(t, []divergence.Report{report})
			}
			v.report([]divergence.Report{report})
			c.hasVolumeReport = r.checkLink() == nil
		}
		run.cause, run.isDamaged = "", [2]bool{}
	}
}
