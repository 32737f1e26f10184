package socket

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ParseRights returns the file descriptors in the ancillary data control.
func ParseRights(control []byte) (fds []int, err error) {
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil {
		return nil, fmt.Errorf("parse ancillary data: %w", err)
	}
	for index := range messages {
		rights, _ := unix.ParseUnixRights(&messages[index]) // Other types carry no file descriptors.
		fds = append(fds, rights...)
	}
	return fds, nil
}

// DuplicateFDs returns new file descriptors for fds, or none.
func DuplicateFDs(fds []int) (duplicates []int, err error) {
	for _, fd := range fds {
		duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			CloseFDs(duplicates)
			return nil, fmt.Errorf("duplicate file descriptor %d: %w", fd, err)
		}
		duplicates = append(duplicates, duplicate)
	}
	return duplicates, nil
}

// CloseFDs closes fds, which buffer no data.
func CloseFDs(fds []int) {
	for _, fd := range fds {
		_ = unix.Close(fd) // The descriptor is released even on failure.
	}
}
