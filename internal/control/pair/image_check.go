package pair

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/verify"
	"twindisk/internal/platform/store"
)

// This file connects the replicas to the image checker.

func (v *volume) describeForVerify() verify.Volume {
	return verify.Volume{ID: v.entry.ID, Name: v.entry.Name, BlockCount: v.entry.ReadySize / block.Size}
}

// watchImage follows the opening of a replica, or with isNew its creation.
func (p *Pair) watchImage(t *task.Task, v *volume, isNew bool) error {
	var unchecked rangeset.Set
	var newestWrites []int64
	err := p.runOnVolume(t, v, func(*task.Task) error {
		r := v.Replica
		if !isNew {
			unchecked.Add(v.ImageCheck.FindUnchecked(r.GetCleanStop(), r.GetPosition(), r.GetBlocks()))
		}
		newestWrites = r.ListNewestWrites()
		v.ImageCheck.OnMismatch = func(blocks rangeset.Range) {
			newestWrites := r.ListNewestWrites()
			p.Post(func() { p.imageChecker.HandleMismatch(v.describeForVerify(), blocks, newestWrites) })
		}
		return nil
	})
	if !unchecked.IsEmpty() {
		p.imageChecker.MarkUnchecked(v.describeForVerify(), newestWrites, &unchecked)
	}
	return err
}

// noteCleanStop completes a drained volume's image, and spares its checked part the check after the next start.
func (p *Pair) noteCleanStop(t *task.Task, v *volume) error {
	if err := p.runOnVolume(t, v, v.Replica.WriteBack); err != nil {
		p.logger.Error("the image lacks writes, which the next start replays", "volume", v.entry.Name, "error", err)
	}
	var info store.Info
	path := v.imagePath
	if err := t.Offload(func() (err error) { info, err = p.options.Files.Stat(path); return err }); err != nil || v.IsOffline() {
		return nil
	}
	unchecked := p.imageChecker.CollectUnchecked(v.describeForVerify())
	if unchecked != nil && unchecked.IsEmpty() {
		return nil
	}
	return p.runOnVolume(t, v, func(t *task.Task) error {
		if v.Replica.Image.SyncUnconfirmed(t) == nil {
			v.Replica.SetCleanStop(v.ImageCheck.DescribeCleanStop(info, v.Replica.GetPosition(), unchecked))
		}
		return nil
	})
}
