package pair

import (
	"slices"
	"time"

	"twindisk/internal/divergence"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// reportsPerMessage keeps a long log from delaying heartbeats.
const reportsPerMessage = 500

// reporter stores divergence reports, in batches, and shares them with the peer.
type reporter struct {
	log         *divergence.Log
	reports     []divergence.Report
	resolutions []wire.Resolution
	isLogging   bool
	// latestReportTime is the latest time of any report or resolution that this node knows.
	latestReportTime time.Time
}

// stampReport returns now, or else the first time after every known report. The later
// report of a range decides whether it is repaired, so a clock that is set back, or that
// differs from the peer's, must not reorder them.
func (p *Pair) stampReport(now time.Time) time.Time {
	p.latestReportTime = p.latestReportTime.Add(time.Nanosecond)
	p.noteReportTime(now)
	return p.latestReportTime
}

func (p *Pair) noteReportTime(reportTime time.Time) {
	// Without its monotonic reading, a time compares as it will once it is stored.
	if reportTime = reportTime.Round(0); reportTime.After(p.latestReportTime) {
		p.latestReportTime = reportTime
	}
}

func (p *Pair) queueReports(reports []divergence.Report, isOwn bool) {
	reports = slices.Clone(reports) // The volume's loop still uses the original.
	for index := range reports {
		if report := &reports[index]; isOwn {
			report.Time = p.stampReport(report.Time)
		} else {
			p.noteReportTime(report.Time)
		}
	}
	p.reports = append(p.reports, reports...)
	if s := p.session; isOwn && s != nil {
		p.sendReports(s, reports)
	}
	p.changed.Notify()
}

func (p *Pair) queueResolution(resolution wire.Resolution) {
	p.noteReportTime(resolution.Before)
	p.resolutions = append(p.resolutions, resolution)
	p.changed.Notify()
}

func (p *Pair) sendReports(s *session, reports []divergence.Report) {
	for batch := range slices.Chunk(reports, reportsPerMessage) {
		reportsNotification.Send(s.Connection, batch)
	}
}

func (p *Pair) sendAllReports(s *session) { p.sendReports(s, p.log.List()) }

func (p *Pair) hasQueuedReports() bool { return len(p.reports)+len(p.resolutions) > 0 }

func (p *Pair) runReporter(t *task.Task) {
	for _, report := range p.log.List() {
		p.noteReportTime(report.Time)
	}
	for {
		t.WaitUntil(&p.changed, p.hasQueuedReports)
		reports, resolutions := p.reports, p.resolutions
		p.reports, p.resolutions, p.isLogging = nil, nil, true
		if err := t.Offload(func() error { return p.storeReports(reports, resolutions) }); err != nil {
			p.logger.Error("cannot store divergence reports", "error", err)
		}
		p.isLogging = false
		p.changed.Notify()
	}
}

func (p *Pair) storeReports(reports []divergence.Report, resolutions []wire.Resolution) error {
	added, err := p.log.Add(reports)
	if len(added) > 0 {
		p.options.Frontend.ReportDivergences(added)
	}
	for _, resolution := range resolutions {
		if err == nil {
			err = p.log.Resolve(resolution.Volume, resolution.Offset, resolution.Length, resolution.Before)
		}
	}
	return err
}

// awaitReports returns once the reports that volumes have made so far are stored.
func (p *Pair) awaitReports(t *task.Task) {
	t.WaitUntil(&p.changed, func() bool { return !p.isLogging && !p.hasQueuedReports() })
}

// ListDivergences returns the stored reports. Any goroutine may call it.
func (p *Pair) ListDivergences() []divergence.Report { return p.log.List() }
