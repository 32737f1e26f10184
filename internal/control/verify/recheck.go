package verify

import (
	"maps"
	"time"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
)

const (
	// The delay between two rechecks of a volume doubles from minRecheckDelay to maxRecheckDelay.
	minRecheckDelay, maxRecheckDelay = 500 * time.Millisecond, 30 * time.Second
	// recheckIdleFactor keeps the rechecks of large ranges to a small part of the time.
	recheckIdleFactor = 9
)

// backoff times the rechecks of one volume on one connection.
type backoff struct {
	connection *peer.Connection
	// reportCount is the volume's entry of Reporter.unrepairedCounts when delay was last reset.
	reportCount int
	delay       time.Duration
	dueAt       time.Duration
	// notBeforeAt follows from recheckIdleFactor, and a new report does not reset it.
	notBeforeAt  time.Duration
	isRechecking bool
}

// rechecker compares the ranges of unrepaired reports again while the peer is connected, so
// that a block is repaired soon after a good copy becomes readable. Each volume has its own task.
type rechecker struct {
	Options
	comparer *comparer
	backoffs map[uint64]*backoff
}

func (r *rechecker) runRechecks(t *task.Task, lifetime *task.Scope) {
	for lifetime.Sleep(t, minRecheckDelay/2) == nil {
		state := r.Node.GetState()
		if !state.IsServing || !state.Connection.IsReady() || len(r.Reporter.summary.recheckable) == 0 {
			continue
		}
		volumes := volumeList(r.Node.ListVolumes())
		maps.DeleteFunc(r.backoffs, func(id uint64, _ *backoff) bool {
			_, isListed := volumes.searchID(id)
			return !isListed
		})
		for _, volume := range volumes {
			if ranges := r.Reporter.summary.recheckable[volume.Name]; len(ranges) > 0 {
				r.recheckIfDue(state.Connection, volume, ranges)
			}
		}
	}
}

func (r *rechecker) recheckIfDue(connection *peer.Connection, volume Volume, ranges []recheckRange) {
	timing, reportCount := r.backoffs[volume.ID], r.Reporter.unrepairedCounts[volume.Name]
	if timing == nil || timing.connection != connection {
		timing = &backoff{connection: connection, reportCount: reportCount}
		r.backoffs[volume.ID] = timing
	}
	if timing.isRechecking {
		return
	}
	if timing.reportCount != reportCount {
		timing.reportCount, timing.delay, timing.dueAt = reportCount, 0, 0
	}
	startedAt := r.Tasks.Now()
	if startedAt < max(timing.dueAt, timing.notBeforeAt) {
		return
	}
	timing.isRechecking = true
	r.Tasks.Go(func(t *task.Task) {
		failedTime := r.recheckRanges(t, connection, volume, ranges)
		now := r.Tasks.Now()
		timing.isRechecking, timing.delay = false, min(max(2*timing.delay, minRecheckDelay), maxRecheckDelay)
		timing.dueAt, timing.notBeforeAt = now+timing.delay, now+recheckIdleFactor*failedTime
	})
}

// recheckRanges returns the time that it spent on ranges that are still not repaired.
func (r *rechecker) recheckRanges(t *task.Task, connection *peer.Connection, volume Volume, ranges []recheckRange) (failedTime time.Duration) {
	for _, blocks := range ranges {
		spec := scan.Spec{Blocks: blocks.Intersect(rangeset.Range{Count: volume.BlockCount}), Job: replication.Job{Seed: r.Random.Uint64()}}
		if spec.Blocks.Count == 0 {
			continue
		}
		startedAt, statistics := r.Tasks.Now(), &scan.Statistics{}
		job := comparison{volume: volume, connection: connection, spec: spec, hasFailedBefore: blocks.hasUnverifiable, total: statistics}
		if _, err := r.comparer.compareOrReport(t, job); err != nil {
			break
		}
		for _, report := range statistics.ListReports() {
			if !report.IsSettled() {
				failedTime += r.Tasks.Now() - startedAt
				break
			}
		}
	}
	return failedTime
}
