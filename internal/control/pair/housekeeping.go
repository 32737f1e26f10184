package pair

import (
	"cmp"
	"slices"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
)

const (
	// defaultInspectionInterval separates the checks of the images' paths and allocation, and follows a failed retry.
	defaultInspectionInterval = 10 * time.Second
	// deferredParallelism bounds the volumes whose deferred blocks are compared at once, and deferredRetryDelay separates the attempts to read one.
	deferredParallelism, deferredRetryDelay = 4, 2 * time.Second
)

// runHousekeeping keeps the count of unsynced blocks in step, and inspects the images.
func (p *Pair) runHousekeeping(t *task.Task) {
	for inspectedAt := p.Now(); p.sleep(t, checkpointInterval); {
		isDue := p.Now() > inspectedAt+cmp.Or(p.options.InspectionInterval, defaultInspectionInterval)
		if isDue || !p.machine.IsInSync() || p.getUnsyncedBytes() > 0 {
			p.countUnsynced(t)
		}
		if isDue {
			inspectedAt = p.Now()
			p.reopenImages(t)
			p.checkImageLinks(t)
			p.allocateThickImages(t)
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
			t.Sleep(cmp.Or(p.options.InspectionInterval, defaultInspectionInterval))
		}
	}
}

// runDeferredComparisons compares what a resync has left to the background, such as unreadable blocks.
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
// The node carries on with the open file, which may be the only copy. A restart loses it, so it takes no write without the peer.
func (p *Pair) checkImageLinks(t *task.Task) { p.checkImageLinksInParallel(t, 1) }

// checkImageLinksInParallel is checkImageLinks with up to threadCount threads, for a caller that guests wait for.
func (p *Pair) checkImageLinksInParallel(t *task.Task, threadCount int) {
	_ = task.ForEach(t, p.listVolumes(), threadCount, func(t *task.Task, v *volume) error {
		// An offline volume has no open file whose content a restart could lose.
		v.isUnlinked = !v.IsOffline() && p.catalog.IsImageUnlinked(t, v.entry, v.imagePath)
		v.IsUnlinked.Store(v.isUnlinked)
		return nil
	})
	// Stop closes the volumes only after its own check, which a slower one must not undo.
	isOutdated := p.stopping && p.machine.GetState().IsOutdatedAfterRestart
	p.machine.SetOutdatedAfterRestart(isOutdated || slices.ContainsFunc(p.volumes, func(v *volume) bool { return v.isUnlinked }))
}
