package catalog

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"twindisk/internal/store"
	"twindisk/internal/task"
)

// AcceptImage permits the node with metadataDirectory to overwrite the file or device that is at path now, once.
// It leaves an empty marker file, so that it works while a refused image keeps the node from starting.
func AcceptImage(metadataDirectory, path string) error {
	info, err := store.Stat(path)
	if err != nil {
		return err
	}
	return os.WriteFile(GetAcceptancePath(metadataDirectory, info), nil, 0o600)
}

// GetAcceptancePath returns the path of the marker with which AcceptImage accepts the image that has info.
func GetAcceptancePath(metadataDirectory string, info store.Info) string {
	return filepath.Join(metadataDirectory, fmt.Sprintf("accepted-image-%016x", xxh3.HashString(info.GetImageIdentity())))
}

// consumeAcceptances follows the storing of the volumes' identities.
func (c *Catalog) consumeAcceptances(t *task.Task, volumes []*openedVolume) {
	if c.isStoreDue || len(volumes) == 0 {
		return
	}
	_ = t.Offload(func() error {
		for _, v := range volumes {
			path := GetAcceptancePath(c.MetadataDirectory, v.image.Info)
			if _, err := c.Files.Stat(path); err != nil {
				continue
			}
			if err := c.Files.Remove(path); err != nil {
				c.Logger.Warn("cannot remove the marker of an accepted image", "error", err)
			}
		}
		return nil
	})
}
