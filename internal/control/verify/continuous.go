package verify

import (
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
)

const (
	// windowDuration is how much of a cycle is planned at a time, after which the cursor moves.
	windowDuration = 2 * time.Second
	// maxHoleDoublings bounds the growth of the windows at a fixed read rate, at which holes take no time.
	maxHoleDoublings = 8
	// maxWindowDoublings bounds the growth of the windows of a volume in which nothing can be verified.
	maxWindowDoublings = 20
	// resyncPriorityTime is how long the cycle waits for a resync. One that cannot finish must not stop the other volumes' verify.
	resyncPriorityTime = time.Minute
)

// cycle is the progress of one kind of continuous verify.
type cycle struct {
	cursor metadata.VerifyCursor
	// failedWindowCount counts the consecutive windows of the cursor's volume that were wholly unverifiable.
	failedWindowCount int
	// holeDoublings counts the consecutive windows that had little to read. An interruption resets it, so that the next window ends.
	holeDoublings int
}

// continuous is continuous verify.
type continuous struct {
	Options
	comparer *comparer
	// compared is the comparison of both copies, and scrubbed the check of the local
	// copy, which replaces it while the peer is away.
	compared, scrubbed cycle
	readBytes          int64
	// deferredTime is the used part of the allowance for pauses.
	deferredTime time.Duration
}

func (c *continuous) runCycles(t *task.Task, lifetime *task.Scope) {
	var resyncTime time.Duration
	for delay := time.Duration(0); lifetime.Sleep(t, delay) == nil; {
		startedAt, state, volumes := c.Tasks.Now(), c.Node.GetState(), c.Node.ListVolumes()
		if state.IsInSync || !state.Connection.IsReady() {
			resyncTime = 0
		}
		delay = windowDuration / 4
		switch {
		case !state.IsServing || len(volumes) == 0:
		case state.Connection == nil:
			delay = c.verifyWindow(t, nil, volumes, &c.scrubbed) - (c.Tasks.Now() - startedAt)
		case state.IsInSync || resyncTime >= resyncPriorityTime:
			delay = c.verifyWindow(t, state.Connection, volumes, &c.compared) - (c.Tasks.Now() - startedAt)
		default:
			resyncTime += delay
		}
	}
}

// verifyWindow scans the next part of current, and returns how long that should have taken.
func (c *continuous) verifyWindow(t *task.Task, connection *peer.Connection, volumes volumeList, current *cycle) time.Duration {
	now, cursor := c.getWallTime(), &current.cursor
	index, isFound := volumes.searchID(cursor.VolumeID)
	if index == len(volumes) || cursor.CycleStart.IsZero() {
		cursor.StartCycle(now)
		index, isFound = 0, false
	}
	volume := volumes[index]
	if !isFound {
		cursor.VolumeID, cursor.Block, current.failedWindowCount = volume.ID, 0, 0
	}
	cursor.Mark(now, getPlannedCycle(c.Period))
	spec := c.planWindow(volumes, *current, now)
	spec.Blocks, spec.Job.LocalOnly = spec.Blocks.Intersect(rangeset.Range{Count: volume.BlockCount}), connection == nil

	statistics, before := &scan.Statistics{}, *cursor
	var failedBlockCount int64
	if spec.Blocks.Count > 0 {
		var err error
		failedBlockCount, err = c.comparer.compareOrReport(t, comparison{volume: volume, connection: connection, spec: spec, total: statistics})
		c.deferredTime += time.Duration(statistics.DeferredTime.Load())
		if c.readBytes += statistics.ReadBytes.Load(); err != nil {
			current.holeDoublings = 0
			return windowDuration
		}
	}
	if *cursor != before {
		return 0 // `verify run` has started a new cycle.
	}
	if current.failedWindowCount++; failedBlockCount < spec.Blocks.Count {
		current.failedWindowCount = 0
	}
	if cursor.Block += spec.Blocks.Count; cursor.Block >= volume.BlockCount {
		cursor.VolumeID, cursor.Block, current.failedWindowCount = volume.ID+1, 0, 0
	}
	duration := getWindowDuration(spec, statistics.ReadBytes.Load())
	if current.holeDoublings = min(current.holeDoublings+1, maxHoleDoublings); duration >= windowDuration/2 {
		current.holeDoublings = 0
	}
	c.deferredTime = max(c.deferredTime-time.Duration(deferralRefillShare*float64(duration)), 0)
	return duration
}

// planWindow returns the next scan of current, whose blocks may exceed the volume.
func (c *continuous) planWindow(volumes volumeList, current cycle, now time.Time) scan.Spec {
	cursor := current.cursor
	spec := scan.Spec{Job: replication.Job{Seed: uint64(cursor.CycleStart.UnixNano())}, ReadRate: float64(c.Rate)}
	windowSize := max(int64(spec.ReadRate*windowDuration.Seconds()), block.MaxChunkSize) << current.holeDoublings
	if c.Rate == 0 {
		plan := cyclePlan{length: getPlannedCycle(c.Period), totalBytes: volumes.getTotalBytes()}
		lateness := plan.getLateness(now.Sub(cursor.CycleStart), volumes.getPosition(cursor))
		spec.CoverRate = max(plan.chooseRate(lateness), plan.findDeadlineRate(volumes, cursor, now))
		spec.MaxDeferral = plan.getMaxDeferral(lateness, c.deferredTime)
		windowSize = max(int64(spec.CoverRate*windowDuration.Seconds()), block.Size)
	}
	// Failures may be slow, so a volume that fails throughout takes few windows.
	spec.Blocks = rangeset.Range{First: cursor.Block, Count: windowSize / block.Size << min(current.failedWindowCount, maxWindowDoublings)}
	return spec
}

// getWindowDuration returns how long a window with spec should take, which has read readBytes.
func getWindowDuration(spec scan.Spec, readBytes int64) time.Duration {
	seconds := float64(max(readBytes, block.MaxChunkSize)) / spec.ReadRate
	if spec.ReadRate == 0 {
		seconds = float64(spec.Blocks.Count*block.Size) / spec.CoverRate
	}
	return time.Duration(min(seconds, time.Minute.Seconds()) * float64(time.Second))
}
