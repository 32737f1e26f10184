package eventloop

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventBuffer receives the events of one poll.
type eventBuffer [64]unix.EpollEvent

// poller is the epoll instance of a group. Any goroutine may call interrupt and
// poll, and one worker at a time may call its other methods.
type poller struct {
	epollFD, interruptFD int
	alarm                timerFD

	// parkFile is a second epoll instance, registered with Go's netpoller, that
	// watches epollFD only during park. If the netpoller watched epollFD itself,
	// every event would also wake one of the runtime's threads.
	parkFD         int
	parkFile       *os.File
	parkConnection syscall.RawConn
	parkEvents     [1]unix.EpollEvent
	isParkOverFn   func(uintptr) bool
}

func newPoller() (*poller, error) {
	p := new(poller)
	var errs [4]error
	p.epollFD, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.parkFD, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.interruptFD, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.alarm, errs[3] = newTimerFD()
	err := errors.Join(errs[:]...)
	if err == nil {
		err = errors.Join(
			unix.SetNonblock(p.parkFD, true),
			unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, p.interruptFD, watcherKey{fd: -1}.makeEvent(readEvents)),
			unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, int(p.alarm), watcherKey{fd: -1}.makeEvent(readEvents)),
			unix.EpollCtl(p.parkFD, unix.EPOLL_CTL_ADD, p.epollFD, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	}
	p.parkFile = os.NewFile(uintptr(p.parkFD), "epoll")
	if err == nil {
		p.parkConnection, err = p.parkFile.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("create the event poller: %w", err)
	}
	p.isParkOverFn = func(uintptr) bool { return len(pollInstance(p.parkFD, p.parkEvents[:])) > 0 }
	return p, nil
}

func (p *poller) close() {
	_, _, _, _ = p.parkFile.Close(), unix.Close(int(p.alarm)), unix.Close(p.epollFD), unix.Close(p.interruptFD)
}

// poll returns the available events without blocking.
func (p *poller) poll(buffer *eventBuffer) []unix.EpollEvent {
	return pollInstance(p.epollFD, buffer[:])
}

func pollInstance(fd int, buffer []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:count]
}

// wait blocks the thread until an event, the alarm or a signal.
func (p *poller) wait(buffer *eventBuffer) []unix.EpollEvent {
	count, _ := unix.EpollWait(p.epollFD, buffer[:], -1)
	return buffer[:max(count, 0)]
}

// park blocks only the goroutine, which lets the runtime's monitor thread sleep too.
func (p *poller) park(buffer *eventBuffer) []unix.EpollEvent {
	err := unix.EpollCtl(p.parkFD, unix.EPOLL_CTL_MOD, p.epollFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
	if err == nil {
		err = p.parkConnection.Read(p.isParkOverFn)
	}
	if err != nil {
		panic(fmt.Sprintf("wait for events: %v", err)) // Both descriptors outlive the workers.
	}
	return p.poll(buffer)
}

// interrupt ends the current or next wait or park. The eventfd is edge-triggered, and is never read.
func (p *poller) interrupt() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interruptFD), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}
