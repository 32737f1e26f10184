package replication

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/storage/volumestate"
)

// AcceptContent makes the replica of a detached volume current as it is, on an operator's word. Reads of a block that fails its
// checksum, or has lost it, still fail. isRolledBack means that the node's whole store may be an earlier state of itself.
func (v *Volume) AcceptContent(t *task.Task, isRolledBack bool) error {
	if v.Replica.GetCondition() == volumestate.Outdated { // Its node may be listed, so nothing else shows this loss.
		reports := []divergence.Report{v.newReport(v.GetBlocks(), divergence.AcceptedLoss, &v.shared.Self, false)}
		reports[0].Coarse = true
		v.shared.BeforeRepair(t, reports)
		v.report(reports)
	}
	if isRolledBack {
		if err := v.SetCondition(t, volumestate.RolledBack); err != nil {
			return err
		}
	}
	if err := v.Replica.CloseUnprovenRecords(t); err != nil {
		return err
	}
	v.keepRejectedPayloads(t)
	if !faultpoint.IsActive("promotion-keeps-no-replaced-block") { // Nothing has ruled out a restore.
		v.keepReplacedBlocks(t)
	}
	v.Replica.AcceptPayloads()
	if !faultpoint.IsActive("promotion-keeps-bitmaps") { // A backup may have writes that this replica lacks.
		v.Replica.ForgetBitmaps()
	}
	if !faultpoint.IsActive("promotion-keeps-attachment") { // Its client may know of writes that this replica lacks.
		v.Replica.SetAttachment(v.reservePosition(), block.AttachmentValue{})
	}
	return v.SetCondition(t, volumestate.Current)
}

// MarkUninitialized is Replica.MarkUninitialized for the first readySize bytes of a thick volume. It precedes AcceptContent.
func (v *Volume) MarkUninitialized(t *task.Task, readySize int64) {
	if v.Replica.Image.IsThick && !faultpoint.IsActive("promotion-serves-uninitialized-blocks") {
		v.Replica.MarkUninitialized(t, readySize/block.Size)
	}
}

// eraseUninitialized precedes the examination, in which any content would match a block without a checksum.
func (r *reconciliation) eraseUninitialized(t *task.Task) error {
	v := r.volume
	if r.job.DryRun || r.roles[local] != recovery.PeerListed {
		return nil
	}
	v.primary.diskOperationCount++
	defer v.primary.endDiskOperation()
	return v.Replica.EraseUninitialized(t, r.job.Blocks, v.reservePosition)
}
