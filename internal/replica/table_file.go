package replica

import (
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// tableFile delays the writes of checksum pages until the writes that they describe are
// synced. So after a power loss, the table has no checksum of a write that may be undone.
type tableFile struct {
	store.File
	replica *Replica
}

func (f tableFile) Submit(op *store.Op) {
	r := f.replica
	if op.Kind != store.Write || r.log == nil {
		f.File.Submit(op)
		return
	}
	makeDurable := r.syncAll
	if r.state.IsReplaying {
		makeDurable = r.commit // A replay puts only synced writes into the table, but only the tail may have their entries.
	}
	r.startTask(func(t *task.Task) {
		if op.Err = makeDurable(t); op.Err != nil {
			r.Post(op.OnDone)
		} else {
			f.File.Submit(op)
		}
	})
}
