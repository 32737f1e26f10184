package pair

import (
	"cmp"
	"time"

	"twindisk/internal/scan"
	"twindisk/internal/task"
)

const (
	// defaultIntentInterval is how long a region must be idle before its intent bit is cleared.
	defaultIntentInterval = 5 * time.Minute
	// defaultStateInterval is how often shrinking dirty sets are stored, which preserves resync progress.
	defaultStateInterval = 10 * time.Second
)

// runHousekeeping keeps the lazily stored metadata in step, and retries the blocks of failed writes.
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
		isIntentDue := stateAt > intentAt+cmp.Or(p.options.IntentInterval, defaultIntentInterval)
		if isIntentDue {
			intentAt = stateAt
		}
		for _, v := range p.listVolumes() {
			if err := p.maintainVolume(t, v, isIntentDue); err != nil {
				p.logger.Warn("cannot store a volume's metadata", "volume", v.entry.Name, "error", err)
			}
		}
	}
}

func (p *Pair) maintainVolume(t *task.Task, v *volume, isIntentDue bool) error {
	if p.stopping {
		return nil
	}
	if s := p.session; v.unsyncedBlocks.Load() > 0 && !v.isInitializing && p.policy.Serve && p.machine.IsInSync() {
		_ = p.scanUnsynced(t, s, []*volume{v}, &scan.Statistics{}) // What fails stays dirty, and is retried.
	}
	return p.runOnVolume(t, v, func(t *task.Task) error {
		if isIntentDue {
			return v.ClearIdleIntent(t, false)
		}
		return v.SaveResyncProgress(t)
	})
}
