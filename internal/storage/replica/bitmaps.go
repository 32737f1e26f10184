package replica

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/volumestate"
)

// This file records the extents that have changed since each backup.
//
// Each record marks every bitmap, both when it is appended and when it is replayed. So only checkpoints store bitmaps,
// and any stored bitmap is complete once the log is replayed. A replica that may have missed a record forgets its
// bitmaps.

// GetBitmaps returns the description of each bitmap.
func (r *Replica) GetBitmaps() volumestate.Bitmaps { return r.state.Bitmaps }

// GetChangedExtents returns the bitmap at index. The caller must not change it, nor use it after a wait.
func (r *Replica) GetChangedExtents(index int) *rangeset.Set { return &r.state.Changed[index].Set }

// MarkChanged adds blocks to every bitmap. The next checkpoint stores that.
func (r *Replica) MarkChanged(blocks rangeset.Range) {
	if !r.hasBitmaps {
		return
	}
	extents := block.FindExtents(blocks.First*block.Size, blocks.Count*block.Size)
	for index := range r.state.Bitmaps {
		if r.state.Bitmaps[index].Name != "" {
			r.state.Changed[index].Add(extents)
		}
	}
}

// MarkChangedSet is MarkChanged for a set of blocks.
func (r *Replica) MarkChangedSet(blocks *rangeset.Set) {
	if r.hasBitmaps {
		for run := range blocks.Runs(r.GetBlocks()) {
			r.MarkChanged(run)
		}
	}
}

// SetBitmap replaces the bitmap at index, or with the zero value deletes it. The next checkpoint stores that.
// A new bitmap holds the blocks of the records that are not closed, since their content may still change.
func (r *Replica) SetBitmap(index int, bitmap volumestate.Bitmap) {
	r.state.Bitmaps[index] = bitmap
	r.state.Changed[index].Clear()
	r.hasBitmaps = r.state.Bitmaps != volumestate.Bitmaps{}
	r.MarkChangedSet(&r.open.blocks)
	for _, record := range r.pending.Items() {
		r.MarkChanged(record.blocks)
	}
}

// CopyBitmap gives the bitmap at index the peer's extents within bounds. If the bitmap is new, all others count as
// changed.
func (r *Replica) CopyBitmap(index int, bitmap volumestate.Bitmap, bounds rangeset.Range, extents *rangeset.Set) {
	changed := &r.state.Changed[index]
	if r.state.Bitmaps[index] != bitmap {
		r.SetBitmap(index, bitmap)
		changed.Add(block.FindExtents(0, bitmap.Size))
	}
	changed.Remove(bounds)
	for run := range extents.Runs(bounds) {
		changed.Add(run)
	}
}

// ForgetBitmaps deletes every bitmap. That is durable after the next Sync.
func (r *Replica) ForgetBitmaps() { r.commitEntry(entry{kind: kindForgetBitmaps}) }

func (r *Replica) clearBitmaps() {
	r.state.Bitmaps, r.hasBitmaps = volumestate.Bitmaps{}, false
	for index := range r.state.Changed {
		r.state.Changed[index].Clear()
	}
}
