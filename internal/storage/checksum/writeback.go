package checksum

import (
	"time"

	"twindisk/internal/base/task"
)

// This file decides when a segment is written back, and which one.

const (
	// urgentRunCount is the number of runs at which a segment is written back without
	// memory pressure. It bounds the time of an insertion.
	urgentRunCount = 4096
	// maxVictimCandidates bounds the search for a segment of at least the mean size.
	maxVictimCandidates = 16
	// retryDelay is the time for which no write-back starts after one has failed.
	retryDelay = 250 * time.Millisecond
)

// IsCongested reports whether the caller should delay updates, because write-back
// has not kept the node within its memory budget. Updates are accepted regardless.
func (t *Table) IsCongested() bool {
	runBytes := t.runBytes.Load()
	return t.cache.isFull() && runBytes > 0 || runBytes > t.runLimit+t.runLimit/4
}

// LimitSummary bounds the runs, so that the table is congested before its summary exceeds GetMaxSummarySize.
func (t *Table) LimitSummary(shareCount int64) { t.runLimit = getRunLimit(shareCount) }

func (t *Table) exceedsRunLimit() bool { return t.runBytes.Load() > t.runLimit }

// ObserveProgress returns a function that reports whether, since its last call, the table has finished a write-back or the
// node's runs have reached a new minimum. Other tables' write-backs thus cannot hide a hung one without end.
func (t *Table) ObserveProgress() (hasProgress func() bool) {
	writeBackCount, minRunBytes := t.writeBackCount, t.cache.runBytes.Load()
	return func() bool {
		runBytes := t.cache.runBytes.Load()
		hasProgress := t.writeBackCount != writeBackCount || runBytes < minRunBytes
		writeBackCount, minRunBytes = t.writeBackCount, min(minRunBytes, runBytes)
		return hasProgress
	}
}

// GetWriteBackError returns why the latest write-back kept its runs in memory, or nil.
// Write-back is retried, and the table stays congested for as long as it fails.
func (t *Table) GetWriteBackError() error { return t.writeBackErr }

func (t *Table) handleRequest() {
	t.hasRequest = true
	t.StartWriteBack()
}

func (t *Table) finishRequest() {
	if t.hasRequest {
		t.hasRequest = false
		t.cache.finishRequest(t)
	}
}

// StartWriteBack starts the write-backs that are due, one after the other. A caller that waits for the end of a congestion
// needs it, since the table otherwise starts them only as it grows.
func (t *Table) StartWriteBack() {
	// The cache's request stays unfinished during a pause, or the cache would repeat it at once.
	if t.isWriteBackBusy && !t.isClosing {
		return
	}
	target := t.selectVictim()
	if target == nil {
		t.finishRequest()
		return
	}
	resume := t.SuspendWriteBack()
	t.startOperation(func(current *task.Task) {
		isDurable, err := t.rewriteSegment(current, target, false)
		if !isDurable {
			t.writeBackErr = err
			t.scheduler.After(retryDelay, resume)
			return
		}
		if err != nil { // Only one file holds the pages, and no lookup reads the second.
			t.scheduler.After(retryDelay, func() { t.requestRepair(target) })
		}
		t.writeBackErr = nil
		t.writeBackCount++
		t.finishRequest()
		resume()
	})
}

// SuspendWriteBack keeps any write-back from starting, also for another table's updates, until resume is called.
func (t *Table) SuspendWriteBack() (resume func()) {
	t.isWriteBackBusy = true
	return func() {
		t.isWriteBackBusy = false
		t.StartWriteBack()
	}
}

// selectVictim returns an urgent segment, or under memory pressure the oldest large one, or nil.
func (t *Table) selectVictim() *segment {
	if t.isClosing {
		return nil
	}
	for len(t.urgent) > 0 {
		target := t.urgent[0]
		t.urgent, target.isUrgent = t.urgent[1:], false
		if len(target.runs) > urgentRunCount {
			return target
		}
	}
	if !t.hasRequest && !t.IsCongested() && !t.exceedsRunLimit() {
		return nil
	}
	for candidateCount := 1; t.dirty.Len() > 0; {
		target := t.dirty.Pop()
		if cap(target.runs) == 0 {
			target.isQueued = false
			continue
		}
		t.dirty.Push(target)
		if candidateCount == maxVictimCandidates || int64(cap(target.runs))*runSize >= t.getMeanRunBytes() {
			return target
		}
		candidateCount++
	}
	return nil
}
