package replication

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
)

// This file guards the jobs of an adoption. The origin's checksums are stored before any block is copied, so they show
// a later write by another program. Neither copy may then overwrite the other, since either may be the only good one.

// ErrOriginChanged ends a Job with an Origin before it has changed anything.
var ErrOriginChanged = errors.New("the adopted image has changed")

// checkOrigin follows the examination of the origin's copy.
func (r *reconciliation) checkOrigin() error {
	if r.job.Origin == nil {
		return nil
	}
	index := slices.IndexFunc(r.copies[r.getSide(*r.job.Origin)], func(found replica.Copy) bool {
		return !found.IsUnreadable && found.Stored != checksum.Unknown && found.Stored != found.Content
	})
	if index >= 0 {
		return fmt.Errorf("%w: block %d does not match its checksum", ErrOriginChanged, r.job.Blocks.First+int64(index))
	}
	return nil
}

// storeOriginSums runs a job with ChecksumsOrigin.
func (r *reconciliation) storeOriginSums(t *task.Task, memory *scanMemory) (outcome Outcome, err error) {
	copies := r.volume.examine(t, r.job.Blocks, r.job.Buffer, r.job.Seed, r.job.MayDecline, memory)
	if copies == nil {
		return outcome, ErrSlowBlocks
	}
	r.copies[local] = copies
	if err := r.checkOrigin(); err != nil {
		return outcome, err
	}
	var missing rangeset.Set
	for index, found := range copies {
		blocks := rangeset.Range{First: r.job.Blocks.First + int64(index), Count: 1}
		r.sums[local][index] = found.Content
		if found.IsUnreadable {
			outcome.Unsettled = append(outcome.Unsettled, blocks)
		} else if found.Stored == checksum.Unknown {
			missing.Add(blocks)
		}
	}
	for blocks := range missing.Runs(r.job.Blocks) {
		if err := r.settle(t, local, plannedRun{blocks: blocks}, nil); err != nil {
			return outcome, err
		}
	}
	return outcome, nil
}
