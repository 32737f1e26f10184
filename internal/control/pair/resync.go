package pair

import (
	"cmp"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
)

const (
	// A resync repeats the blocks that it cannot read for unreadableTimeout, and then defers them.
	unreadableTimeout, resyncRetryDelay = 10 * time.Second, 250 * time.Millisecond
	// firstProgressDelay precedes the first checkpoint of a resync that follows an interrupted one.
	firstProgressDelay = 20 * time.Millisecond
)

// runResync compares the blocks in which the copies may differ, beside the guests.
func (p *Pair) runResync(t *task.Task, s *session) error {
	followsInterruption, previousBytes := p.resync.statistics != nil && !p.resync.isFinished, p.resync.totalBytes
	p.resync = resyncProgress{isRunning: true, totalBytes: p.countUnsynced(t), statistics: &scan.Statistics{}}
	statistics := p.resync.statistics
	p.announceResyncState()
	defer func() {
		p.resync.isRunning = p.resync.isRunning && p.resync.statistics != statistics
		p.announceResyncState()
	}()
	p.logger.Info("resync started", "bytes", p.resync.totalBytes)
	if followsInterruption {
		p.Go(func(t *task.Task) { p.saveEarlyProgress(t, s) })
	}
	if p.faults.peerFault == peerDiskFull {
		if err := p.scanUnsyncedHoles(t, s, statistics); err != nil {
			return err
		}
	}
	// A short attempt would spend all its time on the holes again. Far more unsynced bytes show a replaced disk.
	if !followsInterruption || p.resync.totalBytes > 2*previousBytes {
		if err := p.skipHoles(t, s, statistics); err != nil {
			return err
		}
	}
	sizeBytes := p.countUnsynced(t)
	p.resync.startEstimate(unsyncedSample{p.Now(), sizeBytes})
	var lastAttemptAt time.Duration
	for {
		if err := p.scanUnsynced(t, s, p.listVolumes(), lastAttemptAt != 0 && p.Now() > lastAttemptAt, statistics); err != nil {
			return err
		}
		if isFinished, err := p.tryFinishResync(t, s); isFinished || err != nil {
			return err
		}
		lastAttemptAt = cmp.Or(lastAttemptAt, p.Now()+unreadableTimeout)
		if err := s.Sleep(t, resyncRetryDelay); err != nil {
			return err
		}
	}
}

// saveEarlyProgress saves it at doubling intervals, until the periodic checkpoints do.
// This attempt may be as short as the previous one.
func (p *Pair) saveEarlyProgress(t *task.Task, s *session) {
	for delay := firstProgressDelay; delay < checkpointInterval && s.Sleep(t, delay) == nil && p.resync.isRunning; delay *= 2 {
		if err := p.saveProgress(t, s, comparedVolumes); err != nil {
			s.Close(err)
		}
	}
}

func (p *Pair) announceResyncState() {
	if p.options.OnResyncChange != nil {
		p.options.OnResyncChange(p.resync.isRunning)
	}
}

// scanUnsynced reconciles the blocks that await it. Without a session, it decides their open records.
func (p *Pair) scanUnsynced(t *task.Task, s *session, volumes []*volume, isLastAttempt bool, statistics *scan.Statistics) error {
	job := replication.Job{Seed: p.options.Random.Uint64(), LocalOnly: s == nil, IsLastAttempt: isLastAttempt}
	return p.scanComparable(t, s, volumes, scan.Spec{Selection: scan.UnsyncedBlocks, Job: job}, statistics)
}

// scanUnsyncedHoles reconciles the blocks that free space on the peer, in all volumes. The first copy that does not fit ends the session.
func (p *Pair) scanUnsyncedHoles(t *task.Task, s *session, statistics *scan.Statistics) error {
	volumes := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { return v.entry.Provisioning == admin.Thick })
	spec := scan.Spec{Selection: scan.UnsyncedHoles, Job: replication.Job{Seed: p.options.Random.Uint64()}}
	return p.scanComparable(t, s, volumes, spec, statistics)
}

// skipHoles precedes the copies of the volumes that are mostly unsynced, so that only data counts for the time left.
func (p *Pair) skipHoles(t *task.Task, s *session, statistics *scan.Statistics) error {
	volumes := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { return 2*v.unsyncedCount*block.Size < v.entry.Size })
	spec := scan.Spec{Selection: scan.SharedHoles, Job: replication.Job{Seed: p.options.Random.Uint64()}}
	return p.scanComparable(t, s, volumes, spec, statistics)
}

// scanComparable runs spec on those of volumes that can be compared, and leaves unsettled blocks to a later scan.
func (p *Pair) scanComparable(t *task.Task, s *session, volumes []*volume, spec scan.Spec, statistics *scan.Statistics) error {
	return task.ForEach(t, volumes, volumeParallelism, func(t *task.Task, v *volume) error {
		if !v.isComparable() {
			return nil
		}
		return scan.IgnoreUnsettled(p.scanVolume(t, s, v, spec, statistics))
	})
}

// tryFinishResync syncs both nodes and declares both up to date, unless blocks still await a comparison.
func (p *Pair) tryFinishResync(t *task.Task, s *session) (isFinished bool, err error) {
	if err := s.Lock(t, &p.catalogLock); err != nil {
		return false, err
	}
	defer p.catalogLock.Unlock()
	var unsyncedBytes int64
	err = s.Run(t, func(t *task.Task) error { unsyncedBytes = p.countUnsynced(t); return nil })
	if err != nil || unsyncedBytes > 0 && !faultpoint.IsActive("finish-resync-with-unsynced-blocks") {
		return false, err
	}
	p.machine.BeginRejoin()
	p.step()
	// The checkpoint also proves that no volume has lost its link and written alone.
	if err := p.checkpoint(t, s, allVolumes); err != nil {
		return false, err
	}
	if _, err := finishResyncProcedure.Call(t, s.Connection, peer.Empty{}); err != nil {
		return false, err
	}
	if err := p.finishResync(t, s); err != nil {
		return false, err
	}
	p.resync.isFinished = true
	p.logger.Info("resync finished", "compared_bytes", p.resync.statistics.ReadBytes.Load(), "copied_bytes", p.resync.statistics.CopiedBytes.Load())
	return true, nil
}

func (p *Pair) handleFinishResync(t *task.Task, s *session, _ peer.Empty) (peer.Empty, error) {
	if err := p.finishResync(t, s); err != nil {
		return peer.Empty{}, err
	}
	return peer.Empty{}, p.awaitStored(t)
}

func (p *Pair) finishResync(t *task.Task, s *session) error {
	err := s.Run(t, func(t *task.Task) error {
		p.allocateThickImages(t)
		return p.runOnVolumes(t, func(t *task.Task, v *volume) error { return v.FinishMerge(t) })
	})
	if err == nil {
		p.machine.FinishResync()
		p.clearFaults()
		p.step()
		p.countUnsynced(t)
	}
	return err
}

// countUnsynced refreshes each volume's count of blocks that await resync, and returns their bytes.
func (p *Pair) countUnsynced(t *task.Task) int64 {
	_ = task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		var count int64
		var hasDeferred, hasProgress bool
		err := p.runOnVolume(t, v, func(*task.Task) error {
			count, hasDeferred, hasProgress = v.CountUnsynced(), v.HasDeferred(), v.HasProgress()
			return nil
		})
		if v.isAdoptionPaused() || v.isCreationPaused() {
			count, hasDeferred = 0, false
		}
		v.unsyncedCount, v.hasDeferred, v.hasProgress = count, hasDeferred, hasProgress
		return err
	})
	p.resync.addSample(unsyncedSample{p.Now(), p.getUnsyncedBytes()})
	return p.getUnsyncedBytes()
}

func (p *Pair) getUnsyncedBytes() (total int64) {
	for _, v := range p.volumes {
		total += v.unsyncedCount * block.Size
	}
	return total
}

// scanVolume runs spec on v until the session ends. Without a session it runs until
// the node stops. A zero spec.Blocks stands for the whole volume.
func (p *Pair) scanVolume(t *task.Task, s *session, v *volume, spec scan.Spec, statistics *scan.Statistics) error {
	if v.entry.HasNoSource() {
		return newLostOriginError(v.entry)
	}
	if spec.Blocks.Count == 0 {
		spec.Blocks.Count = v.entry.Size / block.Size
	}
	spec.Job.Origin = v.getOrigin()
	isCancelled := spec.IsCancelled
	spec.IsCancelled = func() bool { return v.isClosing.Load() || p.isCancelled.Load() || isCancelled != nil && isCancelled() }
	spec.Pacer, spec.IsUrgent = p.scanPacer, spec.IsUrgent || spec.Selection != scan.AllBlocks
	runScan := func(t *task.Task) error {
		if s != nil && v.linkedIn != s {
			// The volume is being created, and holds nothing yet.
			unsettled := &rangeset.Set{}
			unsettled.Add(spec.Blocks)
			return &scan.UnsettledError{Blocks: unsettled}
		}
		return p.runOnVolume(t, v, func(t *task.Task) error { return scan.Run(t, v.Volume, spec, statistics) })
	}
	if s == nil {
		return runScan(t)
	}
	return s.Run(t, runScan)
}
