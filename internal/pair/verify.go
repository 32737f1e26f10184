package pair

import (
	"time"

	"twindisk/internal/admin"
	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/metadata"
	"twindisk/internal/rangeset"
	"twindisk/internal/replication"
	"twindisk/internal/scan"
	"twindisk/internal/task"
)

const (
	// cycleShare is the part of the verify period that a cycle is planned to take. The rest is slack for outages.
	cycleShare = 5.0 / 6
	// maxCatchUp bounds the pace of a late cycle, as a multiple of the planned one.
	maxCatchUp = 8
	// While guest requests queue, verify pauses for up to deferralShare of a cycle (144 s by default). That
	// allowance refills at deferralRefillShare of the time spent verifying, so no load can stop a cycle.
	deferralShare, deferralRefillShare = 1.0 / 500, 1.0 / 20
	// windowDuration is how much of a cycle is planned at a time, after which the cursor moves.
	windowDuration = 2 * time.Second
	// rateWindowSize replaces it when verify runs at a fixed read rate.
	rateWindowSize = 1 << 30
)

type verifyProgress struct {
	// cursor belongs to the comparison of both copies, and scrubCursor to the check of
	// the local copy, which replaces it while the peer is not in sync.
	cursor, scrubCursor metadata.VerifyCursor
	readBytes           int64
	// deferredTime is the used part of the allowance for pauses.
	deferredTime time.Duration
	// recheckedIn is the latest session in which the unrepaired reports were checked again.
	recheckedIn *session
}

// runVerify is continuous verify.
func (p *Pair) runVerify(t *task.Task) {
	for delay := time.Duration(0); p.sleep(t, delay); {
		startedAt := p.Now()
		delay = windowDuration / 4
		switch {
		case !p.policy.Serve || p.getTotalBytes() == 0:
		case p.machine.IsInSync() && p.verify.recheckedIn != p.session:
			p.verify.recheckedIn, delay = p.session, 0
			p.recheckReports(t, p.session)
		case p.machine.IsInSync():
			delay = p.verifyWindow(t, p.session, &p.verify.cursor) - (p.Now() - startedAt)
		case p.session == nil:
			delay = p.verifyWindow(t, nil, &p.verify.scrubCursor) - (p.Now() - startedAt)
		}
	}
}

// recheckReports repairs the damage that was found while the peer was away, ahead of the cycle.
func (p *Pair) recheckReports(t *task.Task, s *session) {
	for _, report := range p.log.List() {
		entry, _ := p.catalog.Find(report.Volume)
		blocks := rangeset.Range{First: report.FirstBlock, Count: report.BlockCount}.Intersect(rangeset.Range{Count: entry.ReadySize / block.Size})
		v := p.findVolume(entry.ID)
		if report.Repaired || report.Cause == divergence.Undecided || blocks.Count == 0 || v == nil {
			continue
		}
		if p.compareRange(t, s, v, scan.Spec{Blocks: blocks, Job: replication.Job{Seed: p.options.Random.Uint64()}}, &scan.Statistics{}) != nil {
			return // The next session, or else the cycle, gets there.
		}
	}
}

// verifyWindow scans the next part of the cycle, and returns how long that should have taken.
func (p *Pair) verifyWindow(t *task.Task, s *session, cursor *metadata.VerifyCursor) time.Duration {
	now := p.options.WallClock().UTC().Round(0)
	index, found := p.searchVolume(cursor.VolumeID)
	if index == len(p.volumes) || cursor.CycleStart.IsZero() {
		cursor.StartCycle(now)
		index, found = 0, false
	}
	v := p.volumes[index]
	if !found {
		cursor.VolumeID, cursor.Block = v.entry.ID, 0
	}
	cursor.Mark(now, p.getPlannedCycle())
	spec := scan.Spec{Job: replication.Job{Seed: uint64(cursor.CycleStart.UnixNano()), LocalOnly: s == nil}, ReadRate: float64(p.options.VerifyRate)}
	windowSize := int64(rateWindowSize)
	if spec.ReadRate == 0 {
		lateness := p.getLateness(*cursor, now)
		spec.CoverRate, spec.MaxDeferral = p.choosePace(lateness), p.getMaxDeferral(lateness)
		windowSize = max(int64(spec.CoverRate*windowDuration.Seconds()), block.Size)
	}
	volumeEnd := v.entry.ReadySize / block.Size
	spec.Blocks = rangeset.Range{First: cursor.Block, Count: windowSize / block.Size}.Intersect(rangeset.Range{Count: volumeEnd})
	statistics, before := &scan.Statistics{}, *cursor
	if spec.Blocks.Count > 0 {
		err := p.compareRange(t, s, v, spec, statistics)
		p.verify.deferredTime += time.Duration(statistics.DeferredTime.Load())
		if p.verify.readBytes += statistics.ReadBytes.Load(); err != nil {
			p.logger.Debug("verify will repeat a window", "volume", v.entry.Name, "error", err)
			return windowDuration
		}
	}
	if *cursor != before {
		return 0 // `verify run` has started a new cycle.
	}
	if cursor.Block = spec.Blocks.End(); cursor.Block >= volumeEnd {
		cursor.VolumeID, cursor.Block = v.entry.ID+1, 0
	}
	seconds := float64(max(statistics.ReadBytes.Load(), block.MaxChunkSize)) / spec.ReadRate
	if spec.ReadRate == 0 {
		seconds = float64(spec.Blocks.Count*block.Size) / spec.CoverRate
	}
	duration := min(time.Duration(seconds*float64(time.Second)), time.Minute)
	p.verify.deferredTime = max(p.verify.deferredTime-time.Duration(deferralRefillShare*float64(duration)), 0)
	return duration
}

func (p *Pair) getPlannedCycle() time.Duration {
	return time.Duration(float64(p.options.VerifyPeriod) * cycleShare)
}

// getLateness returns the part of the cycle by which cursor is behind its plan, or 0.
func (p *Pair) getLateness(cursor metadata.VerifyCursor, now time.Time) float64 {
	elapsedShare := now.Sub(cursor.CycleStart).Seconds() / p.getPlannedCycle().Seconds()
	return max(elapsedShare-float64(p.getPosition(cursor))/float64(p.getTotalBytes()), 0)
}

// getMaxDeferral returns how long verify may pause for guests. Lateness from any cause uses up the allowance too.
func (p *Pair) getMaxDeferral(lateness float64) time.Duration {
	planned := float64(p.getPlannedCycle())
	return time.Duration(max(deferralShare*planned-max(lateness*planned, float64(p.verify.deferredTime)), 0))
}

// choosePace returns the rate, in bytes per second, that ends a cycle with that lateness on time.
func (p *Pair) choosePace(lateness float64) float64 {
	// A late cycle catches up within a hundredth of its length, since each block has a deadline of its own.
	return float64(p.getTotalBytes()) / p.getPlannedCycle().Seconds() * min(1+100*lateness, maxCatchUp)
}

func (p *Pair) getTotalBytes() (total int64) {
	for _, v := range p.volumes {
		total += v.entry.ReadySize
	}
	return total
}

func (p *Pair) getPosition(cursor metadata.VerifyCursor) int64 {
	index, _ := p.searchVolume(cursor.VolumeID)
	position := cursor.Block * block.Size
	for _, v := range p.volumes[:index] {
		position += v.entry.ReadySize
	}
	return position
}

func (p *Pair) getVerifyStatus() admin.VerifyStatus {
	cursor, total := p.verify.cursor, p.getTotalBytes()
	status := admin.VerifyStatus{
		OldestUncompared: cursor.GetComparedSince(), PeriodSeconds: p.options.VerifyPeriod.Seconds(),
		CycleTotalBytes: total, CycleDoneBytes: min(p.getPosition(cursor), total), ReadBytes: p.verify.readBytes,
	}
	if total == 0 {
		status.OldestUncompared = p.options.WallClock()
	}
	return status
}
