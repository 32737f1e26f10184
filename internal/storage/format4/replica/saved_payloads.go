package replica

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/recovery"
)

// This file stores the blocks that package payload saves beyond their release, and writes them once the image is found to lack them.

// storeReplayState is payload.Options.StoreState.
func (r *Replica) storeReplayState(t *task.Task) error {
	r.snapshots.isRequested = true
	if r.failure != nil {
		return r.failure
	}
	return r.StoreSnapshot(t) // After an error, StoreProgress tries again.
}

// savePayloadsForOriginal precedes a replay, and the first snapshot that names the image. Unless that
// is known to be the file for which the payloads were logged, that one may return. It reports whether it has saved any.
func (r *Replica) savePayloadsForOriginal() (hasSaved bool) {
	if len(r.image.ListPayloads()) == 0 || r.offlineCause != nil || store.ParseImageIdentity(r.loaded.image.Identity).Matches(r.ImageCheck.Opened) {
		return false
	}
	r.image.SaveLoaded()
	return true
}

// restoreSavedBlocks follows a read of blocks into buffer, which copies describes. It reports whether the image may have changed.
func (r *Replica) restoreSavedBlocks(t *task.Task, blocks rangeset.Range, buffer []byte, copies []recovery.Copy) (hasChanged bool) {
	if !r.image.HasSaved() {
		return false
	}
	sums := make([]checksum.Sum, blocks.Count)
	if hasReadError := r.lookUpSums(t, &checksum.Lookup{}, blocks.First, sums); hasReadError {
		return false
	}
	for offset, required := range sums {
		// The table lacks the checksum of a later write whose end a power loss has erased.
		single := rangeset.Range{First: blocks.First + int64(offset), Count: 1}
		if !copies[offset].IsUnreadable && !r.overlapsInterrupted(single) {
			hasChanged = r.image.RestoreSaved(t, single.First, buffer[offset*block.Size:][:block.Size], required) || hasChanged
		}
	}
	return hasChanged
}

// forgetSavedBlocks follows a merge, after which the peer has every block that got a verdict.
func (r *Replica) forgetSavedBlocks(undecided *rangeset.Set) {
	for _, saved := range r.image.ListSaved() {
		if !undecided.Contains(saved.Index) {
			r.image.ForgetSaved(rangeset.Range{First: saved.Index, Count: 1})
			r.snapshots.isRequested = true
		}
	}
}
