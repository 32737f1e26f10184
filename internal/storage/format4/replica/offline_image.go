package replica

import "twindisk/internal/platform/store"

// This file lets a replica take part in connections although its image cannot be opened, so that the node serves its other volumes.

// offlineImage fails every operation, except a sync that covers no write. So the
// writes that an earlier process has left unsynced count as those of a failed sync.
type offlineImage struct{ replica *Replica }

func (f offlineImage) Submit(op *store.Op) {
	op.Err = f.replica.offlineCause
	if op.Kind == store.Sync && !f.replica.state.HasUnsyncedRecords() {
		op.Err = nil
	}
	f.replica.Post(op.OnDone)
}

func (offlineImage) Close() error { return nil }

// GetOfflineCause returns why the image could not be opened, or nil. It does not change after OpenFiles, so any goroutine may call it.
func (r *Replica) GetOfflineCause() error { return r.offlineCause }
