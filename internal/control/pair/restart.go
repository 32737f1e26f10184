package pair

import (
	"twindisk/internal/base/task"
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
	if p.session != nil {
		p.machine.RecordOwnProgress(p.Now())
	}
}

func (o connectionOwner) HandlePeerProgress(processID uint64) {
	o.pair.notePeerContact()
	o.pair.slowCopy.rejoinAt = 0 // It may have a new disk.
	o.pair.machine.RecordPeerProgress(processID, o.pair.Now())
}
