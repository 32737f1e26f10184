package vhostuser

import (
	"errors"
	"sync"
	"time"
)

const signalCheckInterval = time.Second

// blockedSignals covers all connections, so that their number does not raise the rate of wake-ups.
var blockedSignals = signalWatchdog{disconnects: map[*signaler]func(cause error){}}

// signalWatchdog ends the blocked writes of signalers, and their connections. It is safe for concurrent use.
type signalWatchdog struct {
	mutex       sync.Mutex
	disconnects map[*signaler]func(cause error)
	// isScheduled means that a call of checkSignalers follows.
	isScheduled bool
}

// addSignaler takes the function that ends the connection of s, which must not block.
func (w *signalWatchdog) addSignaler(s *signaler, disconnect func(cause error)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.disconnects[s] = disconnect
	w.scheduleCheckLocked()
}

func (w *signalWatchdog) removeSignaler(s *signaler) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.disconnects, s)
}

func (w *signalWatchdog) scheduleCheckLocked() {
	if !w.isScheduled && len(w.disconnects) > 0 {
		w.isScheduled = true
		time.AfterFunc(signalCheckInterval, w.checkSignalers)
	}
}

func (w *signalWatchdog) checkSignalers() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for s, disconnect := range w.disconnects {
		if s.resetFullCounter() {
			disconnect(errors.New("the front end made a write to its call eventfd block"))
		}
	}
	w.isScheduled = false
	w.scheduleCheckLocked()
}
