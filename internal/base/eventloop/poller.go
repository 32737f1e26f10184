package eventloop

import (
	"errors"
	"fmt"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/cpu"
)

// eventBuffer receives the events of one poll.
type eventBuffer [64]unix.EpollEvent

// poller is the epoll instance of a group. Any goroutine may call interrupt and
// poll, and one worker at a time may call its other methods.
type poller struct {
	epollFD, interruptFD int
	alarm                timerFD
}

func newPoller() (*poller, error) {
	p := new(poller)
	var errs [3]error
	p.epollFD, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.interruptFD, errs[1] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.alarm, errs[2] = newTimerFD()
	err := errors.Join(errs[:]...)
	if err == nil {
		err = errors.Join(
			unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, p.interruptFD, watcherKey{fd: -1}.makeEvent(readEvents)),
			unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, int(p.alarm), watcherKey{fd: -1}.makeEvent(readEvents)))
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("create the event poller: %w", err)
	}
	return p, nil
}

func (p *poller) close() {
	_, _, _ = unix.Close(int(p.alarm)), unix.Close(p.epollFD), unix.Close(p.interruptFD)
}

// poll returns the available events without blocking.
func (p *poller) poll(buffer *eventBuffer) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollFD), uintptr(unsafe.Pointer(buffer)), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:count]
}

// wait blocks the thread until an event, the alarm or a signal. With isLong it releases the
// Go processor, which lets the runtime's monitor thread sleep too, but delays the return.
func (p *poller) wait(buffer *eventBuffer, isLong bool) []unix.EpollEvent {
	var count int
	if isLong {
		const noTimeout = math.MaxUint32 // -1
		count = cpu.CallBlocking(unix.SYS_EPOLL_PWAIT, uintptr(p.epollFD), uintptr(unsafe.Pointer(buffer)), uintptr(len(buffer)), noTimeout)
	} else {
		count, _ = unix.EpollWait(p.epollFD, buffer[:], -1)
	}
	return buffer[:max(count, 0)]
}

// interrupt ends the current or next wait. The eventfd is edge-triggered, and is never read.
func (p *poller) interrupt() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interruptFD), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}
