package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// AcceptImage permits the node with metadataDirectory to overwrite the file or device that is at path now, once.
// It leaves an empty marker file, so that it works while a refused image keeps the node from starting.
func AcceptImage(metadataDirectory, path string) error {
	info, err := store.Stat(path)
	if err != nil {
		return err
	}
	if err := createMetadataDirectory(metadataDirectory); err != nil {
		return err
	}
	return os.WriteFile(GetAcceptancePath(metadataDirectory, info), nil, 0o600)
}

// createMetadataDirectory creates a missing path. Root gives it the owner of the data directory, which is the daemon's user.
func createMetadataDirectory(path string) error {
	parent, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	if err = os.Mkdir(path, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := parent.Sys().(*syscall.Stat_t)
	return os.Lchown(path, int(owner.Uid), int(owner.Gid))
}

// GetAcceptancePath returns the path of the marker with which AcceptImage accepts the image that has info.
func GetAcceptancePath(metadataDirectory string, info store.Info) string {
	return filepath.Join(metadataDirectory, fmt.Sprintf("accepted-image-%016x", xxh3.HashString(info.GetImageIdentity())))
}

// isAccepted reports that the image with info has a marker.
func (c *Catalog) isAccepted(t *task.Task, info store.Info) (bool, error) {
	path := GetAcceptancePath(c.MetadataDirectory, info)
	_, err := c.statFile(t, path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// useAcceptance is isAccepted for the image of an open volume. consumeAcceptances then removes the marker.
func (c *Catalog) useAcceptance(t *task.Task, info store.Info) (bool, error) {
	isAccepted, err := c.isAccepted(t, info)
	if isAccepted {
		c.usedAcceptances = append(c.usedAcceptances, GetAcceptancePath(c.MetadataDirectory, info))
	}
	return isAccepted, err
}

// consumeAcceptances follows the storing of the volumes' identities. The next call repeats what fails.
func (c *Catalog) consumeAcceptances(t *task.Task, volumes []*openedVolume) {
	for _, v := range volumes {
		if !v.IsOffline() {
			c.usedAcceptances = append(c.usedAcceptances, GetAcceptancePath(c.MetadataDirectory, v.image.Info))
		}
	}
	paths := slices.Clone(c.usedAcceptances)
	if c.isStoreDue || len(paths) == 0 {
		return
	}
	_ = t.Offload(func() error {
		paths = slices.DeleteFunc(paths, func(path string) bool {
			if _, err := c.Files.Stat(path); errors.Is(err, fs.ErrNotExist) {
				return true
			}
			err := c.Files.Remove(path)
			if err != nil {
				c.Logger.Warn("cannot remove the marker of an accepted image", "error", err)
			}
			return err == nil
		})
		return nil
	})
	c.usedAcceptances = paths
}
