package replication

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
)

func (v *Volume) newReport(blocks rangeset.Range, cause divergence.Cause, damaged *block.NodeID, repaired bool) divergence.Report {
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

// keepReplayConflicts implements payload.KeepFunc.
func (v *Volume) keepReplayConflicts(t *task.Task, contents []divergence.Content, blocks *rangeset.Set, cause divergence.Cause) (isKept bool) {
	var damaged *block.NodeID
	if cause == divergence.ChecksumMismatch {
		damaged = &v.shared.Self
	}
	var reports []divergence.Report
	for run := range blocks.Runs(v.GetBlocks()) {
		reports = append(reports, v.newReport(run, cause, damaged, false))
	}
	isKept, _ = v.KeepInQuarantine(t, contents) // The quarantine reports its own failures.
	if v.shared.BeforeRepair != nil && len(reports) > 0 {
		v.shared.BeforeRepair(t, reports)
	}
	v.report(reports)
	return isKept
}

func (v *Volume) report(reports []divergence.Report) {
	if len(reports) > 0 {
		v.shared.OnDivergence(reports)
	}
}
