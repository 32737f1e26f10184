package replica

import (
	"fmt"
	"sync/atomic"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/imagecheck"
)

// This file connects package imagecheck to the image and the metadata.

// StoreCheckedSnapshot is StoreSnapshot at the clean stop of a replica whose image is checked. No write may be in flight.
func (r *Replica) StoreCheckedSnapshot(t *task.Task) error {
	if err := t.AwaitError(r.SyncImage); err != nil {
		return err
	}
	var info store.Info
	position := r.state.Position
	err := t.Offload(func() (err error) {
		info, err = r.options.Files.Stat(r.paths.Image)
		return err
	})
	if err == nil {
		r.ImageCheck.NoteCleanStop(info, position)
	}
	return r.StoreSnapshot(t)
}

// ListNewestWrites returns the first blocks of the latest writes, newest first.
func (r *Replica) ListNewestWrites() []int64 { return r.state.ListNewestWrites(r.GetBlocks()) }

func (r *Replica) getImageSource() *imagecheck.Source {
	return &imagecheck.Source{
		Blocks: r.GetBlocks(), State: &r.state, MapImage: r.mapImage, MapData: r.MapData, HasPayload: r.image.HasPayload, HasRebooted: !r.loaded.hasTail,
		Examine: func(t *task.Task, blocks rangeset.Range, buffer []byte) []recovery.Copy {
			return r.describeBlocks(t, blocks, buffer, 0, false, &Examination{})
		},
	}
}

// CompareImage follows Load, and is imagecheck.CompareAll for an image of full size.
func (r *Replica) CompareImage(t *task.Task, doneBytes *atomic.Int64) imagecheck.Match {
	if r.loaded.loss != nil {
		return imagecheck.Unproven
	}
	return imagecheck.CompareAll(t, r.getImageSource(), doneBytes)
}

// CompareNewestWrites follows Load, and is imagecheck.CompareNewestWrites.
func (r *Replica) CompareNewestWrites(t *task.Task) imagecheck.Match {
	if r.loaded.loss != nil {
		return imagecheck.Unproven
	}
	return imagecheck.CompareNewestWrites(t, r.getImageSource())
}

// CountSettledWrites follows Load, and is imagecheck.CountSettledWrites.
func (r *Replica) CountSettledWrites(t *task.Task) (heldCount, dataCount int) {
	if r.loaded.loss != nil {
		return 0, 0
	}
	return imagecheck.CountSettledWrites(t, r.getImageSource())
}

// ConfirmImage follows Load, and is imagecheck.ConfirmImage unless the image's change token confirms it.
func (r *Replica) ConfirmImage(t *task.Task, change imagecheck.Change, doneBytes *atomic.Int64, keep imagecheck.KeepFunc) error {
	switch {
	case r.loaded.loss != nil && r.loaded.isLogRolledBack && change == imagecheck.RestoredFile: // The table is open, and may lack the image's blocks.
	case r.loaded.loss != nil && r.state.Table != nil && imagecheck.MayHoldVolume(t, r.getImageSource(), doneBytes):
		return imagecheck.ErrUnusableLog
	case r.loaded.loss != nil && r.loaded.isLogRolledBack:
		return fmt.Errorf("%w; %w", imagecheck.ErrUnrelated, imagecheck.ErrLaterChecksums)
	case r.loaded.loss != nil:
		return imagecheck.ErrNoChecksums
	case !r.ImageCheck.IsUncheckedAtOpen():
		return nil
	}
	err := imagecheck.ConfirmImage(t, r.getImageSource(), change, doneBytes, keep)
	if err != nil && r.loaded.isLogRolledBack {
		return fmt.Errorf("%w; %w", err, imagecheck.ErrLaterChecksums)
	}
	return err
}
