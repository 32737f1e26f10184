package pair

import (
	"cmp"
	"slices"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
	"twindisk/internal/storage/format4/writelog"
)

const (
	// defaultIntentInterval is how long a region must be idle before its intent mark is cleared.
	defaultIntentInterval = 5 * time.Minute
	// defaultStateInterval is how often shrinking block sets are stored, which preserves resync progress.
	defaultStateInterval = 10 * time.Second
	// deferredParallelism bounds the volumes whose deferred blocks are compared at once, and deferredRetryDelay separates the attempts to read one.
	deferredParallelism, deferredRetryDelay = 4, 2 * time.Second
)

// volumeStatus is what a poll of a volume's loop finds.
type volumeStatus struct {
	position  writelog.Position
	logOffset writelog.Offset
	// isCheckpointDue means that no flush has covered the writes that the previous poll saw.
	isCheckpointDue bool
	// isIdle means that the next poll would find the same, unless the replica changes.
	isIdle bool
}

// pollVolumes refreshes the status of the volumes that are not idle.
func (p *Pair) pollVolumes(t *task.Task) {
	p.pollLock.Lock(t)
	defer p.pollLock.Unlock()
	volumes := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { return !v.Replica.HasChanged.Swap(false) && v.polled.isIdle })
	volumes = slices.DeleteFunc(volumes, func(v *volume) bool { return v.isClosing.Load() })
	statuses := make([]volumeStatus, len(volumes))
	for index, v := range volumes {
		statuses[index] = v.polled
	}
	p.visitVolumes(t, volumes, func(index int) { statuses[index] = volumes[index].readStatus(statuses[index].position) })
	for index, v := range volumes {
		v.polled = statuses[index]
	}
}

// readStatus runs on the volume's loop. polledPosition is that of the previous status.
func (v *volume) readStatus(polledPosition writelog.Position) volumeStatus {
	local, needsCheckpoint := v.Replica, v.NeedsCheckpoint()
	return volumeStatus{
		position: local.GetPosition(), logOffset: local.GetLogOffset(), isIdle: !local.IsCommitting() && !needsCheckpoint,
		isCheckpointDue: needsCheckpoint && (local.GetCheckpoint() < polledPosition || local.GetPosition() == polledPosition),
	}
}

// visitVolumes calls visit on the loop of each of volumes, none of which is closing. Each loop passes on to the
// next one, so a guest's request waits for at most one visit, and only the last one wakes the control loop.
func (p *Pair) visitVolumes(t *task.Task, volumes []*volume, visit func(index int)) {
	if len(volumes) == 0 {
		return
	}
	for _, v := range volumes {
		v.userCount++
	}
	t.Await(func(resume func()) {
		var index int
		var visitNext func()
		visitNext = func() {
			visit(index)
			index++
			if index < len(volumes) {
				volumes[index].Post(visitNext)
			} else {
				p.Post(resume)
			}
		}
		volumes[0].Post(visitNext)
	})
	for _, v := range volumes {
		v.userCount--
	}
	p.changed.Notify()
}

// collectLogOffsets returns the superblock's lower bounds. They outlast a catalog that is not trusted.
func (p *Pair) collectLogOffsets() map[uint64]uint64 {
	offsets := map[uint64]uint64{}
	for id, offset := range p.stored.LogOffsets {
		if !p.catalog.IsTrusted() || p.catalog.HasVolume(id) {
			offsets[id] = offset
		}
	}
	for _, v := range p.volumes {
		offsets[v.entry.ID] = max(offsets[v.entry.ID], uint64(v.polled.logOffset))
	}
	return offsets
}

// runHousekeeping keeps the count of unsynced blocks and the lazily stored metadata in step.
func (p *Pair) runHousekeeping(t *task.Task) {
	stateAt, intentAt := p.Now(), p.Now()
	for p.sleep(t, checkpointInterval) {
		isStateDue := p.Now() > stateAt+cmp.Or(p.options.StateInterval, defaultStateInterval)
		if isStateDue || !p.machine.IsInSync() || p.getUnsyncedBytes() > 0 {
			p.countUnsynced(t)
		}
		if !isStateDue {
			continue
		}
		stateAt = p.Now()
		p.checkImageLinks(t)
		p.allocateThickImages(t)
		isIntentDue := stateAt > intentAt+cmp.Or(p.options.IntentInterval, defaultIntentInterval)
		if isIntentDue {
			intentAt = stateAt
		}
		for _, v := range p.listVolumes() {
			if p.stopping {
				return
			}
			if err := p.runOnVolume(t, v, func(t *task.Task) error { return v.Replica.StoreProgress(t, isIntentDue) }); err != nil {
				p.logger.Warn("cannot store a volume's metadata", "volume", v.entry.Name, "error", err)
			}
		}
	}
}

// runRetries reconciles the blocks of failed and interrupted writes. What fails stays unsynced, and is retried.
func (p *Pair) runRetries(t *task.Task) {
	for p.sleep(t, checkpointInterval) {
		s := p.session
		if s != nil && s.comparedState != nil {
			s = nil
		}
		if !p.policy.Serve || s != nil && !p.machine.IsInSync() {
			continue
		}
		volumes := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { return v.unsyncedCount == 0 || v.isInitializing })
		if p.scanUnsynced(t, s, volumes, true, &scan.Statistics{}) != nil {
			t.Sleep(cmp.Or(p.options.StateInterval, defaultStateInterval))
		}
	}
}

// runDeferredComparisons compares what a resync has left to the background: the regions that were marked when both nodes lost power, and unreadable blocks.
func (p *Pair) runDeferredComparisons(t *task.Task) {
	for p.sleep(t, checkpointInterval) {
		s, volumes := p.session, slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { return !v.hasDeferred })
		if len(volumes) == 0 || !p.machine.IsInSync() {
			continue
		}
		// The check of an image compares its deferred blocks too.
		volumes = slices.DeleteFunc(volumes, func(v *volume) bool {
			return p.imageChecker.IsPending(v.entry.ID) || !v.isComparable() || v.isInitializing
		})
		if len(volumes) == 0 || !p.policy.Serve {
			p.countUnsynced(t)
			continue
		}
		spec := scan.Spec{Selection: scan.DeferredBlocks, Job: replication.Job{Seed: p.options.Random.Uint64()}}
		err := task.ForEach(t, volumes, deferredParallelism, func(t *task.Task, v *volume) error {
			return scan.IgnoreUnsettled(p.scanVolume(t, s, v, spec, &scan.Statistics{}))
		})
		if err != nil && s.Err() == nil && !p.stopping {
			p.logger.Warn("cannot compare the deferred blocks", "error", err)
		}
		p.countUnsynced(t)
		if slices.ContainsFunc(volumes, func(v *volume) bool { return v.hasDeferred }) {
			_ = s.Sleep(t, deferredRetryDelay) // A new session starts at once.
		}
	}
}

// checkImageLinks notices image files that were removed, or replaced by a rename, while they are open.
// The node carries on with the open file, which may be the only copy. A restart loses it.
func (p *Pair) checkImageLinks(t *task.Task) {
	for _, v := range p.listVolumes() {
		// An offline volume has no open file whose content a restart could lose.
		v.isUnlinked = !v.IsOffline() && p.catalog.IsImageUnlinked(t, v.entry, v.imagePath)
	}
	// Stop closes the volumes only after its own check, which a slower one must not undo.
	isOutdated := p.stopping && p.machine.GetState().IsOutdatedAfterRestart
	p.machine.SetOutdatedAfterRestart(isOutdated || slices.ContainsFunc(p.volumes, func(v *volume) bool { return v.isUnlinked }))
}
