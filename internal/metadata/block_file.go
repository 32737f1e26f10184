package metadata

import (
	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// RunOp submits op to file, and waits for it.
func RunOp(t *task.Task, file store.File, op *store.Op) error {
	t.Await(func(resume func()) {
		op.OnDone = resume
		file.Submit(op)
	})
	return op.Err
}

// readBlock syncs first, because the caller relies on what it reads being durable,
// and a crashed process may have left a write that is not.
func readBlock(t *task.Task, file store.File, index int64) ([]byte, error) {
	if err := RunOp(t, file, &store.Op{Kind: store.Sync}); err != nil {
		return nil, err
	}
	buffer := bufferpool.AllocateAligned(block.Size)
	return buffer, RunOp(t, file, &store.Op{Kind: store.Read, Offset: index * block.Size, Data: buffer})
}

// writeBlock durably overwrites a block in place, which needs no free space.
func writeBlock(t *task.Task, file store.File, index int64, content []byte) error {
	buffer := bufferpool.AllocateAligned(block.Size)
	copy(buffer, content)
	if err := RunOp(t, file, &store.Op{Kind: store.Write, Offset: index * block.Size, Data: buffer}); err != nil {
		return err
	}
	return RunOp(t, file, &store.Op{Kind: store.Sync})
}
