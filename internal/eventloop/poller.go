package eventloop

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/cpu"
)

// poller is the epoll instance of a group. Any goroutine may call interrupt,
// and one worker at a time may call its other methods.
type poller struct {
	epollFD, interruptFD int
	events               [128]unix.EpollEvent

	// parkFile is a second epoll instance, registered with Go's netpoller, that
	// watches epollFD only during park. If the netpoller watched epollFD itself,
	// every event would also wake one of the runtime's threads.
	parkFD         int
	parkFile       *os.File
	parkConnection syscall.RawConn
	isParkOverFn   func(uintptr) bool
}

func newPoller() (*poller, error) {
	p := new(poller)
	var errs [3]error
	p.epollFD, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.parkFD, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.interruptFD, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err := errors.Join(errs[:]...)
	if err == nil {
		err = errors.Join(
			unix.SetNonblock(p.parkFD, true),
			unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, p.interruptFD, watcherKey{fd: -1}.makeEvent(readEvents)),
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
	p.isParkOverFn = func(uintptr) bool { return len(p.pollInstance(p.parkFD)) > 0 }
	return p, nil
}

func (p *poller) close() {
	_, _, _ = p.parkFile.Close(), unix.Close(p.epollFD), unix.Close(p.interruptFD)
}

// poll returns the available events without blocking. They are valid until the next call.
func (p *poller) poll() []unix.EpollEvent { return p.pollInstance(p.epollFD) }

func (p *poller) pollInstance(fd int) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(fd), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return p.events[:count]
}

// wait blocks the thread for at most a millisecond. It has the lowest wake-up latency.
func (p *poller) wait() []unix.EpollEvent {
	count, _ := unix.EpollWait(p.epollFD, p.events[:], 1) // EINTR counts as a timeout.
	return p.events[:max(count, 0)]
}

// park blocks only the goroutine, which lets the runtime's monitor thread sleep too.
func (p *poller) park() []unix.EpollEvent {
	err := unix.EpollCtl(p.parkFD, unix.EPOLL_CTL_MOD, p.epollFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
	if err == nil {
		err = p.parkConnection.Read(p.isParkOverFn)
	}
	if err != nil {
		panic(fmt.Sprintf("wait for events: %v", err)) // Both descriptors outlive the workers.
	}
	return p.poll()
}

// interrupt ends the current or next wait or park. The eventfd is edge-triggered, and is never read.
func (p *poller) interrupt() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interruptFD), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// waitOnThisCPU is wait, for a machine with CPUs to spare.
func (p *poller) waitOnThisCPU() (events []unix.EpollEvent) {
	cpu.RunPinned(func() { events = p.wait() })
	return events
}
