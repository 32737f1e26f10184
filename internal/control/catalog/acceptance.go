package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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
func (c *imageSet) isAccepted(t *task.Task, info store.Info) (bool, error) {
	path := GetAcceptancePath(c.MetadataDirectory, info)
	_, err := c.statFile(t, path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// useAcceptance is isAccepted for the image of an open volume. consumeAcceptances then removes the marker.
func (c *imageSet) useAcceptance(t *task.Task, info store.Info) (bool, error) {
	isAccepted, err := c.isAccepted(t, info)
	if isAccepted {
		c.usedAcceptances = append(c.usedAcceptances, GetAcceptancePath(c.MetadataDirectory, info))
	}
	return isAccepted, err
}
