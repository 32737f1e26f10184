package cpu

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The operations of futex(2), for a futex that is private to the process.
const futexWait, futexWake = 128, 129

// Signal wakes one thread without the Go scheduler. The zero value is not raised.
type Signal struct {
	isRaised atomic.Uint32
	// timeout belongs to Wait, which would otherwise allocate it.
	timeout unix.Timespec
}

// Raise ends the current or next Wait.
func (s *Signal) Raise() {
	s.isRaised.Store(1)
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.isRaised)), futexWake, 1)
}

// Wait blocks the thread for about timeout at most, and reports whether it has consumed a Raise.
func (s *Signal) Wait(timeout time.Duration) bool {
	for start := ReadClock(); s.isRaised.Swap(0) == 0; {
		remaining := timeout - (ReadClock() - start)
		if remaining <= 0 {
			return false
		}
		s.timeout = unix.NsecToTimespec(int64(remaining))
		CallBlocking(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.isRaised)), futexWait, 0, uintptr(unsafe.Pointer(&s.timeout)))
	}
	return true
}
