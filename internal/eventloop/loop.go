package eventloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Group creates the loops of one process.
type Group struct{}

// NewGroup returns a group without loops.
func NewGroup() (*Group, error) { return &Group{}, nil }

// Close releases the group. Its loops must be closed first.
func (g *Group) Close() {}

// Loop is an Executor that also reports file descriptor readiness.
type Loop struct {
	epoll    *os.File
	epollFD  int
	wakeFD   int
	watchers map[int32]*Watcher
	deferred []func()

	mutex  sync.Mutex
	posted []func()
	closed bool
}

// NewLoop starts a loop.
func (g *Group) NewLoop() (*Loop, error) {
	epollFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	wakeFD, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err = errors.Join(err, unix.SetNonblock(epollFD, true)); err != nil {
		return nil, errors.Join(fmt.Errorf("create eventfd: %w", err), unix.Close(epollFD))
	}
	loop := &Loop{epoll: os.NewFile(uintptr(epollFD), "epoll"), epollFD: epollFD, wakeFD: wakeFD, watchers: map[int32]*Watcher{}}
	if _, err := loop.Watch(wakeFD, func() {}); err != nil {
		return nil, errors.Join(err, loop.epoll.Close(), unix.Close(wakeFD))
	}
	go loop.run()
	return loop, nil
}

func (l *Loop) run() {
	connection, _ := l.epoll.SyscallConn()
	events := make([]unix.EpollEvent, 64)
	var batch []func()
	_ = connection.Read(func(uintptr) bool {
		for {
			count, err := unix.EpollWait(l.epollFD, events, 0)
			if err == nil && count == 0 {
				return false
			}
			for _, event := range events[:max(count, 0)] {
				if watcher := l.watchers[event.Fd]; watcher != nil {
					watcher.onReady()
				}
			}
			l.mutex.Lock()
			batch, l.posted = l.posted, batch[:0]
			closed := l.closed
			l.mutex.Unlock()
			for _, callback := range batch {
				callback()
			}
			for index := 0; index < len(l.deferred); index++ {
				l.deferred[index]()
			}
			l.deferred = l.deferred[:0]
			if closed {
				return true
			}
		}
	})
	_ = l.epoll.Close()
	_ = unix.Close(l.wakeFD)
}

// Close stops the loop after the callbacks already posted. Later posts are dropped.
func (l *Loop) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.closed {
		l.closed = true
		l.wake()
	}
}

func (l *Loop) wake() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	_, _ = unix.Write(l.wakeFD, increment[:])
}

// Post implements Executor.
func (l *Loop) Post(callback func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed {
		return
	}
	l.posted = append(l.posted, callback)
	if len(l.posted) == 1 {
		l.wake()
	}
}

// Call runs callback on the loop, which must be open, and waits for it. The
// loop's own callbacks must not use it.
func (l *Loop) Call(callback func()) {
	done := make(chan struct{})
	l.Post(func() { callback(); close(done) })
	<-done
}

// Defer implements Executor.
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// After implements Executor.
func (l *Loop) After(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { l.Post(callback) })
}

// Offload implements Executor.
func (l *Loop) Offload(work, done func()) {
	go func() { work(); l.Post(done) }()
}

// Now implements Executor.
func (l *Loop) Now() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Fails only for an unknown clock.
	return time.Duration(now.Nano())
}

// Watcher is the registration of one file descriptor. Only its loop may use it.
type Watcher struct {
	loop    *Loop
	fd      int
	onReady func()
}

const readEvents = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET

// Watch calls onReady, edge-triggered, when fd receives input, is closed by its
// peer or fails. Calls may be spurious. Only the loop's callbacks may call it.
func (l *Loop) Watch(fd int, onReady func()) (*Watcher, error) {
	if err := unix.EpollCtl(l.epollFD, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: readEvents, Fd: int32(fd)}); err != nil {
		return nil, fmt.Errorf("watch file descriptor %d: %w", fd, err)
	}
	watcher := &Watcher{loop: l, fd: fd, onReady: onReady}
	l.watchers[int32(fd)] = watcher
	return watcher, nil
}

// WatchOutput selects whether onReady is also called when fd becomes writable.
func (w *Watcher) WatchOutput(enabled bool) error {
	event := unix.EpollEvent{Events: readEvents, Fd: int32(w.fd)}
	if enabled {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(w.loop.epollFD, unix.EPOLL_CTL_MOD, w.fd, &event)
}

// Close ends the calls to onReady. Call it before closing the file descriptor.
func (w *Watcher) Close() {
	delete(w.loop.watchers, int32(w.fd))
	_ = unix.EpollCtl(w.loop.epollFD, unix.EPOLL_CTL_DEL, w.fd, nil)
}
