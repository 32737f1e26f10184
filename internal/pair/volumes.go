package pair

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"twindisk/internal/admin"
	"twindisk/internal/membership"
	"twindisk/internal/metadata"
	"twindisk/internal/replication"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// volumeParallelism bounds the volumes on which one step of the control plane works at once.
const volumeParallelism = 64

// volume is an open volume, with the control loop's bookkeeping for it.
type volume struct {
	*replication.Volume
	entry    metadata.CatalogEntry
	stopLoop func()
	// linkedIn is the session in which the primary has connected the volume's link.
	linkedIn *session
	// userCount counts the calls in progress on the volume's loop, which must outlive them.
	userCount      int
	isClosing      atomic.Bool
	unsyncedBlocks atomic.Int64
	// isInitializing means that a task fills the range above the entry's ReadySize.
	isInitializing bool
	compared       comparedPrefix
	// imageInfo identifies the open image, and isUnlinked means that its path no longer leads to it.
	imageInfo  fs.FileInfo
	isUnlinked bool
}

// getOrigin returns the node whose image an unfinished adoption must keep, whichever
// node is the source of a resync. It is nil for any other volume.
func (v *volume) getOrigin() *membership.Node {
	if !v.entry.IsBeingAdopted() {
		return nil
	}
	return new(v.entry.Origin)
}

func (p *Pair) listVolumes() []*volume { return slices.Clone(p.volumes) }

func (p *Pair) findVolume(id uint64) *volume {
	if index, found := p.searchVolume(id); found {
		return p.volumes[index]
	}
	return nil
}

func (p *Pair) searchVolume(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(p.volumes, id, func(v *volume, id uint64) int { return cmp.Compare(v.entry.ID, id) })
}

// runOnVolume runs body on the volume's loop. For a volume that is deleted meanwhile it succeeds.
func (p *Pair) runOnVolume(t *task.Task, v *volume, body func(t *task.Task) error) error {
	if v.isClosing.Load() {
		return nil
	}
	v.userCount++
	err := t.Call(v.Scheduler, body)
	v.userCount--
	if v.isClosing.Load() {
		p.changed.Notify()
		return nil
	}
	return err
}

// runOnVolumes runs body on every volume's loop.
func (p *Pair) runOnVolumes(t *task.Task, body func(t *task.Task, v *volume) error) error {
	return task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		return p.runOnVolume(t, v, func(t *task.Task) error { return body(t, v) })
	})
}

func (p *Pair) getPaths(entry metadata.CatalogEntry) replication.Paths {
	prefix := p.getMetadataPath(fmt.Sprintf("volumes/%016x", entry.ID))
	return replication.Paths{
		Image: cmp.Or(entry.Paths[p.options.Self], filepath.Join(p.options.VolumeDirectory, entry.Name+".img")),
		State: prefix + ".state", Checksums: prefix + ".checksums", Summary: prefix + ".summary", Intent: prefix + ".intent",
	}
}

// checkImagePath refuses an image inside the metadata directory, also through symbolic links. It blocks.
func (p *Pair) checkImagePath(path string) error {
	if path == "" {
		return nil
	}
	resolvePath := func(path string) string {
		resolved, _ := filepath.EvalSymlinks(path) // Opening a missing path reports the error.
		return cmp.Or(resolved, path)
	}
	if relative, err := filepath.Rel(resolvePath(p.options.MetadataDirectory), resolvePath(path)); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("image path %s is inside the metadata directory %s", path, p.options.MetadataDirectory)
	}
	return nil
}

// loadVolume opens the files of entry on a new loop, and runs load there. The volume
// is closed again if that fails.
func (p *Pair) loadVolume(t *task.Task, entry metadata.CatalogEntry, load func(t *task.Task, v *volume, imageSize int64) error) (*volume, error) {
	if err := t.Offload(func() error { return p.checkImagePath(entry.Paths[p.options.Self]) }); err != nil {
		return nil, err
	}
	executor, stopLoop, err := p.options.NewExecutor()
	if err != nil {
		return nil, err
	}
	v := &volume{entry: entry, stopLoop: stopLoop}
	v.Volume = replication.New(p.shared, task.NewScheduler(executor), entry.ID, entry.Name, p.getPaths(entry))
	v.KeepsAllocated = entry.Provisioning == admin.Thick
	err = p.runOnVolume(t, v, func(t *task.Task) error {
		imageSize, err := v.OpenFiles(t, entry.Paths[p.options.Self] == "")
		if err == nil && p.options.Stat != nil {
			v.imageInfo, err = p.statImage(t, entry)
		}
		if err != nil {
			return err
		}
		return load(t, v, imageSize)
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("volume %s: %w", entry.Name, err), p.closeVolume(t, v))
	}
	return v, nil
}

func (p *Pair) addVolume(v *volume) {
	index, _ := p.searchVolume(v.entry.ID)
	p.volumes = slices.Insert(p.volumes, index, v)
	policy := p.policy
	v.Post(func() { v.SetPolicy(policy) })
}

// openVolume opens a volume of the stored catalog.
func (p *Pair) openVolume(t *task.Task, entry metadata.CatalogEntry) error {
	var isLost bool
	v, err := p.loadVolume(t, entry, func(t *task.Task, v *volume, imageSize int64) error {
		err := v.Open(t, entry.Size)
		// A named image can be replaced without the metadata, which may be on another disk.
		isLost = imageSize < entry.Size || err == nil && entry.Paths[p.options.Self] != "" && (v.IsImageReplaced(t) || v.FailsProbes(t, v.ListProbes(t)))
		return err
	})
	if err != nil {
		return err
	}
	if isLost {
		p.markImageOld(entry)
	}
	p.addVolume(v)
	return nil
}

func (p *Pair) markImageOld(entry metadata.CatalogEntry) {
	p.logger.Error("an image is missing, truncated, replaced or restored", "volume", entry.Name, "path", p.getPaths(entry).Image)
	p.machine.MarkOld()
}

func (p *Pair) closeVolume(t *task.Task, v *volume) error {
	p.volumes = slices.DeleteFunc(p.volumes, func(other *volume) bool { return other == v })
	v.isClosing.Store(true)
	v.Post(func() {
		v.Detach()
		v.SetPolicy(replication.Policy{Refusing: true})
	})
	t.WaitUntil(&p.changed, func() bool { return v.userCount == 0 })
	err := t.Call(v.Scheduler, v.Close)
	v.stopLoop()
	return err
}

// removeFiles deletes a closed volume. An image outside the data directory stays.
func (p *Pair) removeFiles(t *task.Task, entry metadata.CatalogEntry, includesImage bool) error {
	paths := p.getPaths(entry)
	return t.Offload(func() (err error) {
		if includesImage && entry.Paths[p.options.Self] == "" {
			err = p.options.Files.Remove(paths.Image)
		}
		for _, path := range []string{paths.State, paths.Checksums, paths.Summary, paths.Intent} {
			err = errors.Join(err, p.options.Files.Remove(path))
		}
		return err
	})
}

func (p *Pair) storeCatalog(t *task.Task, catalog metadata.Catalog) error {
	defer p.metaStall.End(p.metaStall.Begin())
	if err := t.Offload(func() error { return catalog.Write(p.options.Files, p.getMetadataPath("catalog")) }); err != nil {
		return fmt.Errorf("write the volume catalog: %w", err)
	}
	p.catalog = catalog
	return nil
}

// applyCatalog deletes, creates and resizes local volumes to match catalog. Files
// exist before the stored catalog lists them, and are removed after it stops to.
// content says whether new space is to be erased or will be resynced. Only with
// mayOverwrite does a new volume take over an image that holds data.
func (p *Pair) applyCatalog(t *task.Task, catalog metadata.Catalog, content replication.Content, mayOverwrite bool) error {
	if err := catalog.Validate(); err != nil {
		return err
	}
	for _, v := range p.listVolumes() {
		if entry, _ := catalog.Find(v.entry.Name); entry.ID != v.entry.ID {
			if err := p.deleteVolume(t, v); err != nil {
				return err
			}
		}
	}
	for _, entry := range catalog.Volumes {
		var err error
		if v := p.findVolume(entry.ID); v == nil {
			err = p.createVolume(t, entry, content, mayOverwrite)
		} else if v.entry != entry {
			err = p.updateVolume(t, v, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Pair) deleteVolume(t *task.Task, v *volume) error {
	remaining := p.catalog.Without(v.entry.Name)
	remaining.Deleting = new(v.entry)
	if err := p.storeCatalog(t, remaining); err != nil {
		return err
	}
	// No scan will ever find the volume's reported ranges equal.
	p.queueResolution(wire.Resolution{Scope: admin.Scope{Volume: v.entry.Name, Length: v.entry.Size}, Before: p.stampReport(p.options.WallClock())})
	if err := p.closeVolume(t, v); err != nil {
		p.logger.Warn("cannot close a deleted volume", "volume", v.entry.Name, "error", err)
	}
	p.finishDeletion(t)
	return nil
}

// finishDeletion removes the files of the volume that the catalog lists as being deleted, also after a crash.
func (p *Pair) finishDeletion(t *task.Task) {
	entry := p.catalog.Deleting
	if entry == nil {
		return
	}
	p.catalog.Deleting = nil
	// The image of an unfinished adoption still belongs to the operator.
	if err := errors.Join(p.removeFiles(t, *entry, !entry.IsBeingAdopted()), p.storeCatalog(t, p.catalog)); err != nil {
		p.logger.Warn("cannot remove the files of a deleted volume", "volume", entry.Name, "error", err)
	}
}

// requireNoData keeps a new volume from erasing an image that is already in the data directory.
func (p *Pair) requireNoData(t *task.Task, v *volume, imageSize int64) error {
	if v.entry.Provisioning == admin.Adopted || v.entry.Paths[p.options.Self] != "" {
		return nil
	}
	hasData, err := v.HasData(t, imageSize)
	if hasData {
		return fmt.Errorf("%s exists and holds data: adopt it or remove it", p.getPaths(v.entry).Image)
	}
	return err
}

func (p *Pair) createVolume(t *task.Task, entry metadata.CatalogEntry, content replication.Content, mayOverwrite bool) error {
	if content == replication.Erased && entry.Provisioning != admin.Sparse {
		content = replication.Foreign // Its initialization writes or compares every block.
	}
	var isOwnImage bool
	v, err := p.loadVolume(t, entry, func(t *task.Task, v *volume, imageSize int64) error {
		// A crash during an earlier attempt leaves the state file, and an image that may be allocated.
		isOwnImage = imageSize == 0 || !mayOverwrite && entry.Provisioning != admin.Adopted && t.Offload(func() error {
			_, err := p.options.Files.ReadFile(p.getPaths(entry).State)
			return err
		}) == nil
		if !isOwnImage && !mayOverwrite {
			if err := p.requireNoData(t, v, imageSize); err != nil {
				return err
			}
		}
		err := v.Create(t, entry.Size, content)
		if err == nil && content == replication.Outdated && imageSize == 0 && v.KeepsAllocated {
			err = v.Allocate(t)
		}
		return err
	})
	if err == nil {
		if err = p.storeCatalog(t, p.catalog.With(entry)); err != nil {
			err = errors.Join(err, p.closeVolume(t, v))
		}
	}
	if err != nil {
		// Only a resync target has allocated its image by now.
		return errors.Join(err, p.removeFiles(t, entry, isOwnImage && content == replication.Outdated))
	}
	if len(p.volumes) == 0 {
		p.verify.cursor = metadata.VerifyCursor{CycleStart: p.options.WallClock().UTC().Round(0)}
	}
	p.addVolume(v)
	return nil
}

func (p *Pair) updateVolume(t *task.Task, v *volume, entry metadata.CatalogEntry) error {
	err := p.runOnVolume(t, v, func(t *task.Task) error { return v.Resize(t, entry.Size, entry.Provisioning == admin.Sparse) })
	if err == nil {
		err = p.storeCatalog(t, p.catalog.With(entry))
	}
	if err != nil {
		previousSize := v.entry.Size
		return errors.Join(err, p.runOnVolume(t, v, func(t *task.Task) error { return v.Resize(t, min(previousSize, entry.Size), false) }))
	}
	v.entry = entry
	return nil
}
