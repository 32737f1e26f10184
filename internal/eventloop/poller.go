package eventloop

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is the epoll instance of a worker. Any other goroutine may call only interrupt.
type poller struct {
	epollFD, interruptFD int
	events               [128]unix.EpollEvent

	// watchers is indexed by file descriptor.
	watchers []*Watcher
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
			unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, p.interruptFD, &unix.EpollEvent{Events: readEvents, Fd: -1}),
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
	p.isParkOverFn = func(uintptr) bool { return len(p.pollInstance(p.parkFD, 0)) > 0 }
	return p, nil
}

func (p *poller) close() {
	_, _, _ = p.parkFile.Close(), unix.Close(p.epollFD), unix.Close(p.interruptFD)
}

func (p *poller) control(operation int, watcher *Watcher) error {
	return unix.EpollCtl(p.epollFD, operation, watcher.fd, &unix.EpollEvent{Events: watcher.events, Fd: int32(watcher.fd)})
}

// add reports the descriptor's present readiness as an event, so none is lost when a loop moves.
func (p *poller) add(watcher *Watcher) error {
	if err := p.control(unix.EPOLL_CTL_ADD, watcher); err != nil {
		return err
	}
	if missingCount := watcher.fd + 1 - len(p.watchers); missingCount > 0 {
		p.watchers = append(p.watchers, make([]*Watcher, missingCount)...)
	}
	p.watchers[watcher.fd] = watcher
	return nil
}

func (p *poller) remove(watcher *Watcher) {
	if watcher.fd < len(p.watchers) && p.watchers[watcher.fd] == watcher {
		p.watchers[watcher.fd] = nil
		_ = p.control(unix.EPOLL_CTL_DEL, watcher)
	}
}

// poll returns the available events without blocking. They are valid until the next call.
func (p *poller) poll() []unix.EpollEvent { return p.pollInstance(p.epollFD, 0) }

func (p *poller) pollInstance(fd, timeoutMilliseconds int) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(fd), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), uintptr(timeoutMilliseconds), 0, 0)
	if errno != 0 {
		return nil
	}
	return p.events[:count]
}

// wait blocks the thread for a few milliseconds at most, and has the lowest wake-up latency. With keepsProcessor
// it does not tell the Go runtime, whose monitor thread would otherwise wake every 20 µs. A preemption ends it.
func (p *poller) wait(keepsProcessor bool) []unix.EpollEvent {
	const timeoutMilliseconds = 4
	if keepsProcessor {
		return p.pollInstance(p.epollFD, timeoutMilliseconds)
	}
	count, _ := unix.EpollWait(p.epollFD, p.events[:], timeoutMilliseconds) // EINTR counts as a timeout.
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
