package eventloop

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	readEvents   = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	hangUpEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// watcherKey identifies a registration in epoll events. The generation tells
// apart a stale event from one for a reused file descriptor number.
type watcherKey struct{ fd, generation int32 }

func (k watcherKey) makeEvent(events uint32) *unix.EpollEvent {
	return &unix.EpollEvent{Events: events, Fd: k.fd, Pad: k.generation}
}

// Watcher is the registration of one file descriptor. Only its loop may use it.
type Watcher struct {
	loop     *Loop
	key      watcherKey
	onReady  func()
	isClosed bool
	isHungUp atomic.Bool
	// The mutex of the loop's inbox guards these.
	isPending bool
	slack     time.Duration
}

// Watch calls onReady, edge-triggered, when fd receives input, is closed by its
// peer or fails. Calls may be spurious. Only the loop's callbacks may call it.
// A group can watch each file descriptor only once.
func (l *Loop) Watch(fd int, onReady func()) (*Watcher, error) {
	g := l.group
	watcher := &Watcher{loop: l, key: watcherKey{int32(fd), g.generation.Add(1)}, onReady: onReady}
	l.inbox.mutex.Lock()
	if !l.inbox.isClosed {
		g.watchers.Store(watcher.key, watcher)
	}
	l.inbox.mutex.Unlock()
	if err := unix.EpollCtl(g.poller.epollFD, unix.EPOLL_CTL_ADD, fd, watcher.key.makeEvent(readEvents)); err != nil {
		g.watchers.Delete(watcher.key)
		return nil, fmt.Errorf("watch file descriptor %d: %w", fd, err)
	}
	return watcher, nil
}

// MarkRequestSource says that the events are new requests, which the steps of started ones may pass.
func (w *Watcher) MarkRequestSource() {
	w.loop.inbox.mutex.Lock()
	defer w.loop.inbox.mutex.Unlock()
	w.slack = requestSlack
}

// WatchOutput selects whether onReady is also called when fd becomes writable.
func (w *Watcher) WatchOutput(enabled bool) error {
	event := w.key.makeEvent(readEvents)
	if enabled {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(w.loop.group.poller.epollFD, unix.EPOLL_CTL_MOD, int(w.key.fd), event)
}

// IsHungUp reports whether the peer has closed fd, or fd has failed. Once it is
// true it stays true, and a call to onReady is running, pending or past.
func (w *Watcher) IsHungUp() bool { return w.isHungUp.Load() }

// Close ends the calls to onReady. Call it before closing the file descriptor.
func (w *Watcher) Close() {
	if !w.isClosed {
		w.isClosed = true
		w.loop.group.watchers.Delete(w.key)
		_ = unix.EpollCtl(w.loop.group.poller.epollFD, unix.EPOLL_CTL_DEL, int(w.key.fd), nil)
	}
}

// dispatchAndLock schedules the loops that watch the sources of events, and returns with the group's mutex.
func (w *worker) dispatchAndLock(events []unix.EpollEvent) {
	g := w.group
	for _, event := range events {
		if found, isWatched := g.watchers.Load(watcherKey{event.Fd, event.Pad}); isWatched {
			watcher := found.(*Watcher)
			if event.Events&hangUpEvents != 0 {
				watcher.isHungUp.Store(true)
			}
			w.requests = append(w.requests, watcher.loop.addEvent(watcher))
		}
	}
	g.mutex.Lock()
	g.pollTime = max(g.pollTime, w.now)
	for _, request := range w.requests {
		g.scheduleLocked(request, w.now)
	}
	w.requests = clearSlice(w.requests)
}
