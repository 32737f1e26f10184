package pair

import (
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

// This file runs the group log on a loop of its own, which commits the entries of all volumes.

func (p *Pair) openGroupLog(t *task.Task) error {
	group, path, diskID, now := writelog.NewGroup(task.NewScheduler(p.options.NewExecutor())), p.getMetadataPath("group-log"), p.stored.Membership.Disk, p.options.WallClock()
	p.shared.Replicas.GroupLog = group
	group.OnError = func(err error) {
		p.shared.Replicas.DiskErrors.Add(1)
		p.logger.Error("disk error", "path", path, "error", err)
	}
	if err := t.Call(group.Scheduler, func(t *task.Task) error { return group.Open(t, p.options.Files, path, diskID, now) }); err != nil {
		return err
	}
	p.updateGroupLog()
	return nil
}

// startGroupLog follows the check of the images, and precedes the first change of a log.
func (p *Pair) startGroupLog(t *task.Task) {
	group := p.shared.Replicas.GroupLog
	_ = t.Call(group.Scheduler, func(t *task.Task) error { group.Start(t); return nil })
}

// updateGroupLog tells the group log which volumes exist.
func (p *Pair) updateGroupLog() {
	if p.catalog.IsTrusted() {
		group, volumeIDs := p.shared.Replicas.GroupLog, p.catalog.ListVolumeIDs()
		var totalBytes int64
		for _, v := range p.volumes {
			totalBytes += v.entry.Size
		}
		group.Post(func() { group.SetVolumes(volumeIDs, totalBytes) })
	}
}

func (p *Pair) closeGroupLog(t *task.Task) error {
	group := p.shared.Replicas.GroupLog
	return t.Call(group.Scheduler, group.Close)
}
