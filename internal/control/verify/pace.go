package verify

import (
	"time"

	"twindisk/internal/control/metadata"
)

const (
	// cycleShare is the part of the verify period that a cycle is planned to take. The rest is slack for outages.
	cycleShare = 5.0 / 6
	// maxCatchUp bounds the rate of a late cycle, as a multiple of the planned one.
	maxCatchUp = 8
	// segmentSlackShare is how much longer than a cycle, as a part of it, a segment of the previous cycle may wait. Its oldest
	// block then waits 15/16 of the period. A segment takes half of that slack, so a cycle that keeps its volumes is never hurried.
	segmentSlackShare = 1.0 / 8
	// While guest requests queue, verify pauses for up to deferralShare of a cycle (144 s by default). That
	// allowance refills at deferralRefillShare of the time spent verifying, so no load can stop a cycle.
	deferralShare, deferralRefillShare = 1.0 / 500, 1.0 / 20
)

func getPlannedCycle(period time.Duration) time.Duration {
	return time.Duration(float64(period) * cycleShare)
}

// cyclePlan covers totalBytes at a constant rate within length.
type cyclePlan struct {
	length     time.Duration
	totalBytes int64
}

// getLateness returns the part of the cycle by which position, in bytes, is behind the plan, or 0.
func (p cyclePlan) getLateness(elapsed time.Duration, position int64) float64 {
	return max(elapsed.Seconds()/p.length.Seconds()-float64(position)/float64(p.totalBytes), 0)
}

// getMaxDeferral returns how long verify may pause for guests. Lateness from any cause uses up the allowance too.
func (p cyclePlan) getMaxDeferral(lateness float64, deferredTime time.Duration) time.Duration {
	length := float64(p.length)
	return time.Duration(max(deferralShare*length-max(lateness*length, float64(deferredTime)), 0))
}

// chooseRate returns the rate, in bytes per second, that ends a cycle with that lateness on time.
func (p cyclePlan) chooseRate(lateness float64) float64 {
	// A late cycle catches up within a hundredth of its length, since each block has a deadline of its own.
	return float64(p.totalBytes) / p.length.Seconds() * min(1+100*lateness, maxCatchUp)
}

// findDeadlineRate returns the rate, in bytes per second, that compares each block within the period since the previous
// cycle did. The plan alone does not after a volume was created, grown or deleted, which moves the others within the cycle.
func (p cyclePlan) findDeadlineRate(volumes volumeList, cursor metadata.VerifyCursor, now time.Time) (rate float64) {
	position, maxWait := volumes.getPosition(cursor), time.Duration(float64(p.length)*(1+segmentSlackShare))
	for _, segment := range cursor.ListPreviousSegments() {
		remainingTime := max(segment.ComparedSince.Add(maxWait).Sub(now), time.Millisecond)
		rate = max(rate, float64(volumes.getPosition(segment.End)-position)/remainingTime.Seconds())
	}
	return min(rate, maxCatchUp*float64(p.totalBytes)/p.length.Seconds())
}
