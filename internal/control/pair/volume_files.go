package pair

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/catalog"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/writelog"
)

// This file gives the catalog its access to a volume's files.

func (p *Pair) getPaths(id uint64, imagePath string) replica.Paths {
	return replica.Paths{Image: imagePath, MetadataPrefix: p.getMetadataPath(fmt.Sprintf("volumes/%016x", id))}
}

func (o catalogOwner) ListMetadataPaths(id uint64) []string {
	return o.pair.getPaths(id, "").ListMetadata()
}

func (o catalogOwner) OpenFiles(t *task.Task, entry catalog.Entry, image catalog.Image) (_ catalog.Volume, imageSize int64, err error) {
	p := o.pair
	v := &volume{pair: p, entry: entry, imagePath: image.Path}
	_, v.isInitialized = p.stored.LogOffsets[entry.ID]
	v.Volume = replication.New(p.shared, p.takeScheduler(), rand.New(rand.NewPCG(p.options.Random.Uint64(), entry.ID)), entry.ID, entry.Name, p.getPaths(entry.ID, image.Path))
	// The VMs of a primary outlast its daemon, and a refusal to start would restart them all on the peer.
	v.Replica.MayBeOffline = p.isStarting() && p.machine.IsPrimary() && entry.ReadySize > 0
	v.Replica.IsThick, v.Replica.ImageLookupErr = entry.Provisioning == admin.Thick, image.LookupErr
	err = p.runOnVolume(t, v, func(t *task.Task) (err error) {
		imageSize, err = v.Replica.OpenFiles(t, !image.IsNamed)
		return err
	})
	if err != nil {
		return nil, 0, errors.Join(err, p.closeVolume(t, v))
	}
	return v, imageSize, nil
}

// getStoredLogOffset returns the superblock's lower bound for the volume's log.
func (v *volume) getStoredLogOffset() writelog.Offset {
	return writelog.Offset(v.pair.stored.LogOffsets[v.entry.ID])
}

func (v *volume) CreateReplica(t *task.Task, size int64, content replica.Content) error {
	if content >= replica.NeedsResync && v.entry.ReadySize > 0 && v.entry.Identities[v.pair.options.Self] != "" {
		v.pair.reportLostData("has found no metadata of volume " + v.entry.Name)
	}
	v.pair.startGroupLog(t)
	minOffset := v.getStoredLogOffset()
	if v.entry.IsUnfinishedOn(v.pair.options.Self) || v.entry.IsImporting {
		v.Replica.InitialStage = logstate.Unfinished
	}
	err := v.pair.runOnVolume(t, v, func(t *task.Task) error {
		return v.Replica.Create(t, size, content, minOffset)
	})
	if err != nil {
		return err
	}
	v.pair.reserveSpace(t, v, size)
	v.isInitialized = true
	return v.pair.watchImage(t, v)
}

func (v *volume) AllocateImage(t *task.Task) error {
	return v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Replica.Allocate(t, v.pair.isCancelled.Load) })
}

func (v *volume) CompleteImage(t *task.Task) error {
	state := v.pair.machine.GetState()
	return v.pair.runOnVolume(t, v, func(t *task.Task) error {
		if state.Record.IsForced && !state.IsRolledBack {
			v.Replica.ConfirmLog() // A rejoin discards no write of a kept image.
		}
		return v.Replica.CompleteImage(t)
	})
}

func (v *volume) OpenReplica(t *task.Task, size int64) error {
	minOffset := v.getStoredLogOffset()
	v.isInitialized = true
	return v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Replica.Load(t, size, minOffset) })
}

func (v *volume) GetInitializedSize(t *task.Task) (size int64) {
	_ = v.pair.runOnVolume(t, v, func(*task.Task) error { size = v.Replica.GetInitializedSize(); return nil })
	return size
}

func (v *volume) HasAdoptedContent(t *task.Task, size int64) (hasContent bool) {
	_ = v.pair.runOnVolume(t, v, func(*task.Task) error { hasContent = v.Replica.HasAdoptedContent(size); return nil })
	return hasContent
}

func (v *volume) IsUnused(t *task.Task) (isUnused bool) {
	_ = v.pair.runOnVolume(t, v, func(t *task.Task) error { isUnused = v.Replica.IsUnused(t); return nil })
	return isUnused
}

func (v *volume) IsNeverCopied(t *task.Task) (isIncomplete bool) {
	_ = v.pair.runOnVolume(t, v, func(*task.Task) error { isIncomplete = v.Replica.IsIncomplete(); return nil })
	return isIncomplete
}

func (v *volume) GetStage(t *task.Task) (stage logstate.Stage) {
	_ = v.pair.runOnVolume(t, v, func(*task.Task) error { stage = v.Replica.GetStage(); return nil })
	return stage
}

func (v *volume) RunOnImage(t *task.Task, op *store.Op) error {
	return v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Replica.RunOnImage(t, op) })
}

func (v *volume) RecoverReplica(t *task.Task, isReplaced bool) error {
	v.pair.startGroupLog(t)
	if isReplaced {
		v.pair.reportLostData("has found a missing or different image of volume " + v.entry.Name)
	}
	if err := v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Replica.Recover(t, isReplaced) }); err != nil {
		return err
	}
	v.pair.reserveSpace(t, v, v.entry.Size)
	return v.pair.watchImage(t, v)
}

func (v *volume) PermitOverwrite(t *task.Task) error {
	return v.pair.runOnVolume(t, v, v.Replica.PermitOverwrite)
}

func (v *volume) ResizeReplica(t *task.Task, size int64, isZeroed bool) error {
	if err := v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Resize(t, size, isZeroed) }); err != nil {
		return err
	}
	v.pair.reserveSpace(t, v, size)
	return nil
}

func (v *volume) MarkIncomplete(t *task.Task) error {
	return v.pair.runOnVolume(t, v, v.Volume.MarkIncomplete)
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
		p.updateGroupLog()
		p.handleNewVolume()
	}
}

func (v *volume) CloseReplica(t *task.Task) error {
	defer v.pair.updateGroupLog() // A deleted volume may leave payloads.
	return v.pair.closeVolume(t, v)
}
