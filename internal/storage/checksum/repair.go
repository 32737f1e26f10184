package checksum

import (
	"errors"
	"time"
)

// repairInterval is the time for which lookups request no repair after a repair has failed.
const repairInterval = 10 * time.Second

// repair is a request for a write-back that makes both files hold
// every stored page of a segment.
type repair struct {
	target *segment
	done   func(error)
}

// Scrub reads from both files the stored pages of each segment that overlaps count
// blocks from first, and rewrites a missing, damaged or outdated copy from the other.
// That also fills the second file of a table that had only one. It passes to done
// the first I/O error. Close ends it early.
func (t *Table) Scrub(first, count int64, done func(error)) {
	checkRange(first, count)
	t.operationCount++
	t.executor.Post(func() { t.scrubSegments(first, first+count, nil, done) })
}

var errClosed = errors.New("the checksum table was closed")

func (t *Table) scrubSegments(first, end int64, firstErr error, done func(error)) {
	for part := range splitRange(first, end-first) {
		if t.isClosing {
			firstErr = errClosed
			break
		}
		if target := t.getSegment(part.index); target.pages != nil {
			t.repairs = append(t.repairs, repair{target, func(err error) {
				if firstErr != nil {
					err = firstErr
				}
				t.scrubSegments(min(end, int64(part.index+1)*blocksPerSegment), end, err, done)
			}})
			t.startWriteBack()
			return
		}
	}
	done(firstErr)
	t.finishOperation()
}

// requestRepair follows a read that found a copy unusable, or newer than its state.
func (t *Table) requestRepair(target *segment) {
	if target.awaitsRepair || t.isClosing || t.executor.Now() < t.nextRepairAt {
		return
	}
	target.awaitsRepair = true
	t.repairs = append(t.repairs, repair{target, func(err error) {
		if target.awaitsRepair = false; err != nil {
			t.nextRepairAt = t.executor.Now() + repairInterval
		}
	}})
	t.startWriteBack()
}
