package checksum

import (
	"cmp"
	"time"

	"twindisk/internal/base/task"
)

// repairInterval is the time for which lookups request no repair after a repair has failed.
const repairInterval = 10 * time.Second

// Scrub reads from both files the stored pages of each segment that overlaps count blocks from first, and rewrites a
// missing, damaged or outdated copy from the other. That also fills the second file of a table that had only one.
// It returns the first I/O error. Close ends it early.
func (t *Table) Scrub(current *task.Task, first, count int64) (firstErr error) {
	checkRange(first, count)
	t.operationCount++
	for part := range splitRange(first, count) {
		if target := t.getSegment(part.index); target.pages != nil && !t.isClosing {
			_, err := t.rewriteSegment(current, target, true)
			firstErr = cmp.Or(firstErr, err)
		}
	}
	t.finishOperation()
	return firstErr
}

// requestRepair follows a read that found a copy unusable, or newer than its state.
func (t *Table) requestRepair(target *segment) {
	if target.awaitsRepair || t.isClosing || t.scheduler.Now() < t.nextRepairAt {
		return
	}
	target.awaitsRepair = true
	t.startOperation(func(current *task.Task) {
		if _, err := t.rewriteSegment(current, target, true); err != nil {
			t.nextRepairAt = t.scheduler.Now() + repairInterval
		}
		target.awaitsRepair = false
	})
}
