package client

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readNonblocking reads from a non-blocking fd without involving the Go scheduler.
func readNonblocking(fd int, buffer []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return int(count), errno
}

func newEventFD() (int, error) { return unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK) }

// signalEventFD makes fd readable. It can only fail if fd is readable already.
func signalEventFD(fd int) {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(&increment)), 8)
}

// clearEventFD resets fd, and reports whether it was signaled.
func clearEventFD(fd int) bool {
	var counter [8]byte
	_, errno := readNonblocking(fd, counter[:])
	return errno == 0
}
