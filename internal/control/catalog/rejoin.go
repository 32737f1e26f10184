package catalog

import (
	"fmt"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/platform/store"
)

// ImageReader runs an operation that does not change an image.
type ImageReader func(t *task.Task, op *store.Op) error

// DiscardedImage is an image of this node that a rejoin would overwrite, set aside or remove.
type DiscardedImage struct {
	// Entry is this node's, or the primary's if this node has none.
	Entry Entry
	// Size is the larger of the two entries' sizes.
	Size int64
	// IsOverwritten means that the primary has a volume with Entry.ID, whose content would replace the image's.
	IsOverwritten bool
	// MayHaveMetadata is false if the volume has no metadata file on this node.
	MayHaveMetadata bool
	image           Image
}

// ListVolumes returns the entries of the catalog, or an error if that is not trusted.
func (c *Catalog) ListVolumes() ([]Entry, error) { return c.file.Volumes, c.distrust }

// ListDiscardedImages returns the images that a rejoin with a primary that has primaryVolumes would affect.
// That includes the files and devices of the volumes whose entries this node has lost, and the images that are absent now.
func (c *Catalog) ListDiscardedImages(t *task.Task, primaryVolumes []Entry) (discarded []DiscardedImage) {
	unknown := slices.DeleteFunc(slices.Clone(primaryVolumes), func(entry Entry) bool { return c.HasVolume(entry.ID) })
	images := c.locateImages(t, c.file.Catalog, unknown...)
	for _, entry := range slices.Concat(c.file.Volumes, unknown) {
		image := images[entry.ID]
		hasMetadata, err := c.hasMetadata(t, entry.ID)
		mayHaveMetadata := hasMetadata || err != nil
		// A late device or mount may bring guests' writes back.
		mayReturn := c.HasVolume(entry.ID) || mayHaveMetadata || image.IsNamed && !image.exists
		isPresent := image.exists && image.ownerName == ""
		if !isPresent && mayReturn && image.LookupErr == nil {
			image.LookupErr = fmt.Errorf("the image of volume %s is not at %s", entry.Name, image.Path)
		}
		if isPresent || image.LookupErr != nil {
			other, found := metadata.Catalog{Volumes: primaryVolumes}.FindByID(entry.ID)
			discarded = append(discarded, DiscardedImage{
				Entry: entry, Size: max(entry.Size, other.Size), MayHaveMetadata: mayHaveMetadata, image: image,
				IsOverwritten: found && (other.WasFinished() || !entry.WasFinished()),
			})
		}
	}
	return discarded
}

// ReadDiscardedImage opens a result of ListDiscardedImages for the duration of read.
func (c *Catalog) ReadDiscardedImage(t *task.Task, discarded DiscardedImage, read func(ImageReader) error) error {
	if volume := c.volumes[discarded.Entry.ID]; volume != nil && !volume.IsOffline() {
		return read(volume.RunOnImage)
	}
	if discarded.image.LookupErr != nil {
		return discarded.image.LookupErr
	}
	return c.readImage(t, discarded.image.Path, func(file store.File, _ int64) error {
		return read(func(t *task.Task, op *store.Op) error { return store.RunOp(t, file, op) })
	})
}
