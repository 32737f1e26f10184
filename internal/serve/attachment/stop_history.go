package attachment

import (
	"sync/atomic"
	"time"

	"twindisk/internal/control/clienthistory"
)

// The record's stops and write count end with the boot, and the peer lacks them. So each stop is also
// added to Options.History, and is marked there as stale once a write has followed it.

// historyTimeout bounds the wait of a client for the history to reach the disk and the peer. After it, that continues in the background.
const historyTimeout = time.Second

// stopWatch lists the stops in the history that precede every later write of this Registry.
// A stop that arrives from the peer meanwhile may belong to a later term.
type stopWatch struct {
	ids []uint64
	// isTermUnrecorded means that the history has stops, and lacks a write of this term. A cut-off primary of an earlier term may have more stops.
	isTermUnrecorded bool
	// writeCount is the write count of the first write after those stops.
	writeCount atomic.Uint64
}

// getStopWriteCount returns the write count at the latest stop of this term, or else at its beginning.
func (r *record) getStopWriteCount() uint64 {
	if len(r.Stops) == 0 {
		return r.TermWriteCount
	}
	return max(r.TermWriteCount, r.Stops[len(r.Stops)-1].WriteCount)
}

// resumeStopWatch follows the load of the record of the current term.
func (r *Registry) resumeStopWatch() {
	if r.options.History != nil {
		volume := r.options.History.GetVolume(r.options.VolumeID)
		r.stopWatch.ids, r.stopWatch.isTermUnrecorded = volume.ListCurrentStopIDs(), len(volume.Stops) > 0 && volume.WrittenTerm < r.options.Term
		r.markStaleStops()
	}
}

// markStaleStops updates the history if the volume has been written since its latest stop. Otherwise the next write does.
func (r *Registry) markStaleStops() {
	watch := &r.stopWatch
	if len(watch.ids) == 0 && !watch.isTermUnrecorded {
		return
	}
	watch.writeCount.Store(r.record.getStopWriteCount() + 1)
	if r.writeCount.Load() >= watch.writeCount.Load() {
		r.options.History.MarkStale(r.options.VolumeID, r.options.Term, watch.ids)
		watch.ids, watch.isTermUnrecorded = nil, false
	}
}

// GetWatchedWriteCount returns the value of GetWriteCount whose write must wait for RecordFirstWrite.
func (r *Registry) GetWatchedWriteCount() *atomic.Uint64 { return &r.stopWatch.writeCount }

// RecordFirstWrite marks the volume's stops as stale if the write count has risen since, and calls WaitForHistory.
func (r *Registry) RecordFirstWrite() {
	r.mutex.Lock()
	r.markStaleStops()
	r.mutex.Unlock()
	r.WaitForHistory()
}

// WaitForHistory waits for up to historyTimeout until the volume's history would outlive a crash of this node.
func (r *Registry) WaitForHistory() {
	if r.options.History != nil {
		r.options.History.WaitUntilShared(r.options.VolumeID, historyTimeout)
	}
}

// addStopToHistory precedes the addition of stop to the record.
func (r *Registry) addStopToHistory(stop deviceStop) {
	if r.options.History == nil {
		return
	}
	r.markStaleStops()
	ids := append(r.stopWatch.ids, r.options.History.AddStop(r.options.VolumeID, r.options.Term, stop.Positions, stop.Marker, stop.Size))
	r.stopWatch.ids = ids[max(0, len(ids)-clienthistory.MaxStopCount):]
}

func (r *Registry) listHistoryStops() []clienthistory.Stop {
	if r.options.History == nil {
		return nil
	}
	return r.options.History.GetVolume(r.options.VolumeID).Stops
}

// checkHistory reports whether the VM matches only stale stops. Otherwise savedSize is that of the latest other match, or 0.
func (f *firstStart) checkHistory() (savedSize int64, isStale bool) {
	for _, stop := range f.historyStops {
		switch {
		case !f.matchesPositions(stop.Positions, clienthistory.MaxQueueCount) || !f.matchesMarker(deviceStop{Marker: stop.Marker}):
		case stop.IsStale:
			isStale = true
		default:
			savedSize = stop.Size
		}
	}
	return savedSize, isStale && savedSize == 0
}
