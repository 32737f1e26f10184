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
	// The group's mutex guards these.
	isPending bool
	slack     time.Duration
}

// Watch calls onReady, edge-triggered, when fd receives input, is closed by its
// peer or fails. Calls may be spurious. Only the loop's callbacks may call it.
// A group can watch each file descriptor only once.
func (l *Loop) Watch(fd int, onReady func()) (*Watcher, error) {
	g := l.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.generation++
	watcher := &Watcher{loop: l, key: watcherKey{int32(fd), g.generation}, onReady: onReady}
	if err := unix.EpollCtl(g.poller.epollFD, unix.EPOLL_CTL_ADD, fd, watcher.key.makeEvent(readEvents)); err != nil {
		return nil, fmt.Errorf("watch file descriptor %d: %w", fd, err)
	}
	if !l.isClosed {
		g.watchers = append(g.watchers, make([]*Watcher, max(fd+1-len(g.watchers), 0))...)
		g.watchers[fd] = watcher
	}
	return watcher, nil
}

// MarkRequestSource says that the events are new requests, which the steps of started ones may pass.
func (w *Watcher) MarkRequestSource() {
	w.loop.group.mutex.Lock()
	defer w.loop.group.mutex.Unlock()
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
		w.unregister()
		_ = unix.EpollCtl(w.loop.group.poller.epollFD, unix.EPOLL_CTL_DEL, int(w.key.fd), nil)
	}
}

func (w *Watcher) unregister() {
	w.isClosed = true
	g := w.loop.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.findWatcher(w.key) != nil {
		g.watchers[w.key.fd] = nil
	}
}

// findWatcher returns nil if the registration has ended.
func (g *Group) findWatcher(key watcherKey) *Watcher {
	if uint(key.fd) < uint(len(g.watchers)) && g.watchers[key.fd] != nil && g.watchers[key.fd].key == key {
		return g.watchers[key.fd]
	}
	return nil
}

// dispatchLocked schedules the loops that watch the sources of events.
func (g *Group) dispatchLocked(events []unix.EpollEvent, now time.Duration) {
	g.pollTime = max(g.pollTime, now)
	for _, event := range events {
		watcher := g.findWatcher(watcherKey{event.Fd, event.Pad})
		if watcher == nil {
			continue
		}
		if event.Events&hangUpEvents != 0 {
			watcher.isHungUp.Store(true)
		}
		if loop := watcher.loop; !watcher.isPending {
			watcher.isPending = true
			loop.pending.watchers = append(loop.pending.watchers, watcher)
			loop.scheduleLocked(now, watcher.slack)
		}
	}
}
