package replication

import (
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/format4/blockset"
)

// PrepareForcedPromotion makes the replica of a detached volume an authority as it is.
// isRolledBack is passed to Replica.AcceptContent.
func (v *Volume) PrepareForcedPromotion(t *task.Task, isRolledBack bool) error {
	v.primary.restart()
	v.awaitPreviousLink(t)
	var reports []divergence.Report
	for run := range v.Replica.CollectUnverifiable().Runs(v.GetBlocks()) {
		reports = append(reports, v.newReport(run, divergence.Unverified, nil, false)) // Reads will accept any content there.
	}
	v.report(reports)
	if err := v.acceptContent(t, isRolledBack); err != nil {
		return err
	}
	return v.Disconnect(t)
}

func (v *Volume) acceptContent(t *task.Task, isRolledBack bool) error {
	err := v.Replica.AcceptContent(t, isRolledBack)
	if err == nil && v.isIncomplete.Swap(false) {
		v.resume()
	}
	return err
}

// MarkIncomplete durably records that only the peer has the content of the volume, which no guest has used on this node.
func (v *Volume) MarkIncomplete(t *task.Task) error {
	v.isIncomplete.Store(true)
	v.awaitPreviousLink(t)
	v.Replica.ClearFailure()
	return v.Replica.MarkAll(t, blockset.Outdated)
}
