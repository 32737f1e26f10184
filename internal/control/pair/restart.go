package pair

import (
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
)

// This file keeps the secondary from taking over while the primary's daemon restarts, however long that takes.
// Start and Stop announce their progress, and so do the first attempts of a new process to serve.

// maxAnnouncedAttemptCount bounds the attempts, so a primary that fails each of them cannot prevent the takeover.
const maxAnnouncedAttemptCount = 4

// restartState is the progress of a new process towards serving.
type restartState struct {
	attemptCount int
	// isFinished means that the process has served, or has been the secondary.
	isFinished bool
	// progressAt dates the latest progress of Start or Stop, and longestStall is the longest time without any since that call began.
	progressAt, longestStall time.Duration
}

func (s *restartState) resetProgress(now time.Duration) { s.progressAt, s.longestStall = now, 0 }

func (s *restartState) recordProgress(now time.Duration) {
	s.progressAt, s.longestStall = now, max(s.longestStall, now-s.progressAt)
}

// hasStalled reports that Start or Stop has hung for as long as an outage that lets an unwritten promotion lapse.
func (s *restartState) hasStalled(now time.Duration) bool {
	return max(s.longestStall, now-s.progressAt) >= membership.RenewalTimeout
}

// announceAttempt precedes the start of a session, or the sync for an exclusion. stop follows it.
func (p *Pair) announceAttempt(t *task.Task) (stop func()) {
	if p.restart.isFinished || p.restart.attemptCount == maxAnnouncedAttemptCount {
		return func() {}
	}
	p.restart.attemptCount++
	return p.connector.AnnounceProgress(t)
}

func (o connectionOwner) HandleOwnProgress() {
	p := o.pair
	if p.restart.recordProgress(p.Now()); p.session != nil {
		p.machine.RecordOwnProgress(p.Now())
	}
}

func (o connectionOwner) HandlePeerProgress(processID uint64) {
	o.pair.machine.RecordPeerProgress(processID, o.pair.Now())
}
