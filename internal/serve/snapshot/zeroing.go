package snapshot

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
)

// A zeroing is cheap for the guest, but makes a snapshot copy up to 1 GiB. While it waits for admission, the
// requests behind it wait in the front end's queue, where the gate cannot see them. So the waits of zeroings
// add up for as long as some request awaits admission.

// resetZeroingDelaysIfUnblocked follows the end of a zeroing. If no request awaits admission, the gate blocks no queue.
func (g *gate) resetZeroingDelaysIfUnblocked() {
	if len(g.unadmitted) == 0 {
		for _, s := range g.snapshots {
			s.zeroingDelay = 0
		}
	}
}

// updateZeroingDelay runs once per interval.
func (s *Snapshot) updateZeroingDelay(interval time.Duration) {
	isBlockedZeroing := func(w waiter) bool { return w.request.Op == block.OpZero && s.isBlocking(w.request) }
	if g := s.gate; len(g.unadmitted) > 0 && (slices.ContainsFunc(g.unadmitted, isBlockedZeroing) || slices.ContainsFunc(g.unsubmitted.Items(), isBlockedZeroing)) {
		s.zeroingDelay += interval
	} else {
		s.zeroingDelay = max(0, s.zeroingDelay-interval)
	}
}
