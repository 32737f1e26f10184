package metadata

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// RunOp submits op to file, and waits for it.
func RunOp(t *task.Task, file store.File, op *store.Op) error {
	t.Await(func(resume func()) {
		op.OnDone = resume
		file.Submit(op)
	})
	return op.Err
}

// writeDurably writes and syncs content, which comes from padToBlocks.
func writeDurably(t *task.Task, file store.File, offset int64, content []byte) error {
	if err := RunOp(t, file, &store.Op{Kind: store.Write, Offset: offset, Data: content}); err != nil {
		return err
	}
	return RunOp(t, file, &store.Op{Kind: store.Sync})
}

func roundUpToBlocks(size int) int { return (size + block.Size - 1) / block.Size * block.Size }

// padToBlocks returns a copy of content that is fit for direct I/O.
func padToBlocks(content []byte) []byte {
	buffer := bufferpool.AllocateAligned(roundUpToBlocks(len(content)))
	copy(buffer, content)
	return buffer
}
