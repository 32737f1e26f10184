package eventloop

import (
	"time"

	"twindisk/internal/base/cpu"
)

// backgroundThread runs the turns of one loop while the group is busy. It also waits for
// that loop's timers then, because waking it would take a worker as long as a small write.
type backgroundThread struct {
	loop   *Loop
	signal cpu.Signal
	turn   turnState

	// The group's mutex guards these. isUrgent makes the workers run the loop like any other.
	isUrgent bool
	// isRunning means that the thread runs the loop's turns, or has been asked to.
	isRunning bool
	timers    timerHeap
}

// NewBackgroundLoop starts a loop whose turns take no worker's time while the group is busy.
func (g *Group) NewBackgroundLoop() *Loop {
	l := g.NewLoop()
	l.background = &backgroundThread{loop: l}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.backgroundThreads = append(g.backgroundThreads, l.background)
	go l.background.run()
	return l
}

// SetUrgent tells a background loop whether guests wait for its turns, so that the workers should run them.
func (l *Loop) SetUrgent(isUrgent bool) {
	l.group.mutex.Lock()
	defer l.group.mutex.Unlock()
	l.background.isUrgent = isUrgent
}

// avoidsWorkersLocked is false if b is nil.
func (b *backgroundThread) avoidsWorkersLocked() bool {
	return b != nil && !b.isUrgent && b.loop.group.policy.isDense()
}

// addTimerLocked reports whether the caller must raise signal.
func (b *backgroundThread) addTimerLocked(added timer) bool {
	b.timers.add(added)
	return b.timers.getEarliest() == added.deadline && !b.isRunning
}

// acceptLoopLocked serves a new request for a turn of the loop.
func (b *backgroundThread) acceptLoopLocked() {
	b.isRunning = true
	b.loop.group.detachedTurnCount++
}

func (b *backgroundThread) run() {
	g := b.loop.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for !g.isReleased {
		now := readMonotonic()
		b.postExpiredLocked(now)
		if b.isRunning {
			b.runTurnLocked(now)
			continue
		}
		timeout := b.timers.getEarliest() - now
		g.mutex.Unlock()
		b.signal.Wait(timeout)
		g.mutex.Lock()
	}
}

func (b *backgroundThread) postExpiredLocked(now time.Duration) {
	for g := b.loop.group; b.timers.getEarliest() <= now; {
		if request := b.timers.popExpired(); request.isNew && !g.isClosed {
			b.acceptLoopLocked()
		} else {
			g.scheduleLocked(request, now)
		}
	}
}

// runTurnLocked releases the mutex during the turn.
func (b *backgroundThread) runTurnLocked(now time.Duration) {
	l, g := b.loop, b.loop.group
	g.mutex.Unlock()
	l.beginTurn(nil, &b.turn, now)
	l.runTurn()
	b.turn.runFinalCalls()
	g.mutex.Lock()
	if next := l.endTurn(); !next.isNew {
		b.isRunning = false
		g.detachedTurnCount--
	}
}
