package pair

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/catalog"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// This file gives the catalog its access to a volume's files.

var errImageReopened = errors.New("the image of an offline volume is back")

func (p *Pair) getPaths(id uint64, imagePath string) replica.Paths {
	return replica.Paths{Image: imagePath, MetadataPrefix: p.getMetadataPath(fmt.Sprintf("volumes/%016x", id))}
}

func (o catalogOwner) ListMetadataPaths(id uint64) []string {
	return o.pair.getPaths(id, "").ListMetadata()
}

func (o catalogOwner) ReadImageFile(t *task.Task, id uint64) (_ volumestate.ImageFile, sizeBytes int64, err error) {
	p := o.pair
	return p.shared.Store.ReadImageFile(t, p.Scheduler, id, p.getPaths(id, "").MetadataPrefix)
}

func (o catalogOwner) OpenFiles(t *task.Task, entry catalog.Entry, image catalog.Image) (_ catalog.Volume, imageSize int64, err error) {
	p := o.pair
	v := &volume{pair: p, entry: entry, imagePath: image.Path}
	v.Volume = replication.New(p.shared, p.AcquireVolumeLoop(entry.ID), entry.ID, entry.Name, p.getPaths(entry.ID, image.Path))
	v.Replica.Image.IsThick = entry.Provisioning == admin.Thick
	// The other volumes need this node.
	mayBeOffline := p.isStarting() && entry.ReadySize > 0
	err = p.runOnVolume(t, v, func(t *task.Task) (err error) {
		if err = image.LookupErr; err == nil {
			err = v.Replica.Image.Open(t, !image.IsNamed)
		}
		if err != nil && mayBeOffline {
			v.offlineCause = err
			v.Replica.Image.SetOffline(err)
			return nil
		} else if err != nil {
			return err
		}
		// After an error, the image is unchecked.
		_ = t.Offload(func() (err error) { v.ImageCheck.Opened, err = p.options.Files.Stat(image.Path); return err })
		imageSize, err = v.Replica.Image.GetSize(t)
		return err
	})
	if err != nil {
		return nil, 0, errors.Join(err, p.closeVolume(t, v))
	}
	return v, imageSize, nil
}

func (v *volume) getLayout(size int64) replica.Layout {
	self := v.pair.options.Self
	layout := replica.Layout{SizeBytes: size, IsSparse: v.entry.Provisioning == admin.Sparse, IsUnused: v.entry.ReadySize == 0}
	layout.IsUnfinished = v.entry.IsUnfinishedOn(self) || v.entry.IsImporting
	if v.entry.Paths[self] == "" {
		layout.Image = volumestate.ImageFile{Name: filepath.Base(v.imagePath), Identity: v.ImageCheck.Opened.GetImageIdentity()}
	}
	return layout
}

func (v *volume) CreateReplica(t *task.Task, size int64, creation catalog.Creation) error {
	if v.entry.ReadySize > 0 && v.entry.Identities[v.pair.options.Self] != "" {
		v.pair.reportLostData("has found no metadata of volume " + v.entry.Name)
	}
	layout := v.getLayout(size)
	layout.HasForeignContent = creation.HasForeignContent
	err := v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Replica.Create(t, layout, creation.Condition, creation.ErasesImage) })
	if err != nil {
		return err
	}
	return v.pair.watchImage(t, v, true)
}

func (v *volume) AllocateImage(t *task.Task) error {
	size := v.entry.Size
	return v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Replica.Image.WriteZeros(t, size, v.pair.isCancelled.Load) })
}

func (v *volume) OpenReplica(t *task.Task, size int64) error {
	layout := v.getLayout(size)
	return v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Replica.Open(t, layout) })
}

func (v *volume) GetHistory(t *task.Task) (history replica.History) {
	_ = v.pair.runOnVolume(t, v, func(*task.Task) error { history = v.Replica.GetHistory(); return nil })
	return history
}

func (v *volume) RunOnImage(t *task.Task, op *store.Op) error {
	return v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Replica.Image.RunThroughPayloads(t, op) })
}

func (v *volume) RecoverReplica(t *task.Task, isReplaced bool) error {
	if isReplaced {
		v.pair.reportLostData("has found a missing or different image of volume " + v.entry.Name)
	}
	size := v.entry.Size
	err := v.pair.runOnVolume(t, v, func(t *task.Task) error {
		if isReplaced {
			if err := v.Replica.SetCondition(t, volumestate.ImageReplaced); err != nil {
				return err
			}
		}
		return v.Replica.ApplyMissedGrowth(t, size)
	})
	if err != nil {
		return err
	}
	return v.pair.watchImage(t, v, false)
}

func (v *volume) ReopenImage(t *task.Task, isReplaced bool) error {
	p := v.pair
	if isReplaced {
		p.reportLostData("has found a different image of volume " + v.entry.Name)
		p.endSession(errImageReopened)
	}
	err := p.runOnVolume(t, v, func(t *task.Task) error {
		if isReplaced {
			v.Detach()
			if err := v.SetCondition(t, volumestate.ImageReplaced); err != nil {
				return err
			}
		}
		err := v.Replica.Image.Open(t, false)
		if err == nil {
			_ = v.Replica.WriteBack(t) // It retries by itself, and a stop reports what is left.
		}
		return err
	})
	if p.applyConditions(); err != nil {
		return err
	}
	v.offlineCause = nil
	p.endSession(errImageReopened) // Only a connection starts its comparison.
	return nil
}

func (v *volume) ResizeReplica(t *task.Task, size int64, isZeroed bool) error {
	return v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Resize(t, size, isZeroed) })
}

func (v *volume) MarkIncomplete(t *task.Task) error {
	return v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.SetCondition(t, volumestate.NeverCopied) })
}

func (v *volume) Publish(entry catalog.Entry) {
	p := v.pair
	index, found := p.searchVolume(entry.ID)
	if entry.IsFinished() && (!found || !v.entry.IsFinished()) {
		v.Post(v.Replica.MarkFinished)
	}
	if v.entry = entry; !found {
		p.volumes = slices.Insert(p.volumes, index, v)
		policy := p.policy
		v.Post(func() { v.SetPolicy(policy) })
		p.handleNewVolume()
	}
}

func (v *volume) CloseReplica(t *task.Task) error { return v.pair.closeVolume(t, v) }
