package metadata

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// writeDurably writes and syncs content, which comes from padToBlocks.
func writeDurably(t *task.Task, file store.File, offset int64, content []byte) error {
	if err := store.RunOp(t, file, &store.Op{Kind: store.Write, Offset: offset, Data: content}); err != nil {
		return err
	}
	return store.RunOp(t, file, &store.Op{Kind: store.Sync})
}

func roundUpToBlocks(size int) int { return (size + block.Size - 1) / block.Size * block.Size }

// padToBlocks returns a copy of content that is fit for direct I/O.
func padToBlocks(content []byte) []byte {
	buffer := bufferpool.AllocateAligned(roundUpToBlocks(len(content)))
	copy(buffer, content)
	return buffer
}
