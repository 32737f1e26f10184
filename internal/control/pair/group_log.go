package pair

import (
	"errors"
	"fmt"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/writelog"
)

// This file runs the group log on a loop of its own, which commits the entries of all volumes.

// GroupLogName is the first file of the group log in the metadata directory.
const GroupLogName = "group-log"

// newGroupLog keeps the background commits off the workers, where each would delay the writes behind it.
func (p *Pair) newGroupLog() *writelog.Group {
	loop := p.options.GroupLogLoop
	if loop == nil {
		return writelog.NewGroup(task.NewScheduler(p.options.NewExecutor()))
	}
	group := writelog.NewGroup(task.NewScheduler(loop))
	group.OnUrgencyChange = loop.SetUrgent
	return group
}

func (p *Pair) openGroupLog(t *task.Task) error {
	p.initializeReplayEvidence()
	group := p.newGroupLog()
	path, diskID, now := p.getMetadataPath(GroupLogName), p.stored.Membership.Disk, p.options.WallClock()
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
		group, volumes := p.shared.Replicas.GroupLog, writelog.VolumeList{IDs: p.catalog.ListVolumeIDs(), DeletedIDs: p.catalog.ListDeletedIDs()}
		volumes.FileSystemBytes = p.options.FileSystemBytes
		for _, v := range p.volumes {
			volumes.TotalBytes += v.entry.Size
		}
		group.Post(func() { group.SetVolumes(volumes) })
	}
}

func (p *Pair) closeGroupLog(t *task.Task) error {
	group := p.shared.Replicas.GroupLog
	return t.Call(group.Scheduler, group.Close)
}

// EnablePayloads sets replica.Options.LogsPayloads. Only the simulator calls it.
func (p *Pair) EnablePayloads() { p.shared.Replicas.LogsPayloads = true }

// CompleteImages replaces Start and Stop. It writes the payloads that a crash has left in the group log to the
// images, and returns their number. It needs no peer or front end, needs the witness only after a reboot, and opens no volume if there are none.
func (p *Pair) CompleteImages(t *task.Task) (writeCount int, err error) {
	p.stopping = true
	p.connector.Stop()
	if err := p.openStore(t); err != nil {
		return 0, err
	}
	group := p.shared.Replicas.GroupLog
	if writeCount = group.CountPayloads(t); writeCount > 0 {
		hasAnswer := p.askWitnessForRollback(t)
		err = p.openVolumes(t)
		if err == nil {
			resolve := p.getOfflineResolver(hasAnswer)
			err = errors.Join(p.resolveReplays(t, resolve), p.completeImages(t), p.checkWithheldPayloads(t), p.completeUnlistedImages(t, nil, resolve), task.ForEach(t, p.listVolumes(), volumeParallelism, p.closeVolume))
		}
		if count := group.CountPayloads(t); err == nil && count > 0 {
			err = fmt.Errorf("%d logged writes stay in the group log, because an image cannot be opened, or was missing or replaced: start the node, and see its status", count)
		}
	}
	p.isClosed = true
	t.WaitUntil(&p.changed, func() bool { return !p.isStoring })
	return writeCount, errors.Join(err, p.closeGroupLog(t), t.Offload(p.superblockStore.Close))
}

func (p *Pair) checkWithheldPayloads(t *task.Task) error {
	return p.runOnVolumes(t, func(_ *task.Task, v *volume) error { return v.Replica.GetWithheldError() })
}

// completeImages returns nil once each image durably holds the payloads of the group log.
func (p *Pair) completeImages(t *task.Task) (err error) {
	_ = task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		if cause := p.runOnVolume(t, v, v.Replica.CompleteImage); cause != nil {
			err = errors.Join(err, fmt.Errorf("the image of volume %s lacks writes, which the group log keeps: %w", v.entry.Name, cause))
		}
		return nil
	})
	return err
}
