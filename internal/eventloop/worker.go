package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/cpu"
)

// journal/shards.md has the measurements behind these values.
var (
	// From busyTurnRate turns per second, a polling worker spins for replyWindow, which spans a round
	// trip to the peer. From denseTurnRate it spins for denseWindow, and so hardly ever sleeps.
	busyTurnRate, denseTurnRate                 = tune("BUSY", 1_000), tune("DENSE", 12_000)
	replyWindow, denseWindow                    = time.Duration(tune("REPLY", 100)) * time.Microsecond, time.Duration(tune("WINDOW", 500)) * time.Microsecond
	tuneAlwaysPoll, tunePin, tuneRaw, tuneYield = tune("POLL", 0) == 1, tune("PIN", 0) == 1, tune("RAW", 1) == 1, time.Duration(tune("YIELD", 20)) * time.Microsecond
)

// worker is a goroutine with an epoll instance of its own, which runs the turns of its
// loops. It is never locked to a thread, because callbacks resume coroutines.
type worker struct {
	group     *Group
	index     int
	poller    *poller
	startOnce sync.Once
	startErr  error
	isStarted atomic.Bool

	// inbox holds the loops that have posted callbacks, or that are moving here.
	mutex              sync.Mutex
	inbox              []*Loop
	hasInbox, isAsleep atomic.Bool
	// sharedLoad is the load that other workers see, in millionths of a core.
	sharedLoad atomic.Int64

	// The fields below belong to the worker's goroutine.
	loops, turn, taken []*Loop
	meter              loadMeter
	balancer
	spinner cpu.Spinner
	// workedAt is the end of the latest turn.
	workedAt time.Duration
}

func (w *worker) start() error {
	w.startOnce.Do(func() {
		if w.poller, w.startErr = newPoller(); w.startErr == nil {
			w.isStarted.Store(true)
			w.group.running.Go(w.run)
		}
	})
	return w.startErr
}

func (w *worker) enqueue(l *Loop) {
	w.mutex.Lock()
	w.inbox = append(w.inbox, l)
	w.hasInbox.Store(true)
	w.mutex.Unlock()
	if w.isAsleep.Load() && w.isAsleep.Swap(false) {
		w.poller.interrupt()
	}
}

func (w *worker) run() {
	for !w.group.isClosed.Load() || w.hasInbox.Load() {
		for _, event := range w.awaitEvents() {
			if event.Fd >= 0 {
				watcher := w.poller.watchers[event.Fd]
				watcher.isHungUp = watcher.isHungUp || event.Events&hangUpEvents != 0
				watcher.loop.ready = append(watcher.loop.ready, watcher)
				w.addToTurn(watcher.loop)
			}
		}
		if w.hasInbox.Load() {
			w.takeInbox()
		}
		now := readMonotonic()
		for _, l := range w.turn {
			l.runTurn()
			w.workedAt = readMonotonic()
			l.meter.addTurn(w.workedAt - now)
			w.meter.addTurn(w.workedAt - now)
			now = w.workedAt
		}
		if w.turn = clearSlice(w.turn); now-w.periodStart >= loadPeriod {
			w.endPeriod(now)
		}
	}
}

func (w *worker) addToTurn(l *Loop) {
	if !l.isInTurn {
		l.isInTurn, w.turn = true, append(w.turn, l)
	}
	if !l.meter.isListed {
		l.meter.isListed, w.loops = true, append(w.loops, l)
	}
}

func (w *worker) takeInbox() {
	w.mutex.Lock()
	w.taken, w.inbox = w.inbox, w.taken
	w.hasInbox.Store(false)
	w.mutex.Unlock()
	for _, l := range w.taken {
		if l.takePosted(w) {
			w.adopt(l)
			w.addToTurn(l)
		}
	}
	w.taken = clearSlice(w.taken)
}

func (w *worker) adopt(l *Loop) {
	if l.owner == w {
		return
	}
	w.movedAt = readMonotonic()
	l.owner, w.meter.load, w.meter.turnRate = w, w.meter.load+l.meter.load, w.meter.turnRate+l.meter.turnRate
	for watcher := range l.watchers {
		// Without memory for the registration, the descriptor's owner sees a failure.
		if w.poller.add(watcher) != nil {
			_ = unix.Shutdown(watcher.fd, unix.SHUT_RDWR)
			watcher.isHungUp, l.ready = true, append(l.ready, watcher)
		}
	}
}

// awaitEvents returns once there is an event or a post, and sometimes earlier.
func (w *worker) awaitEvents() []unix.EpollEvent {
	isBusy, isContended := w.meter.turnRate >= busyTurnRate, w.group.contention.isContended.Load()
	if isBusy {
		traceCall(w.spinner.Reschedule)
	}
	if w.hasInbox.Load() {
		return w.poller.poll()
	}
	if isBusy && !isContended && (w.group.isPolling.Load() || tuneAlwaysPoll) {
		deadline := w.workedAt + replyWindow
		if w.meter.turnRate >= denseTurnRate {
			deadline = w.workedAt + denseWindow
		}
		for now, yieldedAt := w.workedAt, w.workedAt-tuneYield; now < deadline; now = readMonotonic() {
			if events := w.poller.poll(); len(events) > 0 || w.hasInbox.Load() {
				return events
			}
			if now-yieldedAt >= tuneYield {
				traceCall(w.spinner.Relax)
				yieldedAt = now
			}
		}
	}
	w.isAsleep.Store(true)
	defer w.isAsleep.Store(false)
	switch {
	case w.hasInbox.Load() || w.group.isClosed.Load():
		return w.poller.poll()
	case !isBusy && (w.index == 0 || len(w.loops) == 0):
		return w.poller.park()
	case tunePin && !isContended:
		var events []unix.EpollEvent
		cpu.RunPinned(func() { events = w.poller.wait(tuneRaw) })
		return events
	}
	return w.poller.wait(tuneRaw && w.index+2 < runtime.GOMAXPROCS(0))
}
