package pair

import (
	"slices"
	"time"

	"twindisk/internal/base/task"
)

// This file schedules the probes of the images' recent writes, which notice a rollback under the running node.

const (
	// sampleInterval is the shortest rollback that a probe usually finds under load.
	// A probe reads only a sample of each interval's writes, so it can miss a rollback of any length.
	sampleInterval = 10 * time.Second
	// probeInterval separates the starts of the probes, and bounds each.
	probeInterval = time.Minute
	// A probe pauses after each read for probeGapFactor times its duration, which includes its wait behind guests' requests.
	probeGapFactor, maxProbeGap = 4, time.Second
	// firstProbeTimeout is how long the probe after a start runs without pauses, and may delay the end of a resync.
	firstProbeTimeout = time.Second
	// A stop serves guests during a probe's read for up to probeReadTimeoutFactor times the disk timeout.
	probeReadTimeoutFactor = 6
)

type probeState struct {
	// isRunning covers a whole probe, and isReading each of its reads.
	isRunning, isReading bool
	isStopped            bool
	// firstDeadline is when firstProbeTimeout ends, or 0 once the first probe has.
	firstDeadline time.Duration
}

func (p *Pair) runWriteProbes(t *task.Task) {
	// The clean stop has vouched for these images unread. A primary that does not serve could not outlast a slow read in its next stop.
	trusted := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { return !v.isTrustedAtOpen })
	t.WaitUntil(&p.changed, func() bool {
		return p.policy.Serve || !p.machine.IsPrimary() || p.session != nil && p.session.IsReady() || p.stopping
	})
	p.probe.firstDeadline = p.Now() + firstProbeTimeout
	probeAt := p.startProbe(trusted)
	for p.sleep(t, sampleInterval) {
		_ = p.runOnVolumes(t, func(_ *task.Task, v *volume) error { v.Replica.StartSampleInterval(); return nil })
		if p.Now() >= probeAt && !p.probe.isRunning {
			probeAt = p.startProbe(p.listVolumes())
		}
	}
}

// startProbe returns the time at which the next probe is due.
func (p *Pair) startProbe(volumes []*volume) time.Duration {
	nextAt := p.Now() + probeInterval
	p.probe.isRunning = true
	p.Go(func(t *task.Task) {
		p.probeImages(t, volumes, nextAt-maxProbeGap)
		p.probe.isRunning, p.probe.firstDeadline = false, 0
		p.changed.Notify()
	})
	return nextAt
}

// awaitFirstProbe precedes the end of a resync, so that a restart does not show a healthy pair before the most useful reads.
func (p *Pair) awaitFirstProbe(t *task.Task, s *session) error {
	if remaining := p.probe.firstDeadline - p.Now(); remaining > 0 {
		p.waitFor(t, remaining, func() bool { return !p.probe.isRunning || s.Err() != nil })
	}
	return s.Err()
}

// StopProbe precedes the suspension of the clients for Stop. They are then served
// during a slow read, which no process can abandon and which closing the volume would await.
func (p *Pair) StopProbe(t *task.Task) error {
	p.verifier.Stop() // The next start checks what the probe finds.
	if p.probe.isStopped = true; p.probe.isReading {
		p.waitFor(t, probeReadTimeoutFactor*p.options.DiskTimeout, func() bool { return !p.probe.isReading || !p.policy.Serve })
	}
	return nil
}

// probeImages has one read in flight. It takes volumes in turn, so that each gets its most useful reads before deadline.
func (p *Pair) probeImages(t *task.Task, volumes []*volume, deadline time.Duration) {
	indexes, roundCount := make([][]int64, len(volumes)), 0
	for position, v := range volumes {
		_ = p.runOnVolume(t, v, func(*task.Task) error { indexes[position] = v.Replica.ListProbedBlocks(); return nil })
		roundCount = max(roundCount, len(indexes[position]))
	}
	for round := range roundCount {
		for position, v := range volumes {
			if p.probe.isStopped || p.stopping || p.Now() >= deadline {
				return
			}
			if round < len(indexes[position]) {
				startedAt := p.Now()
				p.probe.isReading = true
				_ = p.runOnVolume(t, v, func(t *task.Task) error { v.Replica.ProbeBlock(t, indexes[position][round]); return nil })
				if p.probe.isReading = false; p.probe.isStopped {
					p.changed.Notify()
				}
				if p.Now() >= p.probe.firstDeadline {
					t.Sleep(min(probeGapFactor*(p.Now()-startedAt), maxProbeGap))
				}
			}
		}
	}
}
