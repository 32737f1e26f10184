package divergence

import (
	"errors"
	"slices"
	"time"
)

// This file tracks the reports that precede a repair, so that each is announced even if the repair is interrupted.

// AddProvisional is Add for reports that a final one is expected to follow. It blocks.
func (l *Log) AddProvisional(reports []Report) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	added, err := l.applyReports(reports)
	l.setMutex.Lock()
	l.unannounced = append(l.unannounced, added...)
	l.setMutex.Unlock()
	return errors.Join(err, l.writeChanges())
}

// HasUnannounced reports that TakeUnannounced would return a report. It never waits for I/O.
func (l *Log) HasUnannounced(until time.Time) bool {
	l.setMutex.RLock()
	defer l.setMutex.RUnlock()
	return slices.ContainsFunc(l.unannounced, func(report Report) bool { return !report.Time.After(until) })
}

// TakeUnannounced returns, once, the provisional reports up to until that no final one has followed. The next Add stores that. It blocks.
func (l *Log) TakeUnannounced(until time.Time) []Report {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.removeUnannounced(func(report Report) bool { return !report.Time.After(until) })
}

// finalizeProvisional appends to added those of reports that repeat the range of a provisional report.
// It forgets the provisional reports that the result overlaps.
func (l *Log) finalizeProvisional(reports, added []Report) []Report {
	for _, report := range reports {
		if slices.ContainsFunc(l.unannounced, report.hasSameRange) && !slices.ContainsFunc(added, report.hasSameRange) {
			added = append(added, makeReport(splitReport(report)))
		}
	}
	l.removeUnannounced(func(provisional Report) bool { return slices.ContainsFunc(added, provisional.overlaps) })
	return added
}

func (l *Log) removeUnannounced(isRemoved func(Report) bool) (removed []Report) {
	l.setMutex.Lock()
	defer l.setMutex.Unlock()
	l.unannounced = slices.DeleteFunc(l.unannounced, func(report Report) bool {
		if !isRemoved(report) {
			return false
		}
		removed, l.isDirty = append(removed, report), true
		return true
	})
	return removed
}

func (r Report) hasSameRange(other Report) bool {
	return r.Volume == other.Volume && r.Offset == other.Offset && r.Length == other.Length
}

func (r Report) overlaps(other Report) bool {
	return r.Volume == other.Volume && r.Offset < other.Offset+other.Length && other.Offset < r.Offset+r.Length
}
