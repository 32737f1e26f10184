package scan

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/latency"
)

const (
	// Guests are idle once none of their requests has ended for idleTimeout. pollInterval spaces the reads of their meter.
	idleTimeout, pollInterval = 500 * time.Millisecond, 5 * time.Millisecond
	// The window of an idle node grows from minIdleWindow while chunks take at most maxIdleChunkDuration. That fills
	// a disk, and bounds the wait of the next guest request.
	minIdleWindow, maxIdleChunkDuration = 32, 100 * time.Millisecond
	// After stallTimeout without progress, the chunks in flight count as hung, and no longer delay those of other scans.
	// It also bounds the gap after a chunk.
	stallTimeout = time.Second
	// initialWindow applies until the first chunks have shown how long they take.
	initialWindow = 1.0 / 8
	// A scan that is not urgent keeps backgroundRate bytes per second, or plannedRateShare of a rate of its own.
	backgroundRate, plannedRateShare = 20e6, 0.25
	// Urgent scans make up for at most maxArrears in which they have stayed below their minimum rate.
	maxArrears = 100 * time.Millisecond
)

// Pacer admits the chunks of all scans of one node, in the order of their arrival. It is safe for concurrent use.
type Pacer struct {
	guests *latency.Meter

	mutex              sync.Mutex
	control            windowControl
	idleWindow         float64
	polledAt, activeAt time.Duration

	// Unless minRate is 0, urgent scans get that many bytes per second beside the window, their next chunk at owedAt.
	minRate float64
	owedAt  time.Duration
	// owedLoad is the weight of those chunks in flight.
	owedLoad float64

	waiters []*waiter
	// load is the weight of the other grants of this generation that are in flight.
	load       float64
	generation int
	// progressAt dates the latest release, or the grant that followed it. The next grant follows gapEnd.
	progressAt, gapEnd time.Duration
	// settledAt is when the guests' requests that have queued behind the latest chunk should have ended.
	settledAt time.Duration
	// timerAt is when the earliest timer expires, unless that has passed.
	timerAt time.Duration
}

// Grant permits the work on one chunk. The zero value needs no Release.
type Grant struct {
	scheduler  *task.Scheduler
	weight     float64
	startedAt  time.Duration
	generation int
	sizeBytes  int64
	// plannedRate is that of a scan with a pace, or 0.
	plannedRate float64
	// isUrgent is Spec.IsUrgent, and isOwed means that the grant is a part of the minimum rate.
	isUrgent, isOwed bool
}

// waiter is a call of Acquire. The pacer's mutex guards its grant, which starts once isGranted is set.
type waiter struct {
	Grant
	isGranted bool
	woken     task.Condition
}

func (w *waiter) wake() { w.scheduler.Post(w.woken.Notify) }

// NewPacer returns a pacer that is the only reader of guests.
func NewPacer(guests *latency.Meter) *Pacer {
	return &Pacer{guests: guests, control: windowControl{window: initialWindow, isPaused: true}, idleWindow: minIdleWindow, activeAt: -idleTimeout}
}

// SetMinRate gives urgent scans rate bytes per second, however that affects the guests. With 0 they get a share of the disk instead.
func (p *Pacer) SetMinRate(rate int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.minRate, p.owedAt = float64(rate), 0
}

// GetMinRate returns the latest argument of SetMinRate.
func (p *Pacer) GetMinRate() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return int64(p.minRate)
}

// getWeight returns the number of chunks for which work on sizeBytes counts.
func getWeight(sizeBytes int64) float64 { return max(float64(sizeBytes)/block.MaxChunkSize, 1) }

// Acquire waits until t, a task of scheduler, may read or copy sizeBytes. It returns
// the zero Grant if shouldGiveUp, which it calls on that scheduler after each Tick, returns true.
func (p *Pacer) Acquire(t *task.Task, scheduler *task.Scheduler, sizeBytes int64, isUrgent bool, shouldGiveUp func() bool) Grant {
	w := &waiter{Grant: Grant{scheduler: scheduler, weight: getWeight(sizeBytes), sizeBytes: sizeBytes, isUrgent: isUrgent}}
	p.mutex.Lock()
	p.waiters = append(p.waiters, w)
	p.dispatch(scheduler, w)
	p.mutex.Unlock()
	t.WaitUntil(&w.woken, func() bool { return p.endWait(w, shouldGiveUp()) })
	if !w.isGranted {
		return Grant{}
	}
	return w.Grant
}

// endWait reports whether w has left the queue.
func (p *Pacer) endWait(w *waiter, givesUp bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if givesUp && !w.isGranted {
		p.waiters = slices.DeleteFunc(p.waiters, func(other *waiter) bool { return other == w })
	}
	return givesUp || w.isGranted
}

// Release follows the work that grant has permitted, on the same scheduler.
func (p *Pacer) Release(grant Grant) {
	if grant.scheduler == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if grant.generation != p.generation {
		return
	}
	now := grant.scheduler.Now()
	duration := now - grant.startedAt
	p.progressAt = now
	if grant.isOwed {
		p.owedLoad -= grant.weight
	} else {
		p.load, p.settledAt = p.load-grant.weight, now+min(duration, stallTimeout)
	}
	if !grant.isOwed && grant.sizeBytes > 0 {
		p.control.noteChunk(duration, p.getFloorRate(grant))
	}
	switch {
	case !p.isIdle(now) && !grant.isOwed:
		window := p.control.getWindow()
		if grant.isUrgent && grant.sizeBytes == 0 { // A search for data does not raise the floor.
			window = max(window, minShare)
		}
		p.gapEnd = now + min(time.Duration(float64(duration)*(grant.weight/window-1)), stallTimeout)
	case duration <= maxIdleChunkDuration:
		p.idleWindow = min(p.idleWindow+grant.weight, maxWindow)
	default:
		p.idleWindow = max(p.idleWindow-grant.weight, minIdleWindow)
	}
	p.dispatch(grant.scheduler, nil)
}

// getFloorRate returns the rate for which the scan of grant may use the window's floor.
func (p *Pacer) getFloorRate(grant Grant) float64 {
	if grant.isUrgent && p.minRate == 0 {
		return math.Inf(1)
	}
	return cmp.Or(plannedRateShare*grant.plannedRate, backgroundRate)
}

// Tick is called about ten times a second on any scheduler. It measures the guests while no scan runs.
func (p *Pacer) Tick(scheduler *task.Scheduler) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.load+p.owedLoad > 0 && scheduler.Now() > p.progressAt+stallTimeout+2*p.control.withoutScans.p99.typical {
		p.load, p.owedLoad = 0, 0
		p.generation++
	}
	if p.load+p.owedLoad == 0 && len(p.waiters) == 0 {
		p.idleWindow = minIdleWindow
	}
	p.dispatch(scheduler, nil)
	for _, w := range p.waiters {
		w.wake()
	}
}

func (p *Pacer) isIdle(now time.Duration) bool { return now >= p.activeAt+idleTimeout }

// measureGuests ends the sample if it is complete.
func (p *Pacer) measureGuests(now time.Duration) {
	if now < p.polledAt+pollInterval {
		return
	}
	control, wasIdle := &p.control, p.isIdle(now)
	p.polledAt = now
	if p.guests.Drain(&control.sample.Histogram) > 0 {
		p.activeAt = now
	}
	switch {
	case wasIdle || control.isPaused && control.sample.hasChunks:
		// The requests may have waited for chunks that the window did not admit, or that preceded the pause.
		control.sample = sample{startedAt: now}
	case control.isSampleComplete(now):
		control.finishSample(now)
	}
	control.sample.hasChunks = control.sample.hasChunks || p.load > 0 || now < p.settledAt
}

// dispatch starts the waiters that may, and wakes those other than caller.
func (p *Pacer) dispatch(scheduler *task.Scheduler, caller *waiter) {
	now := scheduler.Now()
	p.measureGuests(now)
	isIdle, window := p.isIdle(now), p.control.getWindow()
	if isIdle {
		window = p.idleWindow
	} else if p.minRate > 0 {
		p.dispatchOwed(scheduler, caller, now)
	}
	for len(p.waiters) > 0 {
		next := p.waiters[0]
		switch {
		case p.load > 0 && p.load+next.weight > window:
			p.control.sample.wasLimited = true
			return
		case !isIdle && p.control.isPaused:
			p.startTimer(scheduler, now, now+minSampleDuration/2)
			return
		case !isIdle && now < p.gapEnd:
			p.control.sample.wasLimited = true
			p.startTimer(scheduler, now, p.gapEnd)
			return
		}
		p.startWaiter(0, caller, now)
		p.load, p.control.sample.hasChunks = p.load+next.weight, true
	}
}

// dispatchOwed starts the urgent waiters that are due at the minimum rate. They run during the pauses too, so the
// window answers only to what further chunks add to the guests' latency.
func (p *Pacer) dispatchOwed(scheduler *task.Scheduler, caller *waiter, now time.Duration) {
	for p.owedLoad < p.idleWindow {
		index := slices.IndexFunc(p.waiters, func(w *waiter) bool { return w.isUrgent })
		if index < 0 {
			return
		}
		if now < p.owedAt {
			p.startTimer(scheduler, now, p.owedAt)
			return
		}
		next := p.waiters[index]
		p.startWaiter(index, caller, now)
		next.isOwed, p.owedLoad = true, p.owedLoad+next.weight
		p.owedAt = max(p.owedAt, now-maxArrears) + toDuration(next.sizeBytes, p.minRate)
	}
}

func (p *Pacer) startWaiter(index int, caller *waiter, now time.Duration) {
	if p.load+p.owedLoad == 0 {
		p.progressAt = now
	}
	next := p.waiters[index]
	p.waiters = slices.Delete(p.waiters, index, index+1)
	next.isGranted, next.startedAt, next.generation = true, now, p.generation
	if next != caller {
		next.wake()
	}
}

func (p *Pacer) startTimer(scheduler *task.Scheduler, now, dueAt time.Duration) {
	if now < p.timerAt && p.timerAt <= dueAt {
		return
	}
	p.timerAt = dueAt
	scheduler.After(dueAt-now, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.timerAt == dueAt {
			p.timerAt = 0
		}
		p.dispatch(scheduler, nil)
	})
}
