package vhostuser

import (
	"encoding/binary"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

var eventIncrement = binary.NativeEndian.AppendUint64(nil, 1)

// notifier is a call file descriptor: an eventfd, or a socket as in User-Mode Linux.
type notifier struct {
	fd       int
	isSocket bool
}

// newNotifier checks the type of fd, because a write to any other type could block.
func newNotifier(fd int) (notifier, error) {
	if _, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); err == nil {
		return notifier{fd: fd, isSocket: true}, nil
	}
	target, err := os.Readlink("/proc/self/fd/" + strconv.Itoa(fd))
	if err != nil {
		return notifier{}, fmt.Errorf("identify the call file descriptor: %w", err)
	}
	if target != "anon_inode:[eventfd]" {
		return notifier{}, fmt.Errorf("call file descriptor is %q, expected an eventfd or a socket", target)
	}
	return notifier{fd: fd}, unix.SetNonblock(fd, true)
}

// signaler writes to the notifiers of one connection.
//
// The front end shares an eventfd's O_NONBLOCK flag, and Linux has no per-call
// flag for writes to one. A front end that clears the flag and fills the counter
// therefore blocks the write. The signalWatchdog ends that write, and the connection.
type signaler struct {
	// activeFD is the eventfd that is being written, and otherwise noFD.
	activeFD atomic.Int32
	// closeMutex keeps a file descriptor from being reused while the watchdog reads it.
	closeMutex sync.Mutex
}

func newSignaler() *signaler {
	s := &signaler{}
	s.activeFD.Store(noFD)
	return s
}

// signal runs on the loop. A full notifier already has a signal pending, and a
// broken one affects only its own guest, so errors are ignored.
func (s *signaler) signal(target notifier) {
	switch {
	case target.fd == noFD:
	case target.isSocket:
		_ = unix.Send(target.fd, eventIncrement, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	default:
		s.activeFD.Store(int32(target.fd))
		_, _ = unix.Write(target.fd, eventIncrement)
		s.activeFD.Store(noFD)
	}
}

// closeNotifier closes a notifier that the loop no longer uses.
func (s *signaler) closeNotifier(target notifier) {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	closeFD(target.fd)
}

// resetFullCounter reads the eventfd of the active write if its counter is full.
func (s *signaler) resetFullCounter() bool {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	fd := s.activeFD.Load()
	if fd == noFD {
		return false
	}
	if readyCount, err := unix.Poll([]unix.PollFd{{Fd: fd, Events: unix.POLLOUT}}, 0); err != nil || readyCount > 0 {
		return false
	}
	_, _ = unix.Preadv2(int(fd), [][]byte{make([]byte, len(eventIncrement))}, -1, unix.RWF_NOWAIT)
	return true
}
