package store

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// QEMU locks an image with shared open file description (OFD) locks on single bytes, in block/file-posix.c.
// Byte usedBase+p announces that a process uses permission p, and byte deniedBase+p that it denies p to others.
const (
	usedBase, deniedBase = 100, 200

	readPermission, writePermission, resizePermission = 0, 1, 3
)

var (
	heldLockOffsets        = []int64{usedBase + readPermission, usedBase + writePermission, usedBase + resizePermission, deniedBase + writePermission, deniedBase + resizePermission}
	conflictingLockOffsets = []int64{deniedBase + readPermission, deniedBase + writePermission, deniedBase + resizePermission, usedBase + writePermission, usedBase + resizePermission}
)

// lockAgainstQEMU takes the locks of an exclusive writer on fd, until it is closed. Like QEMU, it
// locks before it tests, so of two processes that race, at most one succeeds.
func lockAgainstQEMU(fd int) error {
	for _, offset := range heldLockOffsets {
		err := unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: offset, Len: 1})
		if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
			return ErrInUse
		} else if err != nil {
			return fmt.Errorf("lock byte %d: %w", offset, err)
		}
	}
	for _, offset := range conflictingLockOffsets {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
		if err := unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &lock); err != nil {
			return fmt.Errorf("test the lock on byte %d: %w", offset, err)
		}
		if lock.Type != unix.F_UNLCK {
			return ErrInUse
		}
	}
	return nil
}

// A child process holds copies of the descriptors between its fork and its exec. Nothing can end a
// block device's claim before the last copy is closed, so an open waits for up to claimTimeout.
const claimTimeout, claimPollInterval = time.Second, time.Millisecond

// openExclusively claims a block device. Without O_CREAT, O_EXCL has no effect on a regular file.
func openExclusively(path string) (fd int, err error) {
	for deadline := time.Now().Add(claimTimeout); time.Now().Before(deadline); time.Sleep(claimPollInterval) {
		fd, err = unix.Open(path, unix.O_RDWR|unix.O_EXCL|unix.O_CLOEXEC, 0)
		if !errors.Is(err, unix.EBUSY) {
			return fd, err
		}
	}
	return -1, ErrInUse
}

// unlockAndClose releases the locks explicitly, since a child process between fork and exec would keep them.
func unlockAndClose(fd int) error {
	unlockErr := unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
	return errors.Join(unlockErr, unix.Flock(fd, unix.LOCK_UN), unix.Close(fd))
}

// CheckAccess returns an error unless this process may read and write path. It does not open it.
func CheckAccess(path string) error {
	if err := unix.Faccessat(unix.AT_FDCWD, path, unix.R_OK|unix.W_OK, unix.AT_EACCESS); err != nil {
		return &fs.PathError{Op: "access", Path: path, Err: err}
	}
	return nil
}
