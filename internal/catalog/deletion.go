package catalog

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"twindisk/internal/metadata"
	"twindisk/internal/task"
)

// deleteVolumes applies the tombstones of target. They are durable before any file is removed: in the catalog
// file or, if that cannot be written, in the superblock. After an error the volumes are closed and keep their files.
func (c *Catalog) deleteVolumes(t *task.Task, target metadata.Catalog) error {
	for _, tombstone := range target.Tombstones {
		if known, _ := c.file.FindTombstone(tombstone.ID); known == tombstone {
			continue
		}
		entry, found := c.file.FindByID(tombstone.ID)
		if !found {
			entry, found = c.abandoned[tombstone.ID]
		}
		c.file.Catalog, c.isStoreDue = c.file.WithTombstone(tombstone), true
		if found {
			delete(c.abandoned, entry.ID)
			c.file.Removals = append(slices.Clip(c.file.Removals), entry)
			c.closeDeleted(t, entry)
		}
	}
	if len(c.file.Removals) == 0 {
		return nil
	}
	if err := c.storeFile(t, c.file); err != nil {
		if superblockErr := c.storeTombstonesInSuperblock(t); superblockErr != nil {
			return errors.Join(err, superblockErr)
		}
	}
	c.finishRemovals(t)
	return nil
}

func (c *Catalog) closeDeleted(t *task.Task, entry Entry) {
	if volume := c.volumes[entry.ID]; volume != nil {
		delete(c.volumes, entry.ID)
		if err := volume.CloseReplica(t); err != nil {
			c.Logger.Warn("cannot close a deleted volume", "volume", entry.Name, "error", err)
		}
	}
	c.Owner.HandleDeletion(entry) // Until the volume is closed, its scans add reports.
}

func (c *Catalog) storeTombstonesInSuperblock(t *task.Task) error {
	for _, entry := range c.file.Removals {
		if tombstone, found := c.file.FindTombstone(entry.ID); found && !slices.Contains(c.reference.Tombstones, tombstone) {
			c.reference.Tombstones = append(slices.Clip(c.reference.Tombstones), tombstone)
		}
	}
	return c.Owner.StoreSuperblock(t)
}

// finishRemovals removes the files of the closed, durably deleted volumes. What fails is retried later.
func (c *Catalog) finishRemovals(t *task.Task) {
	if len(c.file.Removals) == 0 {
		return
	}
	images := c.locateImages(t, c.file.Catalog, c.file.Removals...)
	var remaining []Entry
	paths := maps.Clone(c.file.ImagePaths)
	for _, entry := range c.file.Removals {
		// The image goes first. Once the metadata is gone too, a file of the image's name is the operator's.
		err := c.removeImage(t, entry, images[entry.ID])
		if err == nil {
			err = c.removeFiles(t, c.Owner.ListMetadataPaths(entry.ID))
		}
		if err != nil {
			c.Logger.Warn("cannot remove the files of a deleted volume", "volume", entry.Name, "error", err)
			remaining = append(remaining, entry)
		} else {
			delete(paths, entry.ID)
		}
	}
	c.file.Removals, c.file.ImagePaths, c.isStoreDue = remaining, paths, true
}

// removeImage leaves a named image, that of an unfinished adoption, and any file that is not the one of entry.
func (c *Catalog) removeImage(t *task.Task, entry Entry, image Image) error {
	if !image.exists || image.IsNamed || image.ownerName != "" || entry.IsBeingAdopted() || filepath.Dir(image.Path) != filepath.Clean(c.VolumeDirectory) {
		return nil
	}
	if image.Identity != entry.Identities[c.Self] {
		_, isNameReused := c.file.Find(entry.Name)
		if hasMetadata, err := c.hasMetadata(t, entry.ID); !hasMetadata || isNameReused {
			return err
		}
	}
	if tombstone, _ := c.file.FindTombstone(entry.ID); tombstone.KeepsImage {
		keptPath := fmt.Sprintf("%s.%016x.kept", image.Path, entry.ID)
		c.Logger.Error("the peer's catalog supersedes a volume, so its image is set aside", "volume", entry.Name, "path", keptPath)
		return t.Offload(func() error { return c.Files.Rename(image.Path, keptPath) })
	}
	return c.removeFiles(t, []string{image.Path})
}

func (c *Catalog) removeFiles(t *task.Task, paths []string) error {
	return t.Offload(func() (err error) {
		for _, path := range paths {
			err = errors.Join(err, c.Files.Remove(path))
		}
		return err
	})
}
