package pair

import (
	"fmt"
	"time"
)

// This file names a disk that delays guests for long, although it makes progress and so is not excluded.

const (
	// An operation is slow from slowOperationAge on.
	slowOperationAge = 500 * time.Millisecond
	// The time spent in slow operations causes a warning above slowWarningDuration, and is capped at maxSlowDuration.
	slowWarningDuration, maxSlowDuration = 5 * time.Second, 10 * time.Second
	// slowDecayDivisor makes that time fall more slowly than it rises.
	slowDecayDivisor = 6
)

// slowMeter sums the recent time in which the oldest operation of a disk or a link was slow.
type slowMeter struct {
	slowDuration, measuredAt time.Duration
	wasSlow                  bool
}

// measure takes store.Stall.OldestAge at each tick.
func (m *slowMeter) measure(now, oldestAge time.Duration) {
	change, isSlow := now-m.measuredAt, oldestAge >= slowOperationAge
	if !isSlow {
		change /= -slowDecayDivisor
	} else if !m.wasSlow {
		change = oldestAge
	}
	*m = slowMeter{slowDuration: min(max(m.slowDuration+change, 0), maxSlowDuration), measuredAt: now, wasSlow: isSlow}
}

func (m *slowMeter) isSlow() bool { return m.slowDuration > slowWarningDuration }

// listSlowDiskWarnings leaves a peer that is not in sync to the problems, which name its fault.
func (p *Pair) listSlowDiskWarnings() (warnings []string) {
	if p.faults.slowDisk.isSlow() && !p.isDiskStalled() {
		warnings = append(warnings, fmt.Sprintf("this node's disk is slow, and operations have recently taken over %v: check the disk and its load", slowOperationAge))
	}
	if p.faults.slowPeer.isSlow() && p.machine.IsInSync() {
		warnings = append(warnings, fmt.Sprintf(
			"requests have recently waited over %v for node %s: check its disk and the link, or stop that node to serve without it", slowOperationAge, p.options.Self.Peer()))
	}
	return warnings
}
