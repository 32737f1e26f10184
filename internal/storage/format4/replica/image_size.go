package replica

import (
	"sort"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// This file tells how much of an image is initialized, and keeps a thick one allocated.

// GetInitializedSize follows Load, and returns the largest size that the volume has had, up to where its zeroing has come.
// It is 0 if the metadata is lost or of format 1.
func (r *Replica) GetInitializedSize() int64 {
	if r.loaded.loss != nil || r.loaded.isFormat1 {
		return 0
	}
	// A growth makes the added checksums unknown, and zeroes the blocks in ascending order. A rejected block may lack its checksum too.
	table, storedCount := r.state.Table, r.state.Bounds.Count-r.loaded.missedGrowth.Count
	if storedCount == 0 || !table.HasUnknown(storedCount-1, 1) {
		return storedCount * block.Size
	}
	return int64(sort.Search(int(storedCount), func(index int) bool { return table.HasUnknown(0, int64(index)+1) })) * block.Size
}

// HasAdoptedContent follows Load, and reports that the replica has received the size bytes of its peer's adopted image:
// each of their blocks has a checksum, or a guest has written without the peer, which it can only after the adoption.
func (r *Replica) HasAdoptedContent(size int64) bool {
	if r.loaded.loss != nil || r.loaded.isFormat1 {
		return false
	}
	return r.HasServedAlone() || !r.IsIncomplete() && !r.state.Table.HasUnknown(0, size/block.Size)
}

// ReserveImage allocates the holes of an image file from offset to end. It changes no content, so guests may write meanwhile.
func (r *Replica) ReserveImage(t *task.Task, offset, end int64) error {
	const stepBytes = 64 << 20
	for ; offset < end; offset += stepBytes {
		if err := r.runOnImage(t, &store.Op{Kind: store.Allocate, Offset: offset, Length: min(stepBytes, end-offset)}); err != nil {
			return err
		}
	}
	return nil
}
