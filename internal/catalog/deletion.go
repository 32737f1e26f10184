package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"twindisk/internal/membership"
	"twindisk/internal/metadata"
	"twindisk/internal/task"
)

// noImageToken is the removal token of a volume whose image is gone. No file has it.
const noImageToken = "none"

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
	paths, tokens := maps.Clone(c.file.ImagePaths), map[uint64]string{}
	for _, entry := range c.file.Removals {
		// The image goes first. Once the metadata is gone too, a file of the image's name is the operator's.
		image := images[entry.ID]
		token := cmp.Or(c.file.RemovalTokens[entry.ID], image.ChangeToken)
		err := c.removeImage(t, entry, image)
		if err == nil {
			token = noImageToken
			err = c.removeFiles(t, c.Owner.ListMetadataPaths(entry.ID))
		}
		if err != nil {
			c.Logger.Warn("cannot remove the files of a deleted volume", "volume", entry.Name, "error", err)
			remaining, tokens[entry.ID] = append(remaining, entry), token
		} else {
			delete(paths, entry.ID)
		}
	}
	c.file.Removals, c.file.RemovalTokens, c.file.ImagePaths, c.isStoreDue = remaining, tokens, paths, true
}

// cancelImageRemoval keeps the unfinished deletions from removing the file at path.
func (c *Catalog) cancelImageRemoval(path string) {
	tokens := map[uint64]string{}
	maps.Copy(tokens, c.file.RemovalTokens)
	for _, entry := range c.file.Removals {
		if c.getImagePath(entry) == filepath.Clean(path) {
			tokens[entry.ID] = noImageToken
		}
	}
	c.file.RemovalTokens = tokens
}

// checkRemoved returns an error if this node or a connected peer still has files of a deleted volume with name.
func (c *Catalog) checkRemoved(name string) (err error) {
	if slices.ContainsFunc(c.file.Removals, func(entry Entry) bool { return entry.Name == name }) {
		err = newRemovalError(name, c.Self)
	}
	if c.Owner.GetConnection().IsReady() && slices.Contains(c.peerRemovals, name) {
		err = errors.Join(err, newRemovalError(name, c.Self.Peer()))
	}
	return err
}

func newRemovalError(name string, node membership.Node) error {
	return fmt.Errorf("volume %s is deleted, but node %s could not remove its files: correct the cause in that node's log, and repeat `twindisk volume delete %[1]s`", name, node)
}

// removeImage leaves a named image, that of an unfinished adoption, and any file that is not the one of entry.
func (c *Catalog) removeImage(t *task.Task, entry Entry, image Image) error {
	if image.IsNamed || image.ownerName != "" || entry.IsBeingAdopted() || c.file.RemovalTokens[entry.ID] == noImageToken {
		return nil
	}
	if image.LookupErr != nil || !image.exists || filepath.Dir(image.Path) != filepath.Clean(c.VolumeDirectory) {
		return image.LookupErr
	}
	hasMetadata, err := c.hasMetadata(t, entry.ID)
	if err != nil {
		return err
	}
	if !hasMetadata || !c.isDeletedImage(entry, image) {
		c.Logger.Warn("a file stays, because it may not be the deleted volume's image", "volume", entry.Name, "path", image.Path)
		return nil
	}
	if tombstone, _ := c.file.FindTombstone(entry.ID); tombstone.KeepsImage {
		keptPath := fmt.Sprintf("%s.%016x.kept", image.Path, entry.ID)
		c.Logger.Error("the peer's catalog supersedes a volume, so its image is set aside", "volume", entry.Name, "path", keptPath)
		return t.Offload(func() error { return c.Files.Rename(image.Path, keptPath) })
	}
	return c.removeFiles(t, []string{image.Path})
}

// isDeletedImage reports that image is the file that the volume of entry has used, and has not changed since a failed removal.
func (c *Catalog) isDeletedImage(entry Entry, image Image) bool {
	if token := c.file.RemovalTokens[entry.ID]; token != "" && token != image.ChangeToken {
		return false
	}
	if identity := c.getRecordedIdentity(entry).Identity; identity != "" {
		return identity == image.Identity
	}
	_, isNameReused := c.file.Find(entry.Name) // Format 1 recorded no identities.
	return !isNameReused
}

func (c *Catalog) removeFiles(t *task.Task, paths []string) error {
	return t.Offload(func() (err error) {
		for _, path := range paths {
			err = errors.Join(err, c.Files.Remove(path))
		}
		return err
	})
}
