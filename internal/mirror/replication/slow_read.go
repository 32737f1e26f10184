package replication

import (
	"errors"
	"fmt"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/wire"
)

// This file serves a guest's read of blocks that the local disk reads slowly. Like a scan, it must not add up slow
// reads under one lock. So the peer supplies the content, and the repair follows with one lock for each block.

const (
	// Within peerReturnPeriod after the end of a link, a read of slow blocks waits up to peerWaitTimeout for the next one.
	peerReturnPeriod, peerWaitTimeout = time.Minute, 10 * time.Second
	// maxPeerWaitCount bounds those waits for one read, and for the repair of one block.
	maxPeerWaitCount = 4
)

// awaitPeer reports whether the volume serves with a link before peerWaitTimeout has passed or isCancelled returns true.
func (v *Volume) awaitPeer(t *task.Task, isCancelled func() bool) bool {
	return v.pollUntil(t, func() bool { return isCancelled() || v.caller != nil && v.isServing() }) && !isCancelled()
}

// pollUntil reports whether predicate holds before peerWaitTimeout has passed.
func (v *Volume) pollUntil(t *task.Task, predicate func() bool) bool {
	for deadline := v.Now() + peerWaitTimeout; v.Now() < deadline; t.Sleep(leasePollInterval) {
		if predicate() {
			return true
		}
	}
	return false
}

// readFromPeer fills buffer with the locked blocks, and reports whether the local checksums prove it.
// It changes neither copy, and reads locally only the blocks that the peer cannot read, or for which it has other content.
func (v *Volume) readFromPeer(t *task.Task, c *caller, blocks rangeset.Range, buffer []byte) bool {
	if v.isUndecided(blocks) {
		return false
	}
	err := fetchInto(t, c, blocks, buffer)
	if err != nil && blocks.Count == 1 {
		return false
	}
	for index := blocks.First; err != nil && index < blocks.End(); index++ {
		single := rangeset.Range{First: index, Count: 1}
		content := sliceBlocks(buffer, blocks.First, single)
		if blockErr := fetchInto(t, c, single, content); isLinkError(blockErr) || blockErr != nil && v.Replica.Image.ReadUnchecked(t, index, content) != nil {
			return false
		}
	}
	for _, index := range v.Replica.FindMismatches(t, blocks, buffer) {
		if v.Replica.Image.ReadUnchecked(t, index, sliceBlocks(buffer, blocks.First, rangeset.Range{First: index, Count: 1})) != nil {
			return false
		}
	}
	return len(v.Replica.FindMismatches(t, blocks, buffer)) == 0 && v.caller == c && !v.isUndecided(blocks)
}

// fetchInto copies the peer's content of blocks to buffer.
func fetchInto(t *task.Task, c *caller, blocks rangeset.Range, buffer []byte) error {
	content, err := c.run(t, wire.Header{Type: wire.Fetch, Blocks: blocks}, nil, nil)
	if err == nil && len(content) != int(blocks.Count)*block.Size {
		return fmt.Errorf("the peer has sent %d bytes for %d blocks", len(content), blocks.Count)
	}
	copy(buffer, content)
	return err
}

// reportSlowReadError reports the failed read of op before a write can replace the sector, such as the partial write that op may be.
// Only the repair can tell which of several blocks have failed.
func (v *Volume) reportSlowReadError(t *task.Task, op *operation) {
	if !op.hasReadError || op.readBlocks.Count > 1 {
		return
	}
	reports := []divergence.Report{v.newReport(op.readBlocks, divergence.ReadError, &v.shared.Self, false)}
	if v.shared.BeforeRepair != nil {
		v.shared.BeforeRepair(t, reports)
	}
	v.report(reports)
}

// startBlockwiseRepair reconciles blocks one at a time, in the background. If the peer stays away, the next read or verify does.
// hasUnreportedError means that a read of blocks has failed. If no block fails again, as when a write has healed the sector
// or the repair is interrupted, all of them are reported.
func (v *Volume) startBlockwiseRepair(blocks rangeset.Range, hasUnreportedError bool) {
	v.Go(func(t *task.Task) {
		job := Job{Buffer: bufferpool.AllocateAligned(block.Size), Seed: uint64(v.Now()), isForGuest: true}
		hasEnded := true
		for index := blocks.First; hasEnded && index < blocks.End(); index++ {
			job.Blocks = rangeset.Range{First: index, Count: 1}
			var reports []divergence.Report
			reports, hasEnded = v.reconcileWithPeer(t, job)
			hasUnreportedError = hasUnreportedError && len(reports) == 0
		}
		if hasUnreportedError {
			report := v.newReport(blocks, divergence.ReadError, &v.shared.Self, hasEnded)
			report.Coarse = true
			v.report([]divergence.Report{report})
		}
	})
}

// reconcileWithPeer repeats job while its link ends, and returns its reports. It yields to a pause, which waits for every Job.
func (v *Volume) reconcileWithPeer(t *task.Task, job Job) (reports []divergence.Report, hasEnded bool) {
	for range maxPeerWaitCount {
		if !v.awaitPeer(t, func() bool { return v.policy.Refusing || v.policy.Paused }) {
			return reports, false
		}
		c := v.caller
		outcome, err := v.Reconcile(t, job)
		reports = append(reports, outcome.Reports...)
		if errors.Is(err, ErrPeerFailure) {
			c.fail(err)
		}
		if !isLinkError(err) {
			return reports, err == nil
		}
	}
	return reports, false
}
