package eventloop

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	readEvents   = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	hangUpEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// Watcher is the registration of one file descriptor. Only its loop may use it.
type Watcher struct {
	loop               *Loop
	fd                 int
	events             uint32
	onReady            func()
	isClosed, isHungUp bool
}

// Watch calls onReady, edge-triggered, when fd receives input, is closed by its
// peer or fails. Calls may be spurious. Only the loop's callbacks may call it.
// A group can watch each file descriptor only once.
func (l *Loop) Watch(fd int, onReady func()) (*Watcher, error) {
	watcher := &Watcher{loop: l, fd: fd, events: readEvents, onReady: onReady}
	if err := l.owner.poller.add(watcher); err != nil {
		return nil, fmt.Errorf("watch file descriptor %d: %w", fd, err)
	}
	l.watchers[watcher] = struct{}{}
	return watcher, nil
}

// WatchOutput selects whether onReady is also called when fd becomes writable.
func (w *Watcher) WatchOutput(enabled bool) error {
	if w.events = readEvents; enabled {
		w.events |= unix.EPOLLOUT
	}
	return w.loop.owner.poller.control(unix.EPOLL_CTL_MOD, w)
}

// IsHungUp reports whether the peer has closed fd, or fd has failed. Once it is
// true it stays true, and a call to onReady is running, pending or past.
func (w *Watcher) IsHungUp() bool { return w.isHungUp }

// Close ends the calls to onReady. Call it before closing the file descriptor.
func (w *Watcher) Close() {
	if !w.isClosed {
		w.isClosed = true
		w.loop.owner.poller.remove(w)
		delete(w.loop.watchers, w)
	}
}
