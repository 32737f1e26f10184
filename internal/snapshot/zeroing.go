package snapshot

import (
	"time"

	"twindisk/internal/block"
)

// A zeroing is cheap for the guest, but makes a snapshot copy up to 1 GiB. While it waits for admission, the
// requests behind it wait in the front end's queue, where the gate cannot see them. So the waits of zeroings
// that follow each other add up, until the guest's changes have all completed.
//
// A discard is only a hint, so it fails with block.ErrDeclined before it has taken half of a snapshot's delay or space.

// trackChange adds request to the changes that may have others queued behind them.
func (g *gate) trackChange(request *block.Request) {
	if len(g.unreleased) > 0 && isChange(request) || request.Op == block.OpZero && !g.isPreserved(request) {
		g.unreleased[request] = struct{}{}
	}
}

func (g *gate) untrackChange(request *block.Request) {
	if delete(g.unreleased, request); len(g.unreleased) == 0 {
		for _, s := range g.snapshots {
			s.zeroingDelay = 0
		}
	}
}

// listBlockedZeroings returns the zeroings that wait for s.
func (g *gate) listBlockedZeroings(s *Snapshot) (zeroings []*block.Request) {
	for _, queue := range [][]waiter{g.unadmitted, g.unsubmitted.Items()} {
		for _, w := range queue {
			if w.request.Op == block.OpZero && s.isBlocking(w.request) {
				zeroings = append(zeroings, w.request)
			}
		}
	}
	return zeroings
}

// checkZeroings runs once per interval. It updates zeroingDelay, and declines the discards that have waited for too long.
func (s *Snapshot) checkZeroings(interval time.Duration) {
	g := s.gate
	zeroings := g.listBlockedZeroings(s)
	if len(zeroings) == 0 {
		s.zeroingDelay = max(0, s.zeroingDelay-interval)
		return
	}
	if s.zeroingDelay += interval; max(s.zeroingDelay, g.measureDelay(s)) <= s.maxDelay/2 {
		return
	}
	s.declinesUntil = s.device.executor.Now() + s.maxDelay // For those in the front end's queue.
	for _, request := range zeroings {
		s.declineIfHarmful(request)
	}
	g.scheduleProgress()
}

// declineIfHarmful sets the Err of a discard that s cannot afford. It is then no change, and never reaches the volume.
func (s *Snapshot) declineIfHarmful(request *block.Request) {
	if !request.IsDiscard || !s.isBlocking(request) {
		return
	}
	lacksSpace := s.spaceBytes < s.size && s.scratch.usedBytes.Load()+s.copier.copyingBlockCount*block.Size >= s.spaceBytes/2
	if lacksSpace || s.device.executor.Now() < s.declinesUntil {
		request.Err = block.ErrDeclined
	}
}

func isDeclined(request *block.Request) bool { return request.IsDiscard && request.Err != nil }

// submitOrDecline passes request to the volume, unless it is declined.
func (d *Device) submitOrDecline(request *block.Request) {
	if isDeclined(request) {
		request.OnDone()
	} else {
		d.volume.Submit(request)
	}
}
