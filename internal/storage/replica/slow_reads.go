package replica

import (
	"maps"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// This file lets scans pass a sector that the disk tries to recover for seconds. On a secondary such a read is a stall, which ends the
// connection and with it the scan. So the image remembers the result, and the next scan does not run into the same stall.

const (
	// A block whose read has failed slowly is read again after a delay, which grows from minRereadDelay by rereadDelayFactor.
	// It must outgrow the time that a resync takes for all such blocks.
	minRereadDelay, maxRereadDelay, rereadDelayFactor = 30 * time.Second, 24 * time.Hour, 4
	// SlowReadTimeoutFactor multiplies the disk timeout after which a read that is known to be slow becomes a stall.
	SlowReadTimeoutFactor = 6
)

// slowReads describes the latest reads of scans that took over half the disk timeout. The zero value is empty.
type slowReads struct {
	// blocks holds the blocks of all those reads and of guests' reads that failed as late. suspects holds those of the scans' failed ones.
	blocks, suspects rangeset.Set
	// failures holds the failed ones with one block, by its index, if its previous read was slow too. One slow failure may be that of a disk which has hung.
	failures map[int64]slowFailure
}

type slowFailure struct{ rereadDelay, rereadAt time.Duration }

// predictsFailure reports that blocks should count as unreadable without a read. The caller then tries each of several by itself.
func (s *slowReads) predictsFailure(blocks rangeset.Range, now time.Duration) bool {
	if blocks.Count == 1 {
		return now < s.failures[blocks.First].rereadAt
	}
	return s.suspects.Overlaps(blocks)
}

func (s *slowReads) noteRead(blocks rangeset.Range, isSlow, hasFailed bool, now time.Duration) {
	wasSlow := s.blocks.Overlaps(blocks)
	if isSlow {
		s.blocks.Add(blocks)
	} else {
		s.blocks.Remove(blocks)
	}
	if !isSlow || !hasFailed {
		s.forgetFailures(blocks)
		return
	}
	s.suspects.Add(blocks)
	if blocks.Count == 1 && wasSlow {
		if s.failures == nil {
			s.failures = map[int64]slowFailure{}
		}
		delay := min(max(rereadDelayFactor*s.failures[blocks.First].rereadDelay, minRereadDelay), maxRereadDelay)
		s.failures[blocks.First] = slowFailure{delay, now + delay}
	}
}

// forgetFailures also precedes a write, which makes the disk replace a bad sector.
func (s *slowReads) forgetFailures(blocks rangeset.Range) {
	if s.suspects.Overlaps(blocks) {
		s.suspects.Remove(blocks)
		maps.DeleteFunc(s.failures, func(index int64, _ slowFailure) bool { return blocks.Contains(index) })
	}
}

// readForScan runs the Read in op, unless that would only stall the disk and fail again.
// With mayExtendTimeout, a read that is known to be slow gets the longer timeout.
func (i *Image) readForScan(t *task.Task, op *store.Op, mayExtendTimeout bool) error {
	return i.readThroughPayloads(op, func() error {
		switch blocks := getReadBlocks(op); {
		case i.slowReads.predictsFailure(blocks, i.scheduler.Now()):
			return unix.EIO
		case mayExtendTimeout && i.slowReads.blocks.Overlaps(blocks):
			return i.recordScanRead(t, op, i.runSlowRead)
		}
		return i.recordScanRead(t, op, i.Run)
	})
}

// recordScanRead passes the Read in op to run, and remembers its duration and result.
func (i *Image) recordScanRead(t *task.Task, op *store.Op, run func(*task.Task, *store.Op) error) error {
	blocks, startedAt := getReadBlocks(op), i.scheduler.Now()
	err := run(t, op)
	if err != nil {
		i.store.ReadErrors.Add(1)
	}
	i.slowReads.noteRead(blocks, i.isSlowSince(startedAt), err != nil, i.scheduler.Now())
	return err
}

func getReadBlocks(op *store.Op) rangeset.Range {
	return rangeset.Range{First: op.Offset / block.Size, Count: int64(len(op.Data)) / block.Size}
}

// OverlapsSlowRead reports that the latest read of one of blocks took over half the disk timeout.
func (i *Image) OverlapsSlowRead(blocks rangeset.Range) bool {
	return i.slowReads.blocks.Overlaps(blocks)
}

// isSlowSince reports that over half the disk timeout has passed since startedAt.
func (i *Image) isSlowSince(startedAt time.Duration) bool {
	return i.store.options.DiskTimeout > 0 && i.scheduler.Now()-startedAt > i.store.options.DiskTimeout/2
}

// runSlowRead is Run with a longer timeout. The operations that wait behind op keep theirs.
func (i *Image) runSlowRead(t *task.Task, op *store.Op) error {
	token, isDone := i.ReadStall.Begin(), false
	interval, deadline := i.store.options.DiskTimeout/5, i.scheduler.Now()+(SlowReadTimeoutFactor-1)*i.store.options.DiskTimeout
	var renewToken func()
	renewToken = func() {
		if !isDone && i.scheduler.Now() < deadline {
			i.ReadStall.End(token)
			token = i.ReadStall.Begin()
			i.scheduler.After(interval, renewToken)
		}
	}
	i.scheduler.After(interval, renewToken)
	err := store.RunOp(t, i.file, op)
	isDone = true
	i.ReadStall.End(token)
	return err
}
