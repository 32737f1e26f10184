package store

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/task"
)

// This file keeps btrfs from copying on write, so that an overwrite succeeds without free space.

const (
	noCopyOnWriteFlag = 0x00800000 // FS_NOCOW_FL
	// copyStepBytes is written and synced between two notices of progress.
	copyStepBytes = 4 << 20
)

// ErrNotRewritten marks a failure of RewriteWithoutCopyOnWrite after which the file is usable.
var ErrNotRewritten = errors.New("cannot rewrite the file without copy-on-write")

// disableCopyOnWrite takes effect only on an empty file.
func disableCopyOnWrite(fd int) error {
	var fileSystem unix.Statfs_t
	if err := unix.Fstatfs(fd, &fileSystem); err != nil || fileSystem.Type != unix.BTRFS_SUPER_MAGIC {
		return err
	}
	// btrfs refuses that flag while the file has a compression flag of its directory.
	return errors.Join(unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, 0), unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, noCopyOnWriteFlag))
}

// CopyDurably replaces the content of targetPath, which it may create, by an allocated copy without copy-on-write.
// It copies in steps, each of which counts as progress of t.
func CopyDurably(t *task.Task, sourcePath, targetPath string) error {
	var input, output *os.File
	err := t.Offload(func() (err error) {
		if input, err = os.Open(sourcePath); err != nil {
			return err
		}
		if output, err = os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode); err != nil {
			return err
		}
		return disableCopyOnWrite(int(output.Fd()))
	})
	for count := int64(copyStepBytes); err == nil && count == copyStepBytes; {
		err = t.Offload(func() (err error) {
			// The wrapper rules out a reflink, after which each overwrite would allocate space.
			count, err = io.Copy(struct{ io.Writer }{output}, io.LimitReader(input, copyStepBytes))
			return errors.Join(err, output.Sync())
		})
	}
	closeErr := t.Offload(func() error { return errors.Join(input.Close(), output.Close()) })
	return cmp.Or(err, closeErr)
}

// RewriteWithoutCopyOnWrite changes only an existing file on btrfs that has copy-on-write, such as one that was copied there.
// path may be a symbolic link. It leads to the whole content at each instant, and to the original inode unless the rewrite is interrupted.
func RewriteWithoutCopyOnWrite(t *task.Task, path string) error {
	r := &fileRewrite{}
	isNeeded := false
	err := t.Offload(func() (err error) { isNeeded, err = r.prepareFiles(path); return err })
	if err == nil && isNeeded {
		err = r.rewriteContent(t)
	}
	if finishErr := t.Offload(r.releaseFiles); finishErr != nil {
		return finishErr
	}
	if err != nil {
		return errors.Join(ErrNotRewritten, err)
	}
	return nil
}

// fileRewrite is the state of RewriteWithoutCopyOnWrite.
type fileRewrite struct {
	path, temporaryPath string
	// lockedFDs keeps Disk.Open from both inodes.
	lockedFDs []int
	// hasTemporaryFile means that this rewrite has created the file at temporaryPath.
	hasTemporaryFile bool
}

// prepareFiles reports whether the file needs a rewrite. It also removes the temporary file of an interrupted one.
func (r *fileRewrite) prepareFiles(path string) (isNeeded bool, err error) {
	var fileSystem unix.Statfs_t
	if unix.Statfs(path, &fileSystem) != nil || fileSystem.Type != unix.BTRFS_SUPER_MAGIC {
		return false, nil // Disk.Open creates a missing file, or reports the error.
	}
	if r.path, err = filepath.EvalSymlinks(path); err != nil {
		return false, err
	}
	r.temporaryPath = filepath.Join(filepath.Dir(r.path), "."+filepath.Base(r.path)+".0") // It matches temporaryNamePattern.
	if err = r.lockFile(r.path, 0); err != nil {
		return false, err
	}
	if err = os.Remove(r.temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	flags, err := unix.IoctlGetUint32(r.lockedFDs[0], unix.FS_IOC_GETFLAGS)
	if err != nil || flags&noCopyOnWriteFlag != 0 {
		return false, err
	}
	r.hasTemporaryFile = true
	return true, r.lockFile(r.temporaryPath, unix.O_CREAT|unix.O_EXCL)
}

func (r *fileRewrite) lockFile(path string, openFlags int) error {
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC|openFlags, fileMode)
	if err == nil {
		r.lockedFDs = append(r.lockedFDs, fd)
		err = unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB)
	}
	if err != nil {
		return &fs.PathError{Op: "lock", Path: path, Err: err}
	}
	return nil
}

// rewriteContent exchanges the file with a copy twice. The second time returns the original inode, since new ones mark a restored data directory.
func (r *fileRewrite) rewriteContent(t *task.Task) error {
	exchangeFiles := func() error {
		if err := unix.Renameat2(unix.AT_FDCWD, r.temporaryPath, unix.AT_FDCWD, r.path, unix.RENAME_EXCHANGE); err != nil {
			return &fs.PathError{Op: "exchange", Path: r.path, Err: err}
		}
		return syncPath(filepath.Dir(r.path))
	}
	for range 2 {
		if err := CopyDurably(t, r.path, r.temporaryPath); err != nil {
			return err
		}
		if err := t.Offload(exchangeFiles); err != nil {
			return err
		}
	}
	return nil
}

// releaseFiles fails unless the inode at path is durable there. Otherwise a power loss could undo later writes.
func (r *fileRewrite) releaseFiles() (err error) {
	if r.hasTemporaryFile {
		if err = syncPath(filepath.Dir(r.path)); err == nil {
			_ = os.Remove(r.temporaryPath) // The next rewrite repeats that.
		}
	}
	for _, fd := range r.lockedFDs {
		err = errors.Join(err, unlockAndClose(fd))
	}
	return err
}
