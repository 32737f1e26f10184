package eventloop

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// stallTimeout bounds how long a turn that blocks unexpectedly delays other loops.
	stallTimeout = 2 * time.Millisecond
	// watchdogResetInterval bounds the rate of system calls that postpone the timer.
	watchdogResetInterval = stallTimeout / 2
)

// watchdog is a timerfd that workers postpone as they start turns. Unlike a
// ticker, it wakes no thread while they make progress. The group's mutex guards it.
type watchdog struct {
	fd        int
	file      *os.File
	isArmed   bool
	resetTime time.Duration
}

func newWatchdog() (*watchdog, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create the watchdog timer: %w", err)
	}
	return &watchdog{fd: fd, file: os.NewFile(uintptr(fd), "timerfd")}, nil
}

// run calls onExpiry each time the timer expires, until the file is closed.
func (w *watchdog) run(onExpiry func()) {
	var expiryCount [8]byte
	for {
		if _, err := w.file.Read(expiryCount[:]); err != nil {
			return
		}
		onExpiry()
	}
}

func (w *watchdog) postpone(now time.Duration) {
	if !w.isArmed || now-w.resetTime >= watchdogResetInterval {
		w.isArmed, w.resetTime = true, now
		w.setTimer(stallTimeout)
	}
}

func (w *watchdog) disarm() {
	if w.isArmed {
		w.isArmed = false
		w.setTimer(0)
	}
}

func (w *watchdog) setTimer(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	// The call cannot block, and fails only for invalid arguments.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(w.fd), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}
