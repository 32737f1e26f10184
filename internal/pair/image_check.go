package pair

import (
	"time"

	"twindisk/internal/block"
	"twindisk/internal/rangeset"
	"twindisk/internal/task"
	"twindisk/internal/verify"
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

const (
	// probeInterval separates the probes of an image's recent writes, and so bounds the time for which a rollback goes unnoticed.
	probeInterval = time.Minute
	// sampledWriteCount is the number of writes that each call of probeImages keeps for the next probe.
	sampledWriteCount = 8
)

// probeImages samples the newest writes of each volume, since those after a rollback are intact. With isProbeDue, it first reads the earlier samples.
func (p *Pair) probeImages(t *task.Task, isProbeDue bool) {
	_ = p.runOnVolumes(t, func(t *task.Task, v *volume) error {
		newest := v.Replica.ListNewestWrites()
		if isProbeDue {
			v.Replica.ProbeWrites(t, v.sampledWrites)
			v.sampledWrites = nil
		}
		v.sampledWrites = append(v.sampledWrites, newest[:min(len(newest), sampledWriteCount)]...)
		return nil
	})
}

// storeFinalSnapshot spares the checked part of an image the check after the next start.
func (p *Pair) storeFinalSnapshot(t *task.Task, v *volume) error {
	// The mismatches that the volume's last operations have found arrive before this returns.
	_ = p.runOnVolume(t, v, func(t *task.Task) error {
		v.Drain(t)
		err := v.Replica.CompleteImage(t) // Stop tries again, and returns the error.
		v.Replica.ProbeWrites(t, v.sampledWrites)
		return err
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
