package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
)

// noImageToken is the removal token of a volume whose image is gone. No file has it.
const noImageToken = "none"

// deleteVolumes applies the tombstones of target. They are durable before any file is removed: in the catalog
// file or, if that cannot be written, in the superblock. After an error the volumes are closed and keep their files.
func (c *volumeSet) deleteVolumes(t *task.Task, target metadata.Catalog) error {
	for _, tombstone := range target.Tombstones {
		if known, _ := c.file.FindTombstone(tombstone.ID); known == tombstone {
			continue
		}
		entry, found := c.file.FindByID(tombstone.ID)
		if found {
			if err := c.completeRemainingImage(t, entry, tombstone.KeepsImage); err != nil {
				return err
			}
		} else {
			entry, found = c.abandoned[tombstone.ID]
		}
		if !found {
			entry, found = c.findInterruptedCreation(t, tombstone)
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
	c.finishRemovals(t, target)
	return nil
}

// completeRemainingImage does nothing for an image that the deletion of entry removes.
func (c *volumeSet) completeRemainingImage(t *task.Task, entry Entry, isKept bool) error {
	if !isKept && entry.Paths[c.Self] == "" || faultpoint.IsActive("deletion-leaves-image-incomplete") {
		return nil
	}
	var path string
	if c.volumes[entry.ID] == nil {
		check := imageCheck{Image: c.locateImages(t, c.file.Catalog)[entry.ID], recordedIdentity: entry.Identities[c.Self]}
		if check.isRecorded() {
			path = check.Path
		}
	}
	return c.Owner.CompleteDeletedImage(t, entry, path, isKept)
}

func (c *volumeSet) closeDeleted(t *task.Task, entry Entry) {
	if volume := c.volumes[entry.ID]; volume != nil {
		delete(c.volumes, entry.ID)
		if err := volume.CloseReplica(t); err != nil {
			c.Logger.Warn("cannot close a deleted volume", "volume", entry.Name, "error", err)
		}
	}
	c.Owner.HandleDeletion(entry) // Until the volume is closed, its scans add reports.
}

func (c *volumeSet) storeTombstonesInSuperblock(t *task.Task) error {
	for _, entry := range c.file.Removals {
		if tombstone, found := c.file.FindTombstone(entry.ID); found && !slices.Contains(c.reference.Tombstones, tombstone) {
			c.reference.Tombstones = append(slices.Clip(c.reference.Tombstones), tombstone)
		}
	}
	return c.Owner.StoreSuperblock(t)
}

// finishRemovals removes the files of the closed, durably deleted volumes. What fails is retried later.
func (c *volumeSet) finishRemovals(t *task.Task, target metadata.Catalog) {
	if len(c.file.Removals) == 0 {
		return
	}
	images := c.locateImages(t, c.file.Catalog, c.file.Removals...)
	var remaining []Entry
	paths, tokens := maps.Clone(c.file.ImagePaths), map[uint64]string{}
	for _, entry := range c.file.Removals {
		// The image goes first. Once the metadata is gone too, a file of the image's name is the operator's.
		image := images[entry.ID]
		token, hasFailed := c.file.RemovalTokens[entry.ID]
		if !hasFailed {
			token = image.ChangeToken
		}
		err := c.removeImage(t, entry, image, target)
		if err == nil {
			token = noImageToken
			err = errors.Join(c.removeFromQuarantine(t, entry), c.removeFiles(t, c.Owner.ListMetadataPaths(entry.ID)))
		}
		if err == nil && !faultpoint.IsActive("deletion-keeps-payloads") {
			err = c.Owner.EraseLoggedPayloads(t)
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

// removeFromQuarantine spares a volume whose image stays on either node or that no operator has deleted, and a later volume of the same name.
func (c *volumeSet) removeFromQuarantine(t *task.Task, entry Entry) error {
	if _, isNameReused := c.file.Find(entry.Name); isNameReused || entry.Paths != [2]string{} || c.keepsImage(entry) || entry.ReadySize == 0 {
		return nil
	}
	return c.Owner.RemoveFromQuarantine(t, entry.Name)
}

func newRemovalError(name string, node block.NodeID) error {
	return fmt.Errorf("volume %s is deleted, but node %s could not remove its files: correct the cause in that node's log, and repeat `twindisk volume delete %[1]s`", name, node)
}

// removeImage leaves a named image, that of an unfinished adoption, and any file that is not the one of entry.
func (c *volumeSet) removeImage(t *task.Task, entry Entry, image Image, target metadata.Catalog) error {
	keepsImage := c.keepsImage(entry)
	token, hasFailed := c.file.RemovalTokens[entry.ID]
	if image.IsNamed && !keepsImage || image.ownerName != "" || entry.IsBeingAdopted() && !keepsImage || token == noImageToken {
		return nil
	}
	if image.IsNamed && image.exists { // It stays in place, but the next volume of this name must not find it at the default path.
		image.Path = c.getConfiguredPath(Entry{VolumeSpec: admin.VolumeSpec{Name: entry.Name}})
		info, err := c.statFile(t, image.Path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		image.exists = err == nil && info.Instance == image.Instance
	}
	if image.LookupErr != nil || !image.exists || filepath.Dir(image.Path) != filepath.Clean(c.VolumeDirectory) {
		return image.LookupErr
	}
	hasMetadata, err := c.hasMetadata(t, entry.ID)
	if err != nil {
		return err
	}
	if !hasMetadata || !c.isDeletedImage(entry, image) || !keepsImage && token != "" && token != image.ChangeToken {
		c.Logger.Warn("a file stays, because it may not be the deleted volume's image", "volume", entry.Name, "path", image.Path)
		return nil
	}
	mayHaveChanged := hasFailed && token == ""
	if keepsImage || mayHaveChanged && c.isPathRequiredByPeer(image.Path, target) {
		keptPath := fmt.Sprintf("%s.%016x.kept", image.Path, entry.ID)
		c.Logger.Error("the peer's catalog supersedes a volume, so its image is set aside", "volume", entry.Name, "path", keptPath)
		return t.Offload(func() error { return c.Files.Rename(image.Path, keptPath) })
	}
	if mayHaveChanged {
		return fmt.Errorf("%s may have changed since its removal failed: adopt it or remove it", image.Path)
	}
	return c.removeFiles(t, []string{image.Path})
}

// isPathRequiredByPeer reports that path is the default path of a volume in target that the peer has created and this node lacks.
func (c *volumeSet) isPathRequiredByPeer(path string, target metadata.Catalog) bool {
	return slices.ContainsFunc(target.Volumes, func(entry Entry) bool {
		_, isListed := c.file.FindByID(entry.ID)
		return !isListed && entry.Origin != c.Self && entry.Paths[c.Self] == "" && c.getConfiguredPath(entry) == path
	})
}

func (c *volumeSet) keepsImage(entry Entry) bool {
	tombstone, _ := c.file.FindTombstone(entry.ID)
	return tombstone.KeepsImage
}

// checkNotKept refuses to create the volume of entry on an image whose rename to NAME.img.ID.kept is pending.
func (c *volumeSet) checkNotKept(entry Entry, image Image) error {
	for _, removed := range c.file.Removals {
		isSameImage := c.getImagePath(removed) == image.Path || c.getRecordedIdentity(removed).Matches(image.Info)
		if image.exists && isSameImage && c.keepsImage(removed) && c.file.RemovalTokens[removed.ID] != noImageToken {
			return fmt.Errorf("volume %s: %s may be the only copy of a superseded volume, and node %s could not rename it: correct the cause in that node's log",
				entry.Name, image.Path, c.Self)
		}
	}
	return nil
}

// findInterruptedCreation returns an entry for the files of the volume of tombstone, which this node has created without listing them.
// The catalog may also have lost the entry, so the image must be blank, and be the file in VolumeDirectory that the volume's metadata identifies.
func (c *volumeSet) findInterruptedCreation(t *task.Task, tombstone metadata.Tombstone) (entry Entry, found bool) {
	if hasMetadata, _ := c.hasMetadata(t, tombstone.ID); !hasMetadata || tombstone.KeepsImage {
		return entry, false
	}
	file, sizeBytes, err := c.Owner.ReadImageFile(t, tombstone.ID)
	entry = Entry{ID: tombstone.ID, VolumeSpec: admin.VolumeSpec{Name: strings.TrimSuffix(file.Name, ".img"), Size: sizeBytes, Provisioning: admin.Sparse}}
	entry.Identities[c.Self] = file.Identity
	_, isNameReused := c.file.Find(entry.Name)
	if err != nil || isNameReused || file.Identity == "" || entry.Validate() != nil {
		return entry, false
	}
	image := c.locateImages(t, c.file.Catalog, entry)[entry.ID]
	if !image.exists || image.IsNamed || image.IsDevice || image.ownerName != "" || image.Path != c.getConfiguredPath(entry) || !c.isDeletedImage(entry, image) {
		return entry, false
	}
	isBlank, err := c.isBlank(t, image.Path)
	return entry, err == nil && isBlank
}
