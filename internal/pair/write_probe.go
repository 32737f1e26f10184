package pair

import (
	"time"

	"twindisk/internal/task"
)

// This file schedules the probes of the images' recent writes, which notice a rollback under the running node.

const (
	// sampleInterval is the shortest rollback that a probe usually finds under load.
	// A probe reads only a sample of each interval's writes, so it can miss a rollback of any length.
	sampleInterval = 10 * time.Second
	// probeInterval separates the starts of the probes, and bounds each.
	probeInterval = time.Minute
	// A periodic probe pauses after each read for probeGapFactor times its duration, which includes its wait behind guests' requests.
	probeGapFactor, maxProbeGap = 4, time.Second
	// finalProbeTimeout bounds the probe before a clean stop.
	finalProbeTimeout = time.Second
)

func (p *Pair) runWriteProbes(t *task.Task) {
	probeAt, isProbing := p.Now()+probeInterval, false
	for p.sleep(t, sampleInterval) {
		_ = p.runOnVolumes(t, func(_ *task.Task, v *volume) error { v.Replica.StartSampleInterval(); return nil })
		if p.Now() >= probeAt && !isProbing {
			probeAt, isProbing = p.Now()+probeInterval, true
			p.Go(func(t *task.Task) {
				p.probeImages(t, probeGapFactor, func() bool { return p.stopping || p.Now() >= probeAt-maxProbeGap })
				isProbing = false
			})
		}
	}
}

// probeImagesBeforeStop returns within finalProbeTimeout, also if a read hangs.
func (p *Pair) probeImagesBeforeStop(t *task.Task) {
	deadline, isDone := p.Now()+finalProbeTimeout, false
	p.Go(func(t *task.Task) {
		p.probeImages(t, 0, func() bool { return p.Now() >= deadline })
		isDone = true
		p.changed.Notify()
	})
	p.waitFor(t, finalProbeTimeout, func() bool { return isDone })
}

// probeImages has one read in flight. It takes the volumes in turn, so that each gets its most useful reads before shouldEnd returns true.
func (p *Pair) probeImages(t *task.Task, gapFactor int, shouldEnd func() bool) {
	volumes, roundCount := p.listVolumes(), 0
	indexes := make([][]int64, len(volumes))
	for position, v := range volumes {
		_ = p.runOnVolume(t, v, func(*task.Task) error { indexes[position] = v.Replica.ListProbedBlocks(); return nil })
		roundCount = max(roundCount, len(indexes[position]))
	}
	for round := range roundCount {
		for position, v := range volumes {
			if shouldEnd() {
				return
			}
			if round < len(indexes[position]) {
				startedAt := p.Now()
				_ = p.runOnVolume(t, v, func(t *task.Task) error { v.Replica.ProbeBlock(t, indexes[position][round]); return nil })
				t.Sleep(min(time.Duration(gapFactor)*(p.Now()-startedAt), maxProbeGap))
			}
		}
	}
}
