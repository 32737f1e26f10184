package replica

import (
	"twindisk/internal/eventloop"
	"twindisk/internal/store"
)

// This file lets a replica take part in connections although its image cannot be opened, so that the node serves its other volumes.

// offlineImage stands for an image that has no unsynced write. Every operation that needs its content fails.
type offlineImage struct {
	executor eventloop.Executor
	err      error
}

func (f offlineImage) Submit(op *store.Op) {
	op.Err = f.err
	if op.Kind == store.Sync {
		op.Err = nil
	}
	f.executor.Post(op.OnDone)
}

func (offlineImage) Close() error { return nil }

// GetOfflineCause returns why the image could not be opened, or nil. It does not change after OpenFiles, so any goroutine may call it.
func (r *Replica) GetOfflineCause() error { return r.offlineCause }

// mayStayOffline follows the loading of the metadata. The image must hold every recorded write durably.
func (r *Replica) mayStayOffline() bool {
	return r.loaded.hasTail && r.state.versions.blocks.IsEmpty() &&
		r.state.collectRecords(func(r *record) bool { return r.state != synced }).IsEmpty()
}
