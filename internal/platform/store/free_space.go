package store

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// unlimitedBytes exceeds any volume, and leaves room for arithmetic.
const unlimitedBytes = 1 << 60

// ReadFreeBytes returns the space that an unprivileged user may allocate in directory. A file system that reports no size has no limit.
func ReadFreeBytes(directory string) (int64, error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	if fileSystem.Blocks == 0 {
		return unlimitedBytes, nil
	}
	return int64(fileSystem.Bavail) * fileSystem.Frsize, nil
}

// GetFreeBytes implements FileSystem.
func (d *Disk) GetFreeBytes(directory string) (int64, error) { return ReadFreeBytes(directory) }
