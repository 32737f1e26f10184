package eventloop

import (
	"container/heap"
	"fmt"
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// never is later than any deadline.
const never = time.Duration(math.MaxInt64)

// timerFD is a kernel timer that makes its descriptor readable.
type timerFD int

func newTimerFD() (timerFD, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return -1, fmt.Errorf("create a timer: %w", err)
	}
	return timerFD(fd), nil
}

// setDelay starts the timer anew, or stops it if delay is 0.
func (fd timerFD) setDelay(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	// The call cannot block, and fails only for invalid arguments.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(fd), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// timer is one call of After.
type timer struct {
	deadline time.Duration
	loop     *Loop
	callback func()
}

// timerHeap implements heap.Interface. It holds values, which saves an allocation and cache misses under the group's mutex.
type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(item any)     { *h = append(*h, item.(timer)) }

// Pop returns nil, since an interface value would be allocated.
func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = timer{}, (*h)[:last]
	return nil
}

// add is heap.Push without an allocation.
func (h *timerHeap) add(added timer) {
	*h = append(*h, added)
	heap.Fix(h, len(*h)-1)
}

func (h timerHeap) getEarliest() time.Duration {
	if len(h) == 0 {
		return never
	}
	return h[0].deadline
}

// popExpired posts the earliest timer's callback, whose deadline has passed.
func (h *timerHeap) popExpired() turnRequest {
	expired := (*h)[0]
	heap.Pop(h)
	return expired.loop.addCallback(expired.callback, requestSlack)
}

// timers holds a group's deadlines. Workers check them between turns, since a timer of the Go
// runtime would wake two threads. The group's mutex guards it.
type timers struct {
	pending timerHeap
	// alarm ends the poller's sleep at alarmTime.
	alarm     timerFD
	alarmTime time.Duration
}

// setAlarm makes the alarm expire no later than the earliest timer.
func (t *timers) setAlarm(now time.Duration) {
	deadline := t.pending.getEarliest()
	if deadline != never && (deadline < t.alarmTime || t.alarmTime <= now) {
		t.alarmTime = deadline
		t.alarm.setDelay(max(deadline-now, 1))
	}
}
