package attachment

import (
	"errors"
	"slices"
	"sync/atomic"
	"unsafe"

	"twindisk/internal/control/clienthistory"
)

// A restored VM is a new process whose memory describes the disk as it was at the save. It shows by a queue that does not
// start at position 0. A save stops the device, so the queues' positions and the marker in the first ring identify the stop. The VM is admitted if
// nothing has been written since. A VM from another node or boot has no stop with its positions. It is admitted until this term's first write,
// unless the history shows an earlier write after its stop.

const (
	writeCountSuffix = ".writes"
	// maxStopCount and maxStopQueueCount bound the size of the record.
	maxStopCount      = 4
	maxStopQueueCount = 64
)

// ErrStaleSave refuses a restored VM whose volume may have been written since its save.
var ErrStaleSave = errors.New("the VM was restored from a save after which the volume was written, or served by the other node: boot it instead")

// deviceStop is an instant at which a vhost-user VM has stopped all queues.
type deviceStop struct {
	// Positions holds the next available index of each queue.
	Positions  []uint16 `json:"positions"`
	WriteCount uint64   `json:"write_count"`
	// Marker is the value that the stop has left in the ring of queue 0.
	Marker uint16 `json:"marker"`
	// Size is the capacity in bytes that the guest knew.
	Size int64 `json:"size"`
}

// firstStart holds the queues that a new VM has started, until it first stops one.
type firstStart struct {
	positions map[int]uint16
	// marker is that of queue 0, if positions has that queue.
	marker uint16
	// writeCount precedes the VM's own writes.
	writeCount uint64
	// historyStops holds the stops of Options.History, likewise from before those writes.
	historyStops []clienthistory.Stop
}

func (f *firstStart) isRestored() bool {
	for _, position := range f.positions {
		if position != 0 {
			return true
		}
	}
	return false
}

func (f *firstStart) matchesStop(stop deviceStop) bool {
	return f.matchesPositions(stop.Positions, maxStopQueueCount)
}

// matchesPositions compares the started queues among the first queueCount.
func (f *firstStart) matchesPositions(positions []uint16, queueCount int) bool {
	for index, position := range f.positions {
		if index < queueCount && (index >= len(positions) || positions[index] != position) {
			return false
		}
	}
	return true
}

func (f *firstStart) matchesMarker(stop deviceStop) bool {
	_, hasMarker := f.positions[0]
	return !hasMarker || f.marker == stop.Marker
}

func (r *Registry) mapWriteCount() {
	var err error
	if r.writeCountRegion, err = r.options.Volatile.Map(r.options.Name+writeCountSuffix, int(unsafe.Sizeof(*r.writeCount))); err != nil {
		r.options.Logger.Warn("cannot load the write count", "error", err)
		return
	}
	r.writeCount = (*atomic.Uint64)(unsafe.Pointer(&r.writeCountRegion[0]))
}

// GetWriteCount returns the counter that each change of the volume must raise before it is submitted.
// It outlives the daemon. Only the requests of a session may access it.
func (r *Registry) GetWriteCount() *atomic.Uint64 { return r.writeCount }

// RecordStop says that the VM has stopped its last running queue, so that it may be saved.
// positions holds the next available index of each queue, marker is that of queue 0, and size is the capacity in bytes that the guest knows.
func (s VhostSession) RecordStop(positions []uint16, marker uint16, size int64) {
	r := s.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.firstStart = nil; !s.isGranted.Load() {
		return
	}
	stop := deviceStop{Positions: positions[:min(len(positions), maxStopQueueCount)], WriteCount: r.writeCount.Load(), Marker: marker, Size: size}
	r.addStopToHistory(stop)
	if stops := r.record.Stops; len(stops) == maxStopCount {
		// The first stop after the latest write stays, since VMs that only read may follow a save.
		index := 0
		if stops[0].WriteCount == stop.WriteCount {
			index = 1
		}
		r.record.Stops = slices.Delete(stops, index, index+1)
	}
	r.record.Stops = append(r.record.Stops, stop)
	r.storeOrWarn()
	r.markStaleStops()
}

// Restoration describes a VM that has been restored from a save.
type Restoration struct {
	// SavedSize is the capacity in bytes that its guest knows, or 0 if that is unknown.
	SavedSize int64
}

// CheckQueueStart precedes the start of the queue index at position with marker in its ring, and SetDiskRunning. It ends the generation of a
// restored VM whose save is stale. The Restoration is not nil for the first queue that shows a restored VM.
func (s VhostSession) CheckQueueStart(index int, position, marker uint16) (*Restoration, error) {
	r := s.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.firstStart == nil && r.record.IsStarting {
		s.firstStart = &firstStart{positions: map[int]uint16{}, writeCount: r.writeCount.Load(), historyStops: r.listHistoryStops()}
	}
	start := s.firstStart
	if start == nil {
		return nil, nil
	}
	if _, hasStarted := start.positions[index]; index == 0 && !hasStarted { // A running queue overwrites its marker.
		start.marker = marker
	}
	wasRestored := start.isRestored()
	if start.positions[index] = position; !start.isRestored() {
		return nil, nil
	}
	savedSize, isStale := start.checkHistory()
	restoration, isCurrent := &Restoration{SavedSize: savedSize}, !isStale && start.writeCount == r.record.TermWriteCount
	isCurrent = isCurrent && !slices.ContainsFunc(r.record.Stops, start.matchesStop)
	for _, stop := range r.record.Stops { // The write counts ascend, so the last match decides.
		if start.matchesStop(stop) && start.matchesMarker(stop) {
			restoration.SavedSize, isCurrent = stop.Size, stop.WriteCount == start.writeCount
		}
	}
	switch {
	case !isCurrent:
		if s.isGranted.Load() {
			r.record.IsDiskRunning = r.record.IsDiskRunning && !r.isLatestVM(s.client)
			r.beginNextGeneration(nil)
		}
		return nil, ErrStaleSave
	case wasRestored:
		return nil, nil
	}
	return restoration, nil
}
