package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
)

// openParallelism bounds the volumes that are opened at once.
const openParallelism = 64

func (c *volumeSet) openListedVolumes(t *task.Task, mayHaveGrown bool) error {
	entries := slices.DeleteFunc(slices.Clone(c.file.Volumes), func(entry Entry) bool { return c.volumes[entry.ID] != nil })
	images := c.locateImages(t, c.file.Catalog)
	var opened []*openedVolume
	var openErrors []error // It names every refused image, so one command can accept them all.
	_ = task.ForEach(t, entries, openParallelism, func(t *task.Task, entry Entry) error {
		volume, err := c.openVolume(t, entry, images[entry.ID], mayHaveGrown)
		if err == nil {
			opened = append(opened, volume)
		}
		openErrors = append(openErrors, err)
		return nil
	})
	err := errors.Join(openErrors...)
	if err == nil {
		err = task.ForEach(t, opened, len(opened), func(t *task.Task, v *openedVolume) error { return v.RecoverReplica(t, v.isReplaced) })
	}
	if err != nil {
		return errors.Join(err, closeVolumes(t, opened))
	}
	previous := c.file.Catalog
	for _, volume := range opened {
		c.file = c.recordVolume(c.file, volume)
		c.publishVolume(volume)
	}
	c.isStoreDue = c.isStoreDue || !c.file.Equal(previous)
	if c.IsTrusted() {
		c.finishRemovals(t, c.file.Catalog)
	}
	c.storeIfDue(t)
	c.consumeAcceptances(t, opened)
	return nil
}

// openedVolume is a volume that is not yet published.
type openedVolume struct {
	Volume
	entry      Entry
	image      Image
	isReplaced bool
}

// openVolume opens a volume for which this node has had metadata. With mayHaveGrown, entry may predate a growth.
func (c *volumeSet) openVolume(t *task.Task, entry Entry, image Image, mayHaveGrown bool) (*openedVolume, error) {
	check, err := c.checkImageForOpen(t, entry, image)
	if err != nil {
		return nil, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	if mayHaveGrown {
		if entry, err = c.recoverGrowth(t, entry, check.Image); err != nil {
			return nil, err
		}
	}
	entry.IsOriginReplaced = c.isOriginReplaced(t, entry, check)
	return c.loadVolume(t, entry, check.Image, func(v *openedVolume, imageSize int64) error {
		if err := v.OpenReplica(t, v.entry.Size); err != nil || v.IsOffline() {
			return err
		}
		if check.isRecognized() && check.isAccepted && v.IsIncomplete() {
			return nil // The marker may have outlasted the creation that has used it.
		}
		// An accepted image of a sole node may be a copy, and is served like any unchecked one.
		v.isReplaced = check.isBlank || check.isAccepted && (!c.isSoleReplica || imageSize < entry.Size)
		return nil
	})
}

// loadVolume opens the files of entry, and runs load. It closes them again if that fails.
func (c *volumeSet) loadVolume(t *task.Task, entry Entry, image Image, load func(v *openedVolume, imageSize int64) error) (*openedVolume, error) {
	volume, imageSize, err := c.Owner.OpenFiles(t, entry, image)
	if err != nil {
		return nil, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	v := &openedVolume{Volume: volume, entry: entry, image: image}
	switch {
	case image.exists || v.IsOffline():
	case image.IsNamed || imageSize > 0: // It has passed the checks as a blank one.
		err = fmt.Errorf("%s has appeared while node %s opened it: try again", image.Path, c.Self)
	default:
		v.image.Info, err = c.statFile(t, image.Path)
	}
	if err == nil {
		err = load(v, imageSize)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("volume %s: %w", entry.Name, err), volume.CloseReplica(t))
	}
	if !v.IsOffline() {
		v.entry.Identities[c.Self] = v.image.FormatStoredIdentity()
	}
	return v, nil
}

func (c *volumeSet) publishVolume(v *openedVolume) {
	c.volumes[v.entry.ID] = v.Volume
	delete(c.abandoned, v.entry.ID)
	v.Publish(v.entry)
}

func closeVolumes(t *task.Task, volumes []*openedVolume) error {
	var err error
	for _, v := range volumes {
		err = errors.Join(err, v.CloseReplica(t))
	}
	return err
}

// recordVolume returns file with the entry of v, and with its image's path if that is not the configured one.
func (c *volumeSet) recordVolume(file metadata.CatalogFile, v *openedVolume) metadata.CatalogFile {
	file.Catalog = file.With(v.entry)
	file.Removals = slices.DeleteFunc(slices.Clone(file.Removals), func(entry Entry) bool { return entry.ID == v.entry.ID })
	file.RemovalTokens = maps.Clone(file.RemovalTokens)
	delete(file.RemovalTokens, v.entry.ID)
	paths := map[uint64]string{}
	maps.Copy(paths, file.ImagePaths)
	if delete(paths, v.entry.ID); v.image.Path != c.getConfiguredPath(v.entry) {
		c.Logger.Warn("an image was found by its identity at another path", "volume", v.entry.Name, "path", v.image.Path, "expected", c.getConfiguredPath(v.entry))
		paths[v.entry.ID] = v.image.Path
	}
	file.ImagePaths = paths
	return file
}
