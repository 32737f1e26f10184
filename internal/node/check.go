package node

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"twindisk/internal/catalog"
	"twindisk/internal/config"
	"twindisk/internal/store"
)

// minRunDirectoryBytes covers the small files that a start writes.
const minRunDirectoryBytes = 64 << 10

// CheckStorage checks that this process could open the images and write the run directory. It does not disturb a running node.
func CheckStorage(settings *config.Node) error {
	disk, err := store.NewDisk()
	if err != nil {
		return err
	}
	err = catalog.CheckStoredImages(disk, settings.Node, settings.MetadataDirectory(), settings.VolumeDirectory())
	return errors.Join(err, checkRunDirectory(settings), disk.Close())
}

func checkRunDirectory(settings *config.Node) error {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(settings.RunDirectory, &fileSystem)
	if err != nil || fileSystem.Blocks == 0 {
		return nil //nolint:nilerr // A start creates a missing directory, and ramfs has no size.
	}
	if int64(fileSystem.Bavail)*fileSystem.Bsize < minRunDirectoryBytes || fileSystem.Files > 0 && fileSystem.Ffree == 0 {
		return fmt.Errorf("the run directory %s is full", settings.RunDirectory)
	}
	return nil
}
