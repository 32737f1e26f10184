package catalog

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/metadata"
)

// checkOverlaps refuses target if the named image of a new or grown volume shares bytes with another file or device, whose content must stay.
// It precedes the deletions of target, after which no entry names a kept image.
func (c *Catalog) checkOverlaps(t *task.Task, target metadata.Catalog) (err error) {
	changed := slices.DeleteFunc(listNamedVolumes(target, c.Self), func(entry Entry) bool {
		local, found := c.file.FindByID(entry.ID)
		return found && entry.Size <= local.Size
	})
	if len(changed) == 0 {
		return nil
	}
	images := c.locateImages(t, c.file.Catalog, changed...)
	for _, entry := range changed {
		refusal := c.checkOverlap(t, target, entry, slices.Concat(c.file.Volumes, changed), images)
		if refusal != nil && c.isSoleReplica && entry.ReadySize > 0 && !c.HasVolume(entry.ID) {
			c.abandoned[entry.ID] = entry
		}
		err = errors.Join(err, refusal)
	}
	return err
}

// checkOverlap compares the image of entry with those of others.
func (c *Catalog) checkOverlap(t *task.Task, target metadata.Catalog, entry Entry, others []Entry, images map[uint64]Image) error {
	for _, other := range others {
		image, otherImage := images[entry.ID], images[other.ID]
		if image.Instance == otherImage.Instance || !c.getUsedRegion(target, entry.ID, image).Overlaps(c.getUsedRegion(target, other.ID, otherImage)) {
			continue // inspectImage and vacateImage handle two paths of one image.
		}
		refusal := fmt.Errorf("volume %s: %s on node %s overlaps %s", entry.Name, image.Path, c.Self, otherImage.Path)
		if _, isLive := target.FindByID(other.ID); isLive {
			return fmt.Errorf("%w, which is in use by volume %s: correct the paths, or delete one of the volumes", refusal, other.Name)
		}
		if tombstone, _ := target.FindTombstone(other.ID); !tombstone.KeepsImage {
			continue
		}
		if isAccepted, err := c.isAccepted(t, image.Info); err != nil {
			return err
		} else if !isAccepted {
			return fmt.Errorf("%w, which may be the only copy of the superseded volume %s: save it, then run `twindisk volume accept-image %s` on that node", refusal, other.Name, image.Path)
		}
	}
	return nil
}

// getUsedRegion limits the region of a named device to the size of volume id in target. A file, a linked device or a kept image counts whole.
func (c *Catalog) getUsedRegion(target metadata.Catalog, id uint64, image Image) store.Region {
	region := image.Region
	if entry, isLive := target.FindByID(id); isLive && image.IsDevice && entry.Paths[c.Self] != "" {
		region.End = min(region.End, region.Start+entry.Size)
	}
	return region
}
