package convert

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/wal"
)

const (
	volumesName = "volumes"
	// The earlier formats needed a far larger reserve. The daemon creates a new one.
	reserveName = "reserve"
	// stagedInfix follows the volume's ID in the names of the files that step 4 renames.
	stagedInfix = ".converted"
)

// The suffixes of a volume's files that only the earlier formats have.
var oldSuffixes = []string{".log", ".log.mirror", ".summary", ".intent", ".image", ".state", ".state.mirror"}

// discardLogger hides that an old file lacks its mirror, as each does in format 1.
var discardLogger = slog.New(slog.DiscardHandler)

// oldFile is a file that cannot be written. A missing one reads as zeros.
type oldFile struct {
	c *converter
	// file is nil if the file is missing.
	file store.File
}

func (c *converter) openOldFile(t *task.Task, path string) (*oldFile, error) {
	f := &oldFile{c: c}
	err := t.Offload(func() (err error) {
		f.file, err = c.Files.Open(path, false, c.scheduler.Executor)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return &oldFile{c: c}, nil
	}
	return f, err
}

// Submit implements store.File. A checksum table would otherwise repair its pages.
func (f *oldFile) Submit(op *store.Op) {
	isChange := op.Kind != store.Read && op.Kind != store.ListExtents && op.Kind != store.GetSize
	switch {
	case isChange:
		op.Err = unix.EROFS
	case f.file != nil:
		f.file.Submit(op)
		return
	case op.Kind == store.Read:
		op.Err = nil
		clear(op.Data)
	default:
		op.Err = fs.ErrNotExist
	}
	f.c.scheduler.Defer(op.OnDone)
}

// Close implements store.File.
func (f *oldFile) Close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

func (f *oldFile) close(t *task.Task) error { return t.Offload(f.Close) }

// readInto repeats a read that fails.
func (f *oldFile) readInto(t *task.Task, offset int64, buffer []byte) error {
	return (&metadata.ReadErrors{}).Retry(func() error {
		return store.RunOp(t, f, &store.Op{Kind: store.Read, Offset: offset, Data: buffer})
	})
}

func (f *oldFile) read(t *task.Task, offset int64, size int) ([]byte, error) {
	buffer := bufferpool.AllocateAligned(size)
	if err := f.readInto(t, offset, buffer); err != nil {
		return nil, err
	}
	return buffer, nil
}

// readCopies passes each copy of a file to read. It fails only if read does for all of them.
func (c *converter) readCopies(t *task.Task, path string, suffixes []string, read func(*oldFile) error) error {
	var errs []error
	for _, suffix := range suffixes {
		file, err := c.openOldFile(t, path+suffix)
		if err == nil {
			err = errors.Join(read(file), file.close(t))
		}
		errs = append(errs, err)
	}
	if slices.Contains(errs, nil) {
		return nil
	}
	return errors.Join(errs...)
}

// listPaths returns the sorted paths of the files in directory that isSelected accepts by name. It blocks.
func (c *converter) listPaths(directory string, isSelected func(name string) bool) (paths []string, err error) {
	sizes, err := c.Files.ListFiles(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if isSelected(name) {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths, err
}

// listOldPaths blocks.
func (c *converter) listOldPaths() ([]string, error) {
	volumePaths, volumeErr := c.listPaths(c.getPath(volumesName), func(name string) bool {
		return slices.ContainsFunc(oldSuffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) })
	})
	groupPaths, groupErr := c.listPaths(c.MetadataDirectory, func(name string) bool {
		return strings.HasPrefix(name, GroupLogName)
	})
	return append(volumePaths, groupPaths...), errors.Join(volumeErr, groupErr)
}

// removeClientHistories removes what format 4 has stored of saved VMs and of clients behind a proxy. It blocks.
func (c *converter) removeClientHistories() {
	for _, directory := range []string{c.getPath("clients"), c.getPath("../forwarded")} {
		paths, err := c.listPaths(directory, func(string) bool { return true })
		for _, path := range append(paths, directory) {
			err = errors.Join(err, c.Files.Remove(path))
		}
		if err != nil {
			c.Logger.Warn("cannot remove a directory that is no longer used", "path", directory, "error", err)
		}
	}
}

// requireNoOldFiles concerns a directory without a superblock. The group log may hold writes that its images lack.
func (c *converter) requireNoOldFiles(t *task.Task) error {
	return t.Offload(func() error {
		paths, err := c.listOldPaths()
		if err == nil && len(paths) > 0 {
			return fmt.Errorf("%w: %w", ErrNotConverted,
				refuseCrashed("the superblock is lost, and %s has an earlier format", paths[0]))
		}
		return err
	})
}

// removeNewFiles undoes step 2. It blocks.
func (c *converter) removeNewFiles() error {
	paths, err := c.listPaths(c.getPath(volumesName), func(name string) bool {
		return strings.Contains(name, stagedInfix) || strings.Contains(name, ".checkpoint")
	})
	for _, path := range append(paths, c.LogPath, c.LogPath+wal.MirrorSuffix) {
		err = errors.Join(err, c.Files.Remove(path))
	}
	return err
}

// finish is step 4. It blocks, and does nothing in a directory without old files.
func (c *converter) finish() error {
	stagedPaths, stagedErr := c.listPaths(c.getPath(volumesName), func(name string) bool {
		return strings.Contains(name, stagedInfix)
	})
	oldPaths, oldErr := c.listOldPaths()
	if err := errors.Join(stagedErr, oldErr); err != nil || len(oldPaths) == 0 && c.DiskID == "" {
		return err
	}
	for _, path := range stagedPaths {
		directory, name := filepath.Split(path)
		if err := c.Files.Rename(path, directory+strings.Replace(name, stagedInfix, "", 1)); err != nil {
			return err
		}
	}
	if err := c.rewriteCatalog(); err != nil {
		return err
	}
	c.removeClientHistories()
	for _, path := range append([]string{c.getPath(reserveName)}, oldPaths...) {
		if id, isLog := strings.CutSuffix(filepath.Base(path), ".log"); isLog {
			if err := c.Volatile.Remove(id + ".tail"); err != nil {
				return err
			}
		}
		if err := c.Files.Remove(path); err != nil {
			return err
		}
	}
	return nil
}
