package replica

import (
	"slices"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/recovery"
	"twindisk/internal/store"
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

// This file tells when the image may lack synced writes that no log names: after a start, unless the kernel
// confirms that the image is unchanged since a clean stop, and after a mismatch. Package verify then reads it.

// imageCheck is what a process knows about the image.
type imageCheck struct {
	// opened describes the image before this process has written it.
	opened            store.Info
	isUncheckedAtOpen bool
	// finalToken is the image's change token at a clean stop, which was read at finalPosition.
	finalToken    string
	finalPosition writelog.Position
	// mismatched holds the blocks whose latest examination found an unexplained mismatch.
	mismatched rangeset.Set
}

// getChangeToken returns the token for a snapshot at position.
func (c *imageCheck) getChangeToken(position writelog.Position) string {
	if position != c.finalPosition {
		return ""
	}
	return c.finalToken
}

// checkCleanStop ends Load. A snapshot of the image's file system restores its change time
// too, so the token counts only if the log has no later position.
func (r *Replica) checkCleanStop(stored *snapshot) {
	isUnchanged := stored.ChangeToken != "" && stored.ChangeToken == r.check.opened.ChangeToken && stored.Position == r.state.Position
	r.check.isUncheckedAtOpen = !isUnchanged && !faultpoint.IsActive("skip-image-check")
}

// IsUncheckedAtOpen reports that the image may have changed while the replica was closed.
func (r *Replica) IsUncheckedAtOpen() bool { return r.check.isUncheckedAtOpen }

// StoreCheckedSnapshot is StoreSnapshot at the clean stop of a replica whose image is checked. No write may be in flight.
func (r *Replica) StoreCheckedSnapshot(t *task.Task) error {
	if err := t.AwaitError(r.SyncImage); err != nil {
		return err
	}
	var info store.Info
	position := r.state.Position
	err := t.Offload(func() (err error) {
		info, err = r.options.Files.Stat(r.paths.Image)
		return err
	})
	// The path may lead to another image by now.
	if err == nil && info.Instance == r.check.opened.Instance {
		r.check.finalToken, r.check.finalPosition = info.ChangeToken, position
	}
	return r.StoreSnapshot(t)
}

// noteExamined calls OnMismatch. A block that stays bad causes one call, until an examination finds it good.
func (r *Replica) noteExamined(blocks rangeset.Range, copies []recovery.Copy) {
	if r.OnMismatch == nil {
		return
	}
	hadMismatch, hasNewMismatch := r.check.mismatched.Overlaps(blocks), false
	for offset := range copies {
		found, examined := &copies[offset], rangeset.Range{First: blocks.First + int64(offset), Count: 1}
		switch {
		case found.IsUnreadable || found.Stored == checksum.Unknown:
		case found.Actual == found.Stored:
			if hadMismatch {
				r.check.mismatched.Remove(examined)
			}
		case !r.check.mismatched.Contains(examined.First) && !isMismatchExplained(found):
			r.check.mismatched.Add(examined)
			hasNewMismatch = true
		}
	}
	if hasNewMismatch {
		r.OnMismatch(blocks)
	}
}

// isMismatchExplained reports an interrupted write, an earlier verdict, or a block that awaits a comparison.
func isMismatchExplained(found *recovery.Copy) bool {
	isInterrupted := func(v recovery.Version) bool { return v.Outcome != recovery.Applied }
	return found.Sets&^blockset.Dirty != 0 || slices.ContainsFunc(found.Versions, isInterrupted)
}

// ListNewestWrites returns the first blocks of the latest writes, newest first.
func (r *Replica) ListNewestWrites() []int64 { return r.state.ListNewestWrites(r.GetBlocks()) }
