package catalog

import (
	"errors"
	"slices"

	"twindisk/internal/base/task"
)

// ReopenImages opens the images of offline volumes that are back. Only with mayReplace does it take another image
// than the recorded one, which then needs a resync.
func (c *Catalog) ReopenImages(t *task.Task, mayReplace bool) (err error) {
	images := c.locateImages(t, c.file.Catalog)
	for _, entry := range slices.Clone(c.file.Volumes) {
		if volume := c.volumes[entry.ID]; volume != nil && volume.IsOffline() {
			offline := &openedVolume{Volume: volume, entry: entry, image: images[entry.ID]}
			err = errors.Join(err, c.reopenImage(t, offline, mayReplace))
		}
	}
	return err
}

func (c *Catalog) reopenImage(t *task.Task, v *openedVolume, mayReplace bool) error {
	check, err := c.checkImageForOpen(t, v.entry, v.image)
	if err != nil || check.LookupErr != nil || !check.exists && (v.image.IsNamed || !mayReplace) {
		return err
	}
	if !check.exists { // The start could not create it. The next call finds it blank.
		return t.Offload(func() error {
			file, err := c.Files.Open(v.image.Path, true, c.Scheduler.Executor)
			if err != nil {
				return err
			}
			return file.Close()
		})
	}
	isReplaced := !check.isRecognized() || check.isAccepted || !check.IsDevice && check.Size < v.entry.Size
	if isReplaced && !mayReplace {
		return nil
	}
	if err := v.ReopenImage(t, isReplaced); err != nil {
		return err
	}
	v.entry.Identities[c.Self] = v.image.FormatStoredIdentity()
	next := c.recordVolume(c.file, v)
	c.file, c.isStoreDue = next, c.isStoreDue || !next.Equal(c.file.Catalog)
	c.publishVolume(v)
	c.storeIfDue(t)
	c.consumeAcceptances(t, []*openedVolume{v})
	return nil
}
