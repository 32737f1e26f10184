package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

// VolatileStore holds named memory regions that outlive the process, but not the boot.
// Its methods block, and any goroutine may call them.
type VolatileStore interface {
	// Map returns the region with name, which has sizeBytes. It is all zeros
	// unless a process of this boot has written it. A store to it survives a crash of the process.
	Map(name string, sizeBytes int) ([]byte, error)
	// Exists reports whether Map has created the region with name, possibly in an earlier boot.
	Exists(name string) (bool, error)
	// Unmap releases a result of Map. The region keeps its content.
	Unmap(region []byte) error
	// Remove deletes the region with name. A missing one is no error.
	Remove(name string) error
}

// RunDirectory is the VolatileStore of the operating system. Each region is a shared mapping
// of a file. The file's last block names the boot and the inode, so neither a file of an
// earlier boot nor a copy is taken for the region.
type RunDirectory struct {
	Path   string
	BootID string
}

// Map implements VolatileStore.
func (d RunDirectory) Map(name string, sizeBytes int) ([]byte, error) {
	if err := os.MkdirAll(d.Path, directoryMode); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(d.Path, name), os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var status unix.Stat_t
	var mapping []byte
	// Without the allocation, a store to a full file system would raise SIGBUS.
	fd, fileSize := int(file.Fd()), sizeBytes+block.Size
	if err = errors.Join(unix.Fstat(fd, &status), unix.Fallocate(fd, 0, 0, int64(fileSize))); err == nil {
		mapping, err = unix.Mmap(fd, 0, fileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "map", Path: file.Name(), Err: err}
	}
	if owner := fmt.Appendf(nil, "%s %d %d\n", d.BootID, status.Dev, status.Ino); !bytes.HasPrefix(mapping[sizeBytes:], owner) {
		clear(mapping)
		copy(mapping[sizeBytes:], owner)
	}
	return mapping[:sizeBytes], nil
}

// Exists implements VolatileStore.
func (d RunDirectory) Exists(name string) (bool, error) {
	_, err := os.Stat(filepath.Join(d.Path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Unmap implements VolatileStore.
func (d RunDirectory) Unmap(region []byte) error { return unix.Munmap(region[:cap(region)]) }

// Remove implements VolatileStore.
func (d RunDirectory) Remove(name string) error {
	if err := os.Remove(filepath.Join(d.Path, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
