package peer

import (
	"math"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/transport"
)

// This file lets the peer tell a daemon that is restarting from a dead server. A progress notice is an
// authenticated connection that carries only its header, so it needs no state from the disk, and no session.

const (
	// noticeLinkID marks a progress notice, whose ControlID identifies the sending process.
	noticeLinkID      = math.MaxUint64
	maxNoticeInterval = 250 * time.Millisecond
)

type announcer struct {
	processID uint64
	progress  task.Progress
	// trackedCount counts the calls of AnnounceProgress that have not ended.
	trackedCount int
	isTimerSet   bool
	// isWaiting means that the tracked task waits for calls that have timeouts of their own.
	isWaiting bool
}

// AnnounceProgress sends notices for as long as t finishes steps, until stop. Its work must be finite.
func (c *Connector) AnnounceProgress(t *task.Task) (stop func()) {
	a := &c.announcer
	t.SetProgress(&a.progress)
	a.trackedCount++
	if a.processID == 0 {
		a.processID = c.options.Random.Uint64() | 1
		c.sendNotice() // The start of the process is the first step.
	}
	c.setNoticeTimer()
	return func() {
		t.SetProgress(nil)
		a.trackedCount--
	}
}

// RecordProgress counts a step of work for which the task of AnnounceProgress waits.
func (c *Connector) RecordProgress() { c.announcer.progress.RecordStep() }

// AnnounceWait counts the time until stop as progress. It is for bounded waits, such as calls to the witness, whose timeouts may exceed the peer's takeover timeout.
func (c *Connector) AnnounceWait() (stop func()) {
	c.announcer.isWaiting = true
	return func() { c.announcer.isWaiting = false }
}

func (c *Connector) setNoticeTimer() {
	a := &c.announcer
	if a.isTimerSet || a.trackedCount == 0 {
		return
	}
	a.isTimerSet = true
	c.options.Scheduler.After(min(maxNoticeInterval, c.options.TakeoverTimeout/10), func() {
		a.isTimerSet = false
		if (a.progress.HasAdvanced() || a.isWaiting) && !c.current.IsReady() {
			c.sendNotice()
			c.options.Owner.HandleOwnProgress()
		}
		c.setNoticeTimer()
	})
}

func (c *Connector) sendNotice() {
	header := transport.ConnectionHeader{ControlID: c.announcer.processID, LinkID: noticeLinkID}
	c.options.Network.Dial(header, func(connection transport.Connection, err error) {
		if err == nil {
			c.options.Scheduler.Post(connection.Close)
		}
	})
}
