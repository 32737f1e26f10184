package pair

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/admin"
	"twindisk/internal/catalog"
	"twindisk/internal/metadata"
	"twindisk/internal/replication"
	"twindisk/internal/task"
)

// This file gives the catalog its access to a volume's files.

func (p *Pair) getPaths(id uint64, imagePath string) replication.Paths {
	prefix := p.getMetadataPath(fmt.Sprintf("volumes/%016x", id))
	return replication.Paths{Image: imagePath, State: prefix + ".state", Checksums: prefix + ".checksums", Summary: prefix + ".summary", Intent: prefix + ".intent"}
}

func (o catalogOwner) ListMetadataPaths(id uint64) []string {
	paths := o.pair.getPaths(id, "")
	return []string{paths.State, paths.Checksums, paths.Checksums + metadata.MirrorSuffix, paths.Summary, paths.Intent}
}

// OpenFiles starts the volume's loop.
func (o catalogOwner) OpenFiles(t *task.Task, entry catalog.Entry, image catalog.Image) (_ catalog.Volume, imageSize int64, err error) {
	p := o.pair
	executor, stopLoop, err := p.options.NewExecutor()
	if err != nil {
		return nil, 0, err
	}
	v := &volume{pair: p, entry: entry, imagePath: image.Path, stopLoop: stopLoop}
	v.Volume = replication.New(p.shared, task.NewScheduler(executor), entry.ID, entry.Name, p.getPaths(entry.ID, image.Path))
	v.KeepsAllocated = entry.Provisioning == admin.Thick
	v.HasNamedImage = entry.Paths != [2]string{}
	err = p.runOnVolume(t, v, func(t *task.Task) (err error) {
		imageSize, err = v.OpenFiles(t, !image.IsNamed)
		return err
	})
	if err != nil {
		return nil, 0, errors.Join(err, p.closeVolume(t, v))
	}
	return v, imageSize, nil
}

var replicationContents = map[catalog.Content]replication.Content{
	catalog.Zeroed: replication.Erased, catalog.Unverified: replication.Foreign, catalog.Outdated: replication.Outdated,
}

func (v *volume) CreateReplica(t *task.Task, size int64, content catalog.Content) error {
	return v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Create(t, size, replicationContents[content]) })
}

func (v *volume) AllocateImage(t *task.Task) error { return v.pair.runOnVolume(t, v, v.Allocate) }

func (v *volume) OpenReplica(t *task.Task, size int64) (match catalog.ImageMatch, err error) {
	isNamed := v.entry.Paths[v.pair.options.Self] != ""
	err = v.pair.runOnVolume(t, v, func(t *task.Task) error {
		if err := v.Open(t, size); err != nil {
			return err
		}
		if hasMatch, isReplaced := v.SampleImage(t); isReplaced || isNamed && v.IsImageRestored(t) {
			match = catalog.ImageDiffers
		} else if hasMatch {
			match = catalog.ImageMatches
		}
		return nil
	})
	return match, err
}

func (v *volume) MarkOutdated(*task.Task) error {
	v.pair.machine.MarkOutdated()
	return nil
}

func (v *volume) ResizeReplica(t *task.Task, size int64, isZeroed bool) error {
	return v.pair.runOnVolume(t, v, func(t *task.Task) error { return v.Resize(t, size, isZeroed) })
}

func (v *volume) Publish(entry catalog.Entry) {
	p := v.pair
	v.entry = entry
	if index, found := p.searchVolume(entry.ID); !found {
		p.volumes = slices.Insert(p.volumes, index, v)
		policy := p.policy
		v.Post(func() { v.SetPolicy(policy) })
		p.handleNewVolume()
	}
}

func (v *volume) CloseReplica(t *task.Task) error { return v.pair.closeVolume(t, v) }
