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
	v.HasNamedImage = entry.Paths != [2]string{}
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
		isLost = imageSize < entry.Size || err == nil && entry.Paths[p.options.Self] != "" && (v.IsImageReplaced(t) || v.IsImageRestored(t))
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
	p.machine.MarkOutdated()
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
