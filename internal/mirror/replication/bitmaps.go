package replication

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/volumestate"
)

// This file starts, deletes and replicates the bitmaps of changed extents.
//
// Each replica marks its own bitmaps. The primary copies one to the secondary when it starts, and at the end of a
// resync. No step needs to be atomic or repeated: a replica has a complete bitmap or none, and none costs only a full
// backup.

// maxPartRunCount keeps a bitmapPart below the size limit of a frame, and its turn short.
const maxPartRunCount = 4096

// allExtents covers the largest volume.
var allExtents = block.FindExtents(0, 1<<32*block.Size)

// bitmapPart is the payload of a wire.Bitmap.
type bitmapPart struct {
	Index  int                `json:"index"`
	Bitmap volumestate.Bitmap `json:"bitmap"`
	// Extents is the encoded set of the changed extents within Bounds.
	Extents []byte         `json:"extents"`
	Bounds  rangeset.Range `json:"bounds"`
	IsLast  bool           `json:"is_last"`
}

// ListBitmaps implements block.BitmapStore.
func (v *Volume) ListBitmaps() (bitmaps []block.Bitmap) {
	v.markReportedBlocks() // The peer may have sent a report since a bitmap has started.
	for index, stored := range v.Replica.GetBitmaps() {
		if stored.Name == "" {
			continue
		}
		extents := v.Replica.GetChangedExtents(index).Clone()
		if addedBytes := v.Size() - stored.Size; addedBytes > 0 && !faultpoint.IsActive("bitmap-omits-growth") {
			extents.Add(block.FindExtents(stored.Size, addedBytes))
		}
		creationTime := time.UnixMilli(stored.CreationTime).UTC()
		bitmaps = append(bitmaps, block.Bitmap{Name: stored.Name, CreationTime: creationTime, Extents: extents})
	}
	return bitmaps
}

// findBitmap returns -1 unless a bitmap has name. The name of an unused index is empty.
func (v *Volume) findBitmap(name string) int {
	bitmaps := v.Replica.GetBitmaps()
	return slices.IndexFunc(bitmaps[:], func(stored volumestate.Bitmap) bool { return stored.Name == name })
}

// StartBitmap implements block.BitmapStore.
func (v *Volume) StartBitmap(name string, done func(error)) {
	v.runWhileServing(done, func(t *task.Task) error {
		index := v.findBitmap("")
		if v.findBitmap(name) >= 0 {
			return fmt.Errorf("volume %s already has a bitmap %s: delete it, or choose another name", v.name, name)
		} else if index < 0 {
			return fmt.Errorf("volume %s has the maximum of %d bitmaps: see `twindisk volume bitmap list`, and delete one",
				v.name, volumestate.MaxBitmapCount)
		}
		added := volumestate.Bitmap{Name: name, CreationTime: v.shared.WallClock().UnixMilli(), Size: v.Size()}
		return v.replaceBitmap(t, index, added)
	})
}

// DeleteBitmap implements block.BitmapStore.
func (v *Volume) DeleteBitmap(name string, done func(error)) {
	v.runWhileServing(done, func(t *task.Task) error {
		if index := v.findBitmap(name); index >= 0 {
			return v.replaceBitmap(t, index, volumestate.Bitmap{})
		}
		return nil
	})
}

// runWhileServing holds or refuses body like a guest's request.
func (v *Volume) runWhileServing(done func(error), body func(t *task.Task) error) {
	v.Go(func(t *task.Task) {
		if t.WaitUntil(&v.changed, func() bool { return v.isServing() || v.policy.Refusing }); v.policy.Refusing {
			done(v.getRefusal())
		} else {
			v.startActiveTask(func(t *task.Task) { done(body(t)) })
		}
	})
}

func (v *Volume) replaceBitmap(t *task.Task, index int, bitmap volumestate.Bitmap) error {
	v.Replica.SetBitmap(index, bitmap)
	v.Replica.MarkChangedSet(&v.comparison.peerOpen)
	if bitmap.Name != "" && !faultpoint.IsActive("new-bitmap-omits-undecided") {
		v.markReportedBlocks()
		v.Replica.MarkChangedSet(&v.referredBlocks)
		v.referredBlocks.Clear()
	}
	_, err := v.Replica.Checkpoint(t)
	_ = v.sendBitmap(t, index, allExtents) // After an error, the next connection sends it.
	return err
}

// markReportedBlocks marks the blocks with a report of divergence.Undecided. Each node serves its own copy of those.
func (v *Volume) markReportedBlocks() {
	for _, report := range v.listUndecidedReports(v.GetBlocks()) {
		v.Replica.MarkChanged(rangeset.Range{First: report.FirstBlock, Count: report.BlockCount})
	}
}

// markUnrecordedChanges durably marks on both nodes the blocks whose content can change without a record: through an
// operator's choice, or while that is missing, through a failover.
func (r *reconciliation) markUnrecordedChanges(t *task.Task, runs []plannedRun) error {
	v, blocks, hasMarks := r.volume, r.job.Blocks, false
	for _, run := range runs {
		isReferred := run.verdict == refer && !faultpoint.IsActive("bitmap-omits-undecided-block")
		isChosen := run.acceptsLoss || run.verdict == useSource && run.cause == divergence.Undecided
		if r.job.DryRun || !isReferred && (!isChosen || faultpoint.IsActive("bitmap-omits-chosen-copy")) {
			continue
		}
		if v.Replica.MarkChanged(run.blocks); isReferred {
			v.referredBlocks.Add(run.blocks)
		}
		hasMarks = true
	}
	if !hasMarks || v.Replica.GetBitmaps() == (volumestate.Bitmaps{}) {
		return nil
	}
	if _, err := v.Replica.Checkpoint(t); err != nil {
		return err
	}
	return v.sendBitmaps(t, block.FindExtents(blocks.First*block.Size, blocks.Count*block.Size))
}

func (v *Volume) sendBitmaps(t *task.Task, bounds rangeset.Range) (err error) {
	for index := 0; index < volumestate.MaxBitmapCount && err == nil; index++ {
		err = v.sendBitmap(t, index, bounds)
	}
	return err
}

// sendBitmap gives a linked secondary the extents within bounds of the bitmap at index, or its deletion.
//
// Each part is encoded in the turn that queues it. So it has the marks of all earlier frames, and later frames add
// theirs.
func (v *Volume) sendBitmap(t *task.Task, index int, bounds rangeset.Range) error {
	c := v.caller
	for c != nil && bounds.Count > 0 {
		part := bitmapPart{Index: index, Bitmap: v.Replica.GetBitmaps()[index], Bounds: bounds, IsLast: true}
		var extents rangeset.Set
		runCount := 0
		for run := range v.Replica.GetChangedExtents(index).Runs(bounds) {
			if runCount++; runCount > maxPartRunCount {
				part.Bounds, part.IsLast = rangeset.Between(bounds.First, run.First), false
				break
			}
			extents.Add(run)
		}
		part.Extents, bounds = extents.Encode(), rangeset.Between(part.Bounds.End(), bounds.End())
		payload, err := json.Marshal(part)
		if err == nil {
			_, err = c.run(t, wire.Header{Type: wire.Bitmap}, nil, payload)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func decodeBitmapPart(payload []byte) (part bitmapPart, extents *rangeset.Set, err error) {
	if err := json.Unmarshal(payload, &part); err != nil {
		return part, nil, err
	}
	isInRange := func(value, limit int64) bool { return 0 <= value && value <= limit }
	if !isInRange(int64(part.Index), volumestate.MaxBitmapCount-1) ||
		!isInRange(part.Bitmap.Size, allExtents.Count*block.ExtentSize) ||
		!isInRange(part.Bounds.First, allExtents.Count) ||
		!isInRange(part.Bounds.Count, allExtents.Count-part.Bounds.First) {
		return part, nil, fmt.Errorf("index %d, size %d or bounds %v of a bitmap are out of range",
			part.Index, part.Bitmap.Size, part.Bounds)
	}
	extents, err = rangeset.Decode(part.Extents)
	return part, extents, err
}

// copyBitmap is the secondary's part of sendBitmap.
func (s *secondary) copyBitmap(request *peerRequest) {
	part, extents, err := decodeBitmapPart(request.body)
	if err != nil {
		s.link.fail(err)
		s.release(request)
		return
	}
	s.volume.Replica.CopyBitmap(part.Index, part.Bitmap, part.Bounds, extents)
	s.volume.Go(func(t *task.Task) {
		if part.IsLast {
			_, err = s.volume.Replica.Checkpoint(t)
		}
		request.onSynced(err)
	})
}
