package pair

import (
	"slices"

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
}

func (p *Pair) queueReports(reports []divergence.Report, isOwn bool) {
	p.reports = append(p.reports, reports...)
	if s := p.session; isOwn && s != nil {
		p.sendReports(s, reports)
	}
	p.changed.Notify()
}

func (p *Pair) queueResolution(resolution wire.Resolution) {
	p.resolutions = append(p.resolutions, resolution)
	p.changed.Notify()
}

func (p *Pair) sendReports(s *session, reports []divergence.Report) {
	for batch := range slices.Chunk(reports, reportsPerMessage) {
		p.send(s, &wire.Message{Reports: batch})
	}
}

func (p *Pair) sendAllReports(s *session) { p.sendReports(s, p.log.List()) }

func (p *Pair) hasQueuedReports() bool { return len(p.reports)+len(p.resolutions) > 0 }

func (p *Pair) runReporter(t *task.Task) {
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
	fresh, err := p.log.Add(reports)
	if len(fresh) > 0 {
		p.options.Frontend.ReportDivergences(fresh)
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
