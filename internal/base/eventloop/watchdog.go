package eventloop

import (
	"os"
	"time"
)

// stallTimeout bounds how long a turn that blocks unexpectedly delays other loops. Workers postpone the timer when a
// third of it has elapsed. The kernel's next tick then always comes first, so that it need not program the CPU's timer.
const stallTimeout = 7 * time.Millisecond

// watchdog is a timerfd that workers postpone as they start turns. Unlike a
// ticker, it wakes no thread while they make progress. The group's mutex guards it.
type watchdog struct {
	timer     timerFD
	file      *os.File
	isArmed   bool
	resetTime time.Duration
}

func newWatchdog() (*watchdog, error) {
	timer, err := newTimerFD()
	if err != nil {
		return nil, err
	}
	return &watchdog{timer: timer, file: os.NewFile(uintptr(timer), "timerfd")}, nil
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
	if !w.isArmed || now-w.resetTime >= stallTimeout/3 {
		w.isArmed, w.resetTime = true, now
		w.timer.setDelay(stallTimeout)
	}
}

func (w *watchdog) disarm() {
	if w.isArmed {
		w.isArmed = false
		w.timer.setDelay(0)
	}
}
