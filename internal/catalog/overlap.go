package catalog

import (
	"fmt"
	"slices"

	"twindisk/internal/metadata"
	"twindisk/internal/task"
)

// checkOverlaps refuses target if the named image of a new volume shares bytes with another file or device, whose content must stay.
// It precedes the deletions of target, after which no entry names a kept image.
func (c *Catalog) checkOverlaps(t *task.Task, target metadata.Catalog) error {
	added := slices.DeleteFunc(listNamedVolumes(target, c.Self), func(entry Entry) bool { return c.HasVolume(entry.ID) })
	if len(added) == 0 || len(c.file.Volumes) == 0 {
		return nil
	}
	images := c.locateImages(t, c.file.Catalog, added...)
	for _, entry := range added {
		for _, own := range c.file.Volumes {
			image, ownImage := images[entry.ID], images[own.ID]
			if image.Instance == ownImage.Instance || !image.Region.Overlaps(ownImage.Region) {
				continue // inspectImage and vacateImage handle two paths of one image.
			}
			refusal := fmt.Errorf("volume %s: %s on node %s overlaps %s", entry.Name, image.Path, c.Self, ownImage.Path)
			if _, isLive := target.FindByID(own.ID); isLive {
				return fmt.Errorf("%w, which is in use by volume %s: correct the paths, or delete one of the volumes", refusal, own.Name)
			}
			if tombstone, _ := target.FindTombstone(own.ID); !tombstone.KeepsImage {
				continue
			}
			if isAccepted, err := c.isAccepted(t, image.Info); err != nil {
				return err
			} else if !isAccepted {
				return fmt.Errorf("%w, which may be the only copy of the superseded volume %s: save it, then run `twindisk volume accept-image %s` on that node", refusal, own.Name, image.Path)
			}
		}
	}
	return nil
}
