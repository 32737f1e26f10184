package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"twindisk/internal/base/block"
	"twindisk/internal/control/metadata"
	"twindisk/internal/platform/store"
)

// CheckStoredImages returns an error for each image that this process could not open, among those of
// the catalog that the node self has stored. It opens no image, so that node may be running.
func CheckStoredImages(files store.FileSystem, self block.NodeID, metadataDirectory, volumeDirectory string) error {
	c := &volumeSet{}
	c.Options = Options{Self: self, MetadataDirectory: metadataDirectory, VolumeDirectory: volumeDirectory}
	file, _, err := metadata.ReadCatalog(files, &metadata.ReadErrors{}, slog.New(slog.DiscardHandler), c.getFilePath(), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range file.Volumes {
		accessErr := store.CheckAccess(cmp.Or(file.ImagePaths[entry.ID], c.getConfiguredPath(entry)))
		// The node creates a missing image in the data directory.
		if accessErr != nil && (entry.Paths[self] != "" || !errors.Is(accessErr, fs.ErrNotExist)) {
			err = errors.Join(err, fmt.Errorf("volume %s: %w", entry.Name, accessErr))
		}
	}
	return err
}
