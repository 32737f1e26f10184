package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"twindisk/internal/control/catalog"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/store"
)

// minRunDirectoryBytes covers the small files that a start writes.
const minRunDirectoryBytes = 64 << 10

// CheckStorage checks that this process could open the images, and the log, and write its directories. It does not disturb a running node.
func CheckStorage(settings *config.Node) error {
	disk, err := store.NewDisk()
	if err != nil {
		return err
	}
	err = catalog.CheckStoredImages(disk, settings.Node, settings.MetadataDirectory(), settings.VolumeDirectory())
	return errors.Join(err, checkDirectory("data_directory", settings.DataDirectory), checkDirectory("run_directory", settings.RunDirectory),
		checkRunDirectory(settings), checkLogFiles(settings), disk.Close())
}

// checkDirectory checks that this process may create files in the directory at path, or could create that directory.
func checkDirectory(key, path string) error {
	err := unix.Access(path+"/.", unix.W_OK|unix.X_OK)
	if errors.Is(err, fs.ErrNotExist) {
		var probePath string
		for parent := path; errors.Is(err, fs.ErrNotExist) && parent != filepath.Dir(parent); {
			parent = filepath.Dir(parent)
			_, err = os.Lstat(parent)
			probePath = parent
		}
		if probePath, err = os.MkdirTemp(probePath, ".twindisk-check-"); err == nil {
			err = os.Remove(probePath)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: this user cannot create or write %s: %w", key, path, err)
	}
	return nil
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
