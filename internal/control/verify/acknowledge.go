package verify

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/peer"
)

// This file keeps the time up to which an operator has seen the settled reports. The later of both nodes' times applies.

var acknowledgementNotification = peer.Notification[time.Time]{Name: "verify.acknowledgement"}

// AcknowledgeRepairs ends the warnings about the repaired and the accepted ranges that are stored now.
func (r *Reporter) AcknowledgeRepairs(t *task.Task) error {
	r.refreshSummary(t)
	times := slices.Concat(r.summary.repairTimes, r.summary.acceptanceTimes)
	if len(times) == 0 {
		return nil
	}
	if err := r.storeAcknowledgement(t, slices.MaxFunc(times, time.Time.Compare)); err != nil {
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

// CountUnacknowledged returns the number of settled reports that no operator has acknowledged.
func (r *Reporter) CountUnacknowledged() int {
	return r.countUnacknowledged(r.summary.repairTimes) + r.countUnacknowledged(r.summary.acceptanceTimes)
}

func (r *Reporter) countUnacknowledged(times []time.Time) int {
	return len(times) - sort.Search(len(times), func(index int) bool { return times[index].After(r.acknowledgedUntil) })
}

// ListUnacknowledgedWarnings returns the warnings that AcknowledgeRepairs ends.
func (r *Reporter) ListUnacknowledgedWarnings() (warnings []string) {
	if count := r.countUnacknowledged(r.summary.repairTimes); count > 0 {
		warnings = append(warnings, fmt.Sprintf("the copies differed in %d ranges, which are repaired: see `twindisk verify report`, "+
			"check the disk of any node that it names as damaged, and then run `twindisk acknowledge`", count))
	}
	if count := r.countUnacknowledged(r.summary.acceptanceTimes); count > 0 {
		warnings = append(warnings, fmt.Sprintf("%d ranges hold accepted content that no current checksum confirms, and may be outdated, torn or damaged: "+
			"see `twindisk verify report`, check the guests' data, and then run `twindisk acknowledge`", count))
	}
	return warnings
}
