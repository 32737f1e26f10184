package catalog

import (
	"path/filepath"
	"strings"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/storage/metadata"
)

// findInterruptedCreation returns an entry for the files of the volume of tombstone, which this node has created without listing them.
// The catalog may also have lost the entry, so the image must be blank, and be the file in VolumeDirectory that the volume's metadata identifies.
func (c *Catalog) findInterruptedCreation(t *task.Task, tombstone metadata.Tombstone) (entry Entry, found bool) {
	if tombstone.KeepsImage {
		return entry, false
	}
	location, sizeBytes, err := c.Owner.ReadImageLocation(t, tombstone.ID)
	entry = Entry{ID: tombstone.ID, VolumeSpec: admin.VolumeSpec{Name: strings.TrimSuffix(filepath.Base(location.Path), ".img"), Size: sizeBytes, Provisioning: admin.Sparse}}
	entry.Identities[c.Self] = location.Identity
	_, isNameReused := c.file.Find(entry.Name)
	if err != nil || isNameReused || location.Identity == "" || entry.Validate() != nil || c.getConfiguredPath(entry) != location.Path {
		return entry, false
	}
	image := c.locateImages(t, c.file.Catalog, entry)[entry.ID]
	if !image.exists || image.IsNamed || image.IsDevice || image.ownerName != "" || image.Path != location.Path || !c.isDeletedImage(entry, image) {
		return entry, false
	}
	isBlank, err := c.isBlank(t, image.Path)
	return entry, err == nil && isBlank
}
