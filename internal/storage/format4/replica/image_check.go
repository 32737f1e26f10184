package replica

import (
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
		Blocks: r.GetBlocks(), State: &r.state, MapImage: r.mapImage, HasPayload: r.image.HasPayload,
		Examine: func(t *task.Task, blocks rangeset.Range, buffer []byte) []recovery.Copy {
			return r.describeBlocks(t, blocks, buffer, 0, false, &Examination{})
		},
	}
}
