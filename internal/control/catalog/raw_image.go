package catalog

import (
	"cmp"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/imageformat"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// checkRawImage fails if the file at path, which has size bytes, has the header of another format.
func checkRawImage(t *task.Task, path string, file store.File, size int64) error {
	if size < imageformat.SampleSize {
		return nil // No volume is that small.
	}
	sampleOffset := size - imageformat.SampleSize
	head := store.Op{Kind: store.Read, Data: bufferpool.AllocateAligned(block.Size)}
	tail := store.Op{Kind: store.Read, Offset: sampleOffset / block.Size * block.Size}
	tail.Data = bufferpool.AllocateAligned(int(size-tail.Offset+block.Size-1) / block.Size * block.Size)
	if err := cmp.Or(store.RunOp(t, file, &head), store.RunOp(t, file, &tail)); err != nil {
		return nil // The adoption reads every block, and names an unreadable one.
	}
	if container, isRecognized := imageformat.Detect(head.Data, tail.Data[:size-tail.Offset]); isRecognized {
		return container.Refuse(path)
	}
	return nil
}
