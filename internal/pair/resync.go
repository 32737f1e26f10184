package pair

import (
	"errors"
	"time"

	"twindisk/internal/admin"
	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/peer"
	"twindisk/internal/replication"
	"twindisk/internal/scan"
	"twindisk/internal/task"
)

// relearnRate, in bytes per second, paces the scan that follows an unclean restart.
const relearnRate = 55e6

type resyncProgress struct {
	isRunning  bool
	startedAt  time.Duration
	totalBytes int64
	statistics *scan.Statistics
}

// runResync copies what the target lacks, beside guest I/O if the primary is the source.
func (p *Pair) runResync(t *task.Task, s *session) error {
	p.resync = resyncProgress{isRunning: true, startedAt: p.Now(), totalBytes: p.countUnsynced(t), statistics: &scan.Statistics{}}
	statistics := p.resync.statistics
	defer func() { p.resync.isRunning = p.resync.isRunning && p.resync.statistics != statistics }()
	p.logger.Info("resync started", "bytes", p.resync.totalBytes, "source", s.plan.Source)
	for {
		if err := p.scanUnsynced(t, s, p.listVolumes(), statistics); err != nil {
			return err
		}
		if isFinished, err := p.tryFinishResync(t, s); isFinished || err != nil {
			return err
		}
	}
}

func (p *Pair) scanUnsynced(t *task.Task, s *session, volumes []*volume, statistics *scan.Statistics) error {
	spec := scan.Spec{Selection: scan.UnsyncedBlocks, Job: replication.Job{Seed: p.options.Random.Uint64()}}
	spec.Job.Pull = !p.policy.Serve && !p.isSource(s)
	if s.plan.TargetIsOld {
		spec.Job.SuspectCause = divergence.OldDisk
	} else if !p.machine.GetState().Record.Degraded {
		// A node that served alone differs from its peer as a matter of course, whether or not it crashed.
		spec.Job.SuspectCause = divergence.UncleanRestart
	}
	return task.ForEach(t, volumes, volumeParallelism, func(t *task.Task, v *volume) error {
		return p.scanVolume(t, s, v, spec, statistics)
	})
}

// tryFinishResync syncs both nodes and declares the target complete, unless blocks have become dirty again.
func (p *Pair) tryFinishResync(t *task.Task, s *session) (isFinished bool, err error) {
	if err := s.Lock(t, &p.catalogLock); err != nil {
		return false, err
	}
	defer p.catalogLock.Unlock()
	p.machine.BeginRejoin()
	p.step()
	// The checkpoint also proves that no volume has lost its link and written alone.
	if err := p.checkpoint(t, s, allVolumes); err != nil || p.countUnsynced(t) > 0 {
		return false, err
	}
	if _, err := finishResyncProcedure.Call(t, s.Connection, peer.Empty{}); err != nil {
		return false, err
	}
	p.finishResync()
	p.logger.Info("resync finished", "compared_bytes", p.resync.statistics.ReadBytes.Load(), "copied_bytes", p.resync.statistics.CopiedBytes.Load())
	p.step()
	return true, nil
}

func (p *Pair) finishResync() {
	p.machine.FinishResync()
	p.knowsDifferences, p.diskErr = true, nil
}

// countUnsynced refreshes each volume's count of blocks that await resync, and returns their bytes.
func (p *Pair) countUnsynced(t *task.Task) int64 {
	_ = p.runOnVolumes(t, func(_ *task.Task, v *volume) error {
		v.unsyncedBlocks.Store(v.CountAwaitingResync())
		return nil
	})
	return p.getUnsyncedBytes()
}

func (p *Pair) getUnsyncedBytes() (total int64) {
	for _, v := range p.volumes {
		total += v.unsyncedBlocks.Load() * block.Size
	}
	return total
}

func (p *Pair) getResyncStatus() admin.ResyncStatus {
	progress := &p.resync
	if progress.statistics == nil {
		return admin.ResyncStatus{}
	}
	remaining := min(p.getUnsyncedBytes(), progress.totalBytes)
	status := admin.ResyncStatus{
		Running: progress.isRunning, TotalBytes: progress.totalBytes,
		DoneBytes: progress.totalBytes - remaining, CopiedBytes: progress.statistics.CopiedBytes.Load(),
	}
	if status.Running && status.DoneBytes > 0 {
		status.ETASeconds = (p.Now() - progress.startedAt).Seconds() * float64(remaining) / float64(status.DoneBytes)
	}
	return status
}

// relearnChecksums visits the regions whose checksums a crash has made unknown,
// ahead of the regular verify cycle, so that reads there are checked again soon.
func (p *Pair) relearnChecksums(t *task.Task, s *session) {
	spec := scan.Spec{Selection: scan.UnknownSums, ReadRate: relearnRate, Job: replication.Job{Seed: p.options.Random.Uint64()}}
	for _, v := range p.listVolumes() {
		if v.entry.ReadySize > 0 && p.scanVolume(t, s, v, spec, &scan.Statistics{}) != nil {
			return
		}
	}
}

// scanVolume runs spec on v until the session ends. Without a session it runs until
// the node stops. A zero spec.Blocks stands for the whole volume.
func (p *Pair) scanVolume(t *task.Task, s *session, v *volume, spec scan.Spec, statistics *scan.Statistics) error {
	if s != nil && s.Err() != nil {
		return s.Err()
	}
	if s != nil && v.linkedIn != s {
		return nil // The volume is being created, and holds nothing yet.
	}
	if spec.Blocks.Count == 0 {
		spec.Blocks.Count = v.entry.Size / block.Size
	}
	spec.Job.Origin = v.getOrigin()
	isCancelled := spec.IsCancelled
	spec.IsCancelled = func() bool { return v.isClosing.Load() || p.isCancelled.Load() || isCancelled != nil && isCancelled() }
	spec.Throttle = &p.scanThrottle
	err := p.runOnVolume(t, v, func(t *task.Task) error { return scan.Run(t, v.Volume, spec, statistics) })
	if s != nil {
		err = errors.Join(err, s.Err())
	}
	return err
}
