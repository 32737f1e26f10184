package pair

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/verify"
)

// This file connects the replicas to the image checker.

func (v *volume) describeForVerify() verify.Volume {
	return verify.Volume{ID: v.entry.ID, Name: v.entry.Name, BlockCount: v.entry.ReadySize / block.Size}
}

// watchImage follows the opening or creation of a replica.
func (p *Pair) watchImage(t *task.Task, v *volume) error {
	var isUnchecked bool
	var newestWrites []int64
	var resumedBlocks *rangeset.Set
	err := p.runOnVolume(t, v, func(*task.Task) error {
		isUnchecked, newestWrites = v.Replica.ImageCheck.IsUncheckedAtOpen(), v.Replica.ListNewestWrites()
		resumedBlocks = v.Replica.ImageCheck.GetResumedBlocks()
		v.Replica.ImageCheck.OnMismatch = func(blocks rangeset.Range) {
			newestWrites := v.Replica.ListNewestWrites()
			p.Post(func() { p.imageChecker.HandleMismatch(v.describeForVerify(), blocks, newestWrites) })
		}
		return nil
	})
	if isUnchecked {
		p.imageChecker.MarkUnchecked(v.describeForVerify(), newestWrites, resumedBlocks)
	}
	return err
}

// storeFinalSnapshot spares the checked part of an image the check after the next start.
func (p *Pair) storeFinalSnapshot(t *task.Task, v *volume) error {
	// The mismatches that the volume's last operations have found arrive before this returns.
	_ = p.runOnVolume(t, v, func(t *task.Task) error {
		v.Drain(t)
		return v.Replica.CompleteImage(t) // Stop tries again, and returns the error.
	})
	unchecked := p.imageChecker.CollectUnchecked(v.describeForVerify())
	return p.runOnVolume(t, v, func(t *task.Task) error {
		if unchecked != nil && (unchecked.IsEmpty() || v.Replica.GetOfflineCause() != nil) {
			return v.Replica.StoreSnapshot(t)
		}
		v.Replica.ImageCheck.UncheckedAtStop = unchecked
		return v.Replica.StoreCheckedSnapshot(t)
	})
}
