package pair

import (
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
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
	err := p.runOnVolume(t, v, func(t *task.Task) error {
		r := v.Replica
		if !isNew {
			v.ReportChangedBlocks(t)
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

// probeInterval separates the probes, of which the first follows the start.
const probeInterval = time.Minute

type probeState struct {
	// lock is held during each read.
	lock      task.Mutex
	isStopped bool
}

// StopProbe precedes the suspension of the clients, so that they are served while a probe waits for a slow sector.
func (p *Pair) StopProbe(t *task.Task) error {
	p.probe.isStopped = true
	p.probe.lock.Lock(t)
	defer p.probe.lock.Unlock()
	return nil
}

// runProbes starts the check of each image that has been rolled back while it was open.
func (p *Pair) runProbes(t *task.Task) {
	for isRunning := true; isRunning; isRunning = p.sleep(t, probeInterval) {
		for _, v := range p.listVolumes() {
			var indexes []int64
			_ = p.runOnVolume(t, v, func(*task.Task) error { indexes = v.Replica.ListNewestWrites(); return nil })
			for _, index := range indexes {
				p.probeBlock(t, v, index)
			}
		}
	}
}

func (p *Pair) probeBlock(t *task.Task, v *volume, index int64) {
	p.probe.lock.Lock(t)
	defer p.probe.lock.Unlock()
	if p.probe.isStopped || p.imageChecker.IsPending(v.entry.ID) || faultpoint.IsActive("skip-probe") {
		return
	}
	_ = p.runOnVolume(t, v, func(t *task.Task) error {
		if v.Replica.ProbeBlock(t, index) {
			v.ImageCheck.OnMismatch(rangeset.Range{First: index, Count: 1})
		}
		return nil
	})
}

// noteCleanStop spares the checked part of a complete image the check after the next start.
func (p *Pair) noteCleanStop(t *task.Task, v *volume) error {
	var info store.Info
	path := v.imagePath
	if err := t.Offload(func() (err error) { info, err = p.options.Files.Stat(path); return err }); err != nil || v.IsOffline() {
		return nil
	}
	unchecked := p.imageChecker.CollectUnchecked(v.describeForVerify())
	if unchecked != nil && unchecked.IsEmpty() {
		info.ChangeToken = ""
	}
	return p.runOnVolume(t, v, func(t *task.Task) error {
		isComplete := v.Replica.IsImageComplete() || faultpoint.IsActive("clean-stop-with-incomplete-image")
		if isComplete && v.Replica.Image.SyncUnconfirmed(t) == nil {
			v.Replica.SetCleanStop(v.ImageCheck.DescribeCleanStop(info, v.Replica.GetPosition(), unchecked))
		}
		return nil
	})
}
