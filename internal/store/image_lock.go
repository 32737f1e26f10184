package store

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"twindisk/internal/faultpoint"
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
	if faultpoint.IsActive("skip-qemu-image-lock") {
		return nil
	}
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
