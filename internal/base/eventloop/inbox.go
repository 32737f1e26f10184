package eventloop

import (
	"time"

	"twindisk/internal/base/cpu"
)

type loopState uint8

const (
	idle loopState = iota
	// queued means that the loop is in the ready queue, or on its way to or from there.
	queued
	running
)

// turnInput is the work that arrives from outside a loop.
type turnInput struct {
	watchers  []*Watcher
	callbacks []func()
}

// inbox holds the input for a loop's next turn. Its memory is usually in another CPU's cache, so
// the group's mutex does not guard it, and is not held during those misses. It may be held while mutex is taken.
type inbox struct {
	mutex    cpu.SpinMutex
	state    loopState
	isClosed bool
	// slack is the least of the pending input.
	slack   time.Duration
	pending turnInput
	// pending starts with these arrays, which saves cache misses.
	firstWatchers  [2]*Watcher
	firstCallbacks [4]func()
}

// addCallback returns the request that the caller must pass to the ready queue.
func (l *Loop) addCallback(callback func(), slack time.Duration) turnRequest {
	l.inbox.mutex.Lock()
	defer l.inbox.mutex.Unlock()
	if l.inbox.isClosed {
		return turnRequest{}
	}
	l.inbox.pending.callbacks = append(l.inbox.pending.callbacks, callback)
	return l.requestTurnLocked(slack)
}

// addEvent is addCallback for an event of watcher.
func (l *Loop) addEvent(watcher *Watcher) turnRequest {
	l.inbox.mutex.Lock()
	defer l.inbox.mutex.Unlock()
	if l.inbox.isClosed || watcher.isPending {
		return turnRequest{}
	}
	watcher.isPending, l.inbox.pending.watchers = true, append(l.inbox.pending.watchers, watcher)
	return l.requestTurnLocked(watcher.slack)
}

func (l *Loop) requestTurnLocked(slack time.Duration) turnRequest {
	isNew, isEarlier := l.inbox.state == idle, l.inbox.state == queued && slack < l.inbox.slack
	l.inbox.slack = min(l.inbox.slack, slack)
	if !isNew && !isEarlier {
		return turnRequest{}
	}
	l.inbox.state = queued
	return turnRequest{loop: l, background: l.background, slack: slack, isNew: isNew, isBulk: l.isBulk(), worker: l.worker}
}

// beginTurn takes the pending input. What arrives later waits for the next turn. w is nil for a background thread.
func (l *Loop) beginTurn(w *worker, turn *turnState, now time.Duration) {
	l.inbox.mutex.Lock()
	defer l.inbox.mutex.Unlock()
	l.worker, l.current, l.turnTime = w, turn, max(l.turnTime, now)
	l.announcedBytes, l.expectsInput = 0, false
	pending := &l.inbox.pending
	for _, watcher := range pending.watchers {
		watcher.isPending = false
	}
	turn.watchers = append(turn.watchers, pending.watchers...)
	turn.callbacks = append(turn.callbacks, pending.callbacks...)
	*pending = turnInput{clearSlice(pending.watchers), clearSlice(pending.callbacks)}
	l.inbox.state, l.inbox.slack = running, maxSlack
}

// endTurn requests another turn if the loop has more input.
func (l *Loop) endTurn() turnRequest {
	l.inbox.mutex.Lock()
	defer l.inbox.mutex.Unlock()
	l.inbox.state = idle
	if len(l.inbox.pending.watchers)+len(l.inbox.pending.callbacks) == 0 {
		return turnRequest{}
	}
	l.inbox.slack = max(l.inbox.slack, requestSlack)
	return l.requestTurnLocked(l.inbox.slack)
}
