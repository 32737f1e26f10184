package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	reserveName = "reserve"
	// reserveSlack covers the blocks that a replacement needs beyond its content, for the directory and the extent tree.
	reserveSlack = 64 << 10
	// minReserveSize is increased by twice the size of the largest file that was replaced, for a file and its mirror.
	minReserveSize = 512 << 10
	// punchAllowance is what discards may borrow on a full XFS, which returns it only once they have freed enough.
	punchAllowance = 1 << 20
)

// temporaryNamePattern matches the files that replaceFile creates.
var temporaryNamePattern = regexp.MustCompile(`^\..+\.[0-9]+$`)

// reserve is an allocated file whose space WriteFile borrows on a full file system.
type reserve struct {
	mutex sync.Mutex
	// file is nil before PrepareMetadataDirectory. It has size bytes, of which only WriteFile may use replacementSize.
	file                  *os.File
	size, replacementSize int64
}

// PrepareMetadataDirectory removes the temporary files that a crash has left below directory, and reserves
// space there, with which WriteFile can replace a file on a full file system. It precedes the first WriteFile.
func (d *Disk) PrepareMetadataDirectory(directory string) error {
	err := filepath.WalkDir(directory+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrPermission) {
			return nil // Such as lost+found.
		}
		if err == nil && entry.Type().IsRegular() && temporaryNamePattern.MatchString(entry.Name()) {
			err = os.Remove(path)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("remove temporary files: %w", err)
	}
	if err := d.spare.create(directory); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(directory, reserveName), os.O_RDWR|os.O_CREATE, fileMode)
	if IsNoSpace(err) {
		return nil // A node must start on a full file system, in order to delete a volume.
	} else if err != nil {
		return err
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return errors.Join(&os.PathError{Op: "stat", Path: file.Name(), Err: err}, file.Close())
	}
	d.reserve.file = file
	// A full XFS fails fallocate even for an allocated range, so allocate cannot confirm the existing blocks.
	if status.Blocks*statBlockSize >= status.Size {
		d.reserve.size = status.Size
	}
	d.reserve.allocate(status.Size)
	d.reserve.refill(0)
	return nil
}

// sharesFileSystem reports that the reserve is on the file system of fd.
func (r *reserve) sharesFileSystem(fd int) bool {
	var own, other unix.Stat_t
	return r.file != nil && unix.Fstat(int(r.file.Fd()), &own) == nil && unix.Fstat(fd, &other) == nil && own.Dev == other.Dev
}

func (r *reserve) getTargetSize() int64 { return r.replacementSize + punchAllowance }

// refill allocates as much of the reserve as fits, after a file of contentSize bytes was written.
func (r *reserve) refill(contentSize int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.replacementSize = max(r.replacementSize, minReserveSize+2*contentSize)
	r.allocate(r.getTargetSize())
}

func (r *reserve) allocate(targetSize int64) {
	if r.file == nil {
		return
	}
	// The first call covers the existing bytes too, which are a hole in a copied data directory.
	for step := targetSize - r.size; step > 0 && r.size < targetSize; {
		step = min(step, targetSize-r.size)
		if unix.Fallocate(int(r.file.Fd()), 0, r.size, step) == nil {
			r.size += step
		} else {
			step = step / 2 &^ (1<<12 - 1)
		}
	}
}

// retryWithSpace frees space for contentSize bytes, runs replace, and takes back the space
// that the replaced file has freed. It repeats that if another writer took the space first.
// With isPunch, the space may not return, so enough for the replacements stays.
func (r *reserve) retryWithSpace(contentSize int64, isPunch bool, replace func() error, fullErr error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.allocate(r.getTargetSize())
	var minSize int64
	if isPunch {
		minSize = r.replacementSize
	}
	err := fullErr
	for IsNoSpace(err) && r.size > minSize {
		size := max(minSize, r.size-contentSize-reserveSlack)
		// A journaling file system reuses freed blocks only after a commit.
		if releaseErr := errors.Join(r.file.Truncate(size), r.file.Sync()); releaseErr != nil {
			return errors.Join(err, releaseErr)
		}
		r.size, err = size, replace()
	}
	return err
}

func (r *reserve) close() error {
	if r.file == nil {
		return nil
	}
	return r.file.Close()
}
