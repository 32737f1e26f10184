package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// This file sets aside the space into which a volume's metadata can grow, so that a full data directory stops only the sparse images in it.

const (
	// A reservation leaves 1/spareDivisor of the free space.
	spareDivisor = 16
	// maxStateReserve exceeds the state files of any node at the default size of the checksum cache.
	maxStateReserve = 2 << 30
)

// VolumeSpace is the space that one volume's metadata may come to need. The zero values of its sizes end a reservation.
type VolumeSpace struct {
	VolumeID uint64
	// SparseImagePath is the path of an image that is allocated as guests write, and otherwise empty.
	SparseImagePath string
	// Each of the existing files at TablePaths is written in place, up to TableBytes.
	TablePaths []string
	TableBytes int64
	// StateBytes is for the files that WriteFile replaces.
	StateBytes int64
}

// ReserveSpace blocks. It reserves nothing for a sparse image beside the metadata, whose own writes need free space too.
// An error means that it has reserved only a part.
func (d *Disk) ReserveSpace(space VolumeSpace) error {
	if isOnFileSystemOf(space.SparseImagePath, d.reserve.directory) {
		return nil
	}
	tableErr := d.reserve.allocateTables(space)
	return cmp.Or(tableErr, d.reserve.setStateBytes(space.VolumeID, space.StateBytes, tableErr == nil))
}

func isOnFileSystemOf(path, directory string) bool {
	var file, parent unix.Stat_t
	return unix.Stat(path, &file) == nil && unix.Stat(directory, &parent) == nil && file.Dev == parent.Dev
}

// getUsableBytes returns the free space that reservations may take.
func (r *reserve) getUsableBytes() int64 {
	freeBytes, _ := ReadFreeBytes(r.directory) // After an error, nothing is usable.
	return freeBytes - freeBytes/spareDivisor
}

// setStateBytes takes sizeBytes. If that does not fit, or without hasTables, it leaves half of the usable space to the tables and the other volumes.
// The state files then hold the checksums for which a table finds no space.
func (r *reserve) setStateBytes(volumeID uint64, sizeBytes int64, hasTables bool) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stateSize -= r.stateSizes[volumeID]
	delete(r.stateSizes, volumeID)
	if sizeBytes == 0 {
		return nil
	}
	// The file keeps the size that an earlier process or volume has given it.
	usableBytes := r.getUsableBytes() + max(0, r.size-r.getTargetSize())
	sizeBytes = min(sizeBytes, maxStateReserve-r.stateSize)
	if sizeBytes > usableBytes {
		err = fmt.Errorf("its state files may need %d bytes, and %s can spare %d", sizeBytes, r.directory, usableBytes)
	}
	if err != nil || !hasTables {
		sizeBytes = min(sizeBytes, usableBytes/2)
	}
	r.stateSizes[volumeID] = sizeBytes
	r.stateSize += sizeBytes
	r.allocate(r.getTargetSize())
	return err
}

// allocateTables allocates all of the tables, or nothing.
func (r *reserve) allocateTables(space VolumeSpace) error {
	var missingBytes int64
	for _, path := range space.TablePaths {
		var status unix.Stat_t
		if err := unix.Stat(path, &status); err != nil {
			return &os.PathError{Op: "stat", Path: path, Err: err}
		}
		missingBytes += max(0, space.TableBytes-status.Blocks*statBlockSize)
	}
	if missingBytes == 0 {
		return nil
	}
	if usableBytes := r.getUsableBytes(); missingBytes > usableBytes {
		return fmt.Errorf("its checksum table needs %d more bytes, and %s can spare %d", missingBytes, r.directory, usableBytes)
	}
	for _, path := range space.TablePaths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, space.TableBytes)
		if err = errors.Join(err, file.Close()); err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
			return &os.PathError{Op: "allocate", Path: path, Err: err}
		}
	}
	return nil
}
