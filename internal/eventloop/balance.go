package eventloop

import (
	"cmp"
	"math"
	"os"
	"slices"
	"strconv"
	"time"
)

func tune(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv("TUNE_"+name), 64); err == nil {
		return parsed
	}
	return value
}

// journal/shards.md has the measurements behind these values.
const (
	loadPeriod = 2 * time.Millisecond
	// Loads and turn rates are averaged over loadSmoothing.
	loadSmoothing = 128 * time.Millisecond
	// A burst need not wait for the average: saturatedPeriodCount periods in a row above saturatedLoad count as an overload.
	saturatedLoad, saturatedPeriodCount = 0.97, 3
	// splitInterval and mergeInterval separate a worker's moves from its previous one.
	splitInterval, mergeInterval = 6 * time.Millisecond, 250 * time.Millisecond
	// idleLoad is the load below which a loop counts as idle.
	idleLoad = 0.001
)

// A worker sheds loops above highLoad, in cores, and passes all of them to another if the sum stays below lowLoad.
var highLoad, lowLoad = tune("HIGH", 0.75), tune("LOW", 0.6)

// loadMeter measures a loop or a worker.
type loadMeter struct {
	// load is the average share of a core that turns take, and turnRate their average number per second.
	load, turnRate float64
	// turnTime and turnCount cover the current period.
	turnTime  time.Duration
	turnCount int
	// isListed means that the loop is in its worker's list.
	isListed bool
}

// addTurn clamps duration, so that a preemption does not look like load.
func (m *loadMeter) addTurn(duration time.Duration) {
	m.turnTime += min(duration, loadPeriod/2)
	m.turnCount++
}

// endPeriod updates the averages, and returns the load of the period.
func (m *loadMeter) endPeriod(elapsed time.Duration) float64 {
	weight, periodLoad := min(1, float64(elapsed)/float64(loadSmoothing)), float64(m.turnTime)/float64(elapsed)
	m.load += weight * (periodLoad - m.load)
	// The rate rises faster than it falls, so that a worker polls soon after its load begins.
	if rate := float64(m.turnCount) / elapsed.Seconds(); rate > 2*m.turnRate && m.turnCount > 16 {
		m.turnRate += min(1, 8*weight) * (rate - m.turnRate)
	} else {
		m.turnRate += weight * (rate - m.turnRate)
	}
	m.turnTime, m.turnCount = 0, 0
	return periodLoad
}

// balancer is the state with which a worker decides to move its loops.
type balancer struct {
	periodStart, movedAt time.Duration
	saturatedCount       int
}

func (w *worker) getSharedLoad() float64 { return float64(w.sharedLoad.Load()) / 1e6 }

func (w *worker) addSharedLoad(load float64) { w.sharedLoad.Add(int64(load * 1e6)) }

func (w *worker) endPeriod(now time.Duration) {
	elapsed := now - w.periodStart
	if w.periodStart, w.saturatedCount = now, w.saturatedCount+1; w.meter.endPeriod(elapsed) < saturatedLoad {
		w.saturatedCount = 0
	}
	for _, l := range w.loops {
		l.meter.endPeriod(elapsed)
	}
	if w.meter.turnRate >= busyTurnRate {
		w.group.contention.sample(now)
	}
	isOverloaded := w.meter.load > highLoad || w.saturatedCount >= saturatedPeriodCount
	switch {
	case w.group.isClosed.Load():
	case isOverloaded && now-w.movedAt > splitInterval:
		w.shedLoops(now)
	case w.index > 0 && now-w.movedAt > mergeInterval:
		w.mergeLoops(now)
	}
	// The first worker forgets an idle loop. Any other keeps its loops until it can return them.
	w.loops = slices.DeleteFunc(w.loops, func(l *Loop) bool {
		l.meter.isListed = w.index > 0 || l.meter.load >= idleLoad || l.meter.turnRate >= 1
		return !l.meter.isListed
	})
	if w.sharedLoad.Store(int64(w.meter.load * 1e6)); w.index > 0 && len(w.loops) == 0 {
		w.sharedLoad.Store(0)
	}
}

// shedLoops gives another worker the loops that make their loads most equal.
func (w *worker) shedLoops(now time.Duration) {
	if scale := highLoad / w.meter.load; scale > 1 { // The averages catch up with a burst.
		for _, l := range w.loops {
			l.meter.load *= scale
		}
		w.meter.load = highLoad
	}
	// A worker that already runs is preferred, if it has room for a fair share.
	var target *worker
	for _, other := range w.group.workers {
		if load := other.getSharedLoad(); other != w && load < lowLoad && (target == nil || load > 0 && (target.getSharedLoad() == 0 || load < target.getSharedLoad())) {
			target = other
		}
	}
	if w.movedAt = now; target == nil || target.start() != nil {
		return
	}
	slices.SortFunc(w.loops, func(a, b *Loop) int { return cmp.Compare(b.meter.load, a.meter.load) })
	difference := w.meter.load - target.getSharedLoad()
	w.moveLoops(target, func(l *Loop) bool {
		isImprovement := l.meter.load >= idleLoad && math.Abs(difference-2*l.meter.load) < math.Abs(difference)*0.9
		if isImprovement {
			difference -= 2 * l.meter.load
		}
		return isImprovement
	})
}

// mergeLoops frees this worker if one with a lower index has room for all its loops.
func (w *worker) mergeLoops(now time.Duration) {
	for _, other := range w.group.workers[:w.index] {
		if load := other.getSharedLoad(); (load > 0 || other.index == 0) && (load+w.meter.load < lowLoad || w.meter.load < idleLoad) {
			w.movedAt = now
			w.moveLoops(other, func(*Loop) bool { return true })
			w.meter.load, w.meter.turnRate = 0, 0
			return
		}
	}
}

func (w *worker) moveLoops(target *worker, isSelected func(*Loop) bool) {
	w.loops = slices.DeleteFunc(w.loops, func(l *Loop) bool {
		if !isSelected(l) {
			return false
		}
		w.meter.load, w.meter.turnRate, l.meter.isListed = max(w.meter.load-l.meter.load, 0), max(w.meter.turnRate-l.meter.turnRate, 0), false
		target.addSharedLoad(l.meter.load)
		l.moveTo(target)
		return true
	})
}
