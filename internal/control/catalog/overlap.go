package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/platform/store"
)

// This file keeps the node from taking bytes that belong to another volume's image or to the data directory.

// checkOverlaps refuses target if the image of a new or grown volume overlaps another one.
// It precedes the deletions of target, after which no entry names a kept image.
func (c *imageSet) checkOverlaps(t *task.Task, target metadata.Catalog) (err error) {
	changed := slices.DeleteFunc(slices.Clone(target.Volumes), func(entry Entry) bool {
		local, found := c.file.FindByID(entry.ID)
		if found && entry.Size <= local.Size {
			return true
		}
		_, err := c.statFile(t, c.getImagePath(entry))
		return errors.Is(err, fs.ErrNotExist) && entry.Identities[c.Self] == "" // The node creates a new file.
	})
	if len(changed) == 0 {
		return nil
	}
	images := c.locateImages(t, c.file.Catalog, changed...)
	for _, entry := range changed {
		if refusal := c.checkOverlap(t, target, entry, slices.Concat(c.file.Volumes, changed), images); refusal != nil {
			err = errors.Join(err, fmt.Errorf("volume %s: %w", entry.Name, refusal))
		}
	}
	return err
}

// checkReplacementOverlaps refuses the image that has replaced the recorded one of entry if it overlaps another one.
func (c *imageSet) checkReplacementOverlaps(t *task.Task, entry Entry) error {
	images := c.locateImages(t, c.file.Catalog, entry)
	return c.checkOverlap(t, c.file.With(entry), entry, c.file.Volumes, images)
}

// checkOverlap compares the image of entry with those of others, and with the metadata directory.
func (c *imageSet) checkOverlap(t *task.Task, target metadata.Catalog, entry Entry, others []Entry, images map[uint64]Image) error {
	image := images[entry.ID]
	regions := listUsedRegions(target, entry.ID, image)
	var doubt error // An acceptance overrides it.
	if info, err := c.statFile(t, c.MetadataDirectory); err == nil && store.FindOverlap(regions, info.Regions) != store.Disjoint {
		doubt = fmt.Errorf("%s on node %s may overlap the file system of %s: %s",
			image.Path, c.Self, c.MetadataDirectory, adviseAcceptance(image.Path))
	}
	for _, other := range others {
		otherImage := images[other.ID]
		overlap := store.FindOverlap(regions, listUsedRegions(target, other.ID, otherImage))
		_, isLive := target.FindByID(other.ID)
		tombstone, _ := target.FindTombstone(other.ID)
		switch {
		case overlap == store.Disjoint:
		case image.Instance == otherImage.Instance: // inspectImage, vacateImage and the locks handle two paths of one image.
		case isLive && overlap == store.Overlaps:
			return fmt.Errorf("%s on node %s overlaps %s, which is in use by volume %s: "+
				"correct the paths, or delete one of the volumes", image.Path, c.Self, otherImage.Path, other.Name)
		case isLive:
			doubt = fmt.Errorf("%s on node %s may overlap %s, which is in use by volume %s, since one device holds both: %s",
				image.Path, c.Self, otherImage.Path, other.Name, adviseAcceptance(image.Path))
		case tombstone.KeepsImage:
			doubt = fmt.Errorf("%s on node %s overlaps %s, which may be the only copy of the superseded volume %s: "+
				"save it, then run `twindisk volume accept-image %[1]s` on that node", image.Path, c.Self, otherImage.Path, other.Name)
		}
	}
	if doubt == nil {
		return nil
	}
	if isAccepted, err := c.useAcceptance(t, image.Info); err != nil || isAccepted {
		return err
	}
	return doubt
}

// listUsedRegions limits a device to the size of volume id in target. A file or a kept image counts whole.
func listUsedRegions(target metadata.Catalog, id uint64, image Image) []store.Region {
	regions := slices.Clone(image.Regions)
	if entry, isLive := target.FindByID(id); isLive && image.IsDevice && len(regions) > 0 {
		regions[0].End = min(regions[0].End, regions[0].Start+entry.Size)
	}
	return regions
}
