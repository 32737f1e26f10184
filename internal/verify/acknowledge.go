package verify

import (
	"sort"
	"time"

	"twindisk/internal/peer"
	"twindisk/internal/task"
)

// This file keeps the time up to which an operator has seen the repaired reports. The later of both nodes' times applies.

var acknowledgementNotification = peer.Notification[time.Time]{Name: "verify.acknowledgement"}

// AcknowledgeRepairs ends the warning about the repaired reports that are stored now.
func (r *Reporter) AcknowledgeRepairs(t *task.Task) error {
	times := r.summary.repairTimes
	if len(times) == 0 {
		return nil
	}
	if err := r.storeAcknowledgement(t, times[len(times)-1]); err != nil {
		return err
	}
	r.shareAcknowledgement(r.options.GetConnection())
	return nil
}

func (r *Reporter) shareAcknowledgement(c *peer.Connection) {
	if !r.acknowledgedUntil.IsZero() {
		acknowledgementNotification.Send(c, r.acknowledgedUntil)
	}
}

func (r *Reporter) handleAcknowledgement(_ *peer.Connection, until time.Time) {
	r.options.Tasks.Go(func(t *task.Task) {
		if err := r.storeAcknowledgement(t, until); err != nil {
			r.options.Logger.Warn("cannot store the peer's acknowledgement; the next connection retries", "error", err)
		}
	})
}

func (r *Reporter) storeAcknowledgement(t *task.Task, until time.Time) error {
	r.acknowledgementLock.Lock(t)
	defer r.acknowledgementLock.Unlock()
	if !until.After(r.acknowledgedUntil) {
		return nil
	}
	r.observeTime(until)
	err := t.Offload(func() error { return r.log.WriteAcknowledgement(until) })
	if err == nil {
		r.acknowledgedUntil = until
	}
	return err
}

// CountUnacknowledged returns the number of repaired reports that no operator has acknowledged.
func (r *Reporter) CountUnacknowledged() int {
	times := r.summary.repairTimes
	return len(times) - sort.Search(len(times), func(index int) bool { return times[index].After(r.acknowledgedUntil) })
}
