package attachment

import (
	"errors"
	"slices"
	"sync/atomic"
	"unsafe"
)

// A restored VM is a new process whose memory describes the disk as it was at the save. It shows by a queue that does not
// start at position 0. A save stops the device, so the queues' states identify the stop, and the VM is admitted if
// nothing has been written since. A VM from another node or boot has no recorded stop. It is admitted until this term's first write.

const (
	writeCountSuffix = ".writes"
	// maxStopCount and maxStopQueueCount bound the size of the record.
	maxStopCount      = 4
	maxStopQueueCount = 64
)

// ErrStaleSave refuses a restored VM whose volume may have been written since its save.
var ErrStaleSave = errors.New("the VM was restored from a save after which the volume was written, or served by the other node: boot it instead")

// QueueState describes a stopped queue.
type QueueState struct {
	// Position is the next available index.
	Position uint16
	// Checksum covers Position and the descriptor table. Two boots of one guest often reach the same position, but with other buffers.
	Checksum uint32
}

// deviceStop is an instant at which a vhost-user VM has stopped all queues.
type deviceStop struct {
	// Checksums holds the QueueState.Checksum of each queue.
	Checksums  []uint32 `json:"checksums"`
	WriteCount uint64   `json:"write_count"`
	// Size is the capacity in bytes that the guest knew.
	Size int64 `json:"size"`
}

// firstStart holds the queues that a new VM has started, until it first stops one.
type firstStart struct {
	queues map[int]QueueState
	// writeCount precedes the VM's own writes.
	writeCount uint64
}

func (f *firstStart) isRestored() bool {
	for _, queue := range f.queues {
		if queue.Position != 0 {
			return true
		}
	}
	return false
}

func (f *firstStart) matchesStop(stop deviceStop) bool {
	for index, queue := range f.queues {
		if index < maxStopQueueCount && (index >= len(stop.Checksums) || stop.Checksums[index] != queue.Checksum) {
			return false
		}
	}
	return true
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
// checksums holds the QueueState.Checksum of each queue, and size is the capacity in bytes that the guest knows.
func (s VhostSession) RecordStop(checksums []uint32, size int64) {
	r := s.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.firstStart = nil; !s.isGranted.Load() {
		return
	}
	stop := deviceStop{Checksums: checksums[:min(len(checksums), maxStopQueueCount)], WriteCount: r.writeCount.Load(), Size: size}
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
}

// isAmbiguous reports that the same queue states were recorded before a write, so that a save with them may be stale.
func (r *Registry) isAmbiguous(stop deviceStop) bool {
	return slices.ContainsFunc(r.record.Stops, func(other deviceStop) bool {
		return other.WriteCount < stop.WriteCount && slices.Equal(other.Checksums, stop.Checksums)
	})
}

// Restoration describes a VM that has been restored from a save.
type Restoration struct {
	// SavedSize is the capacity in bytes that its guest knows, or 0 if that is unknown.
	SavedSize int64
}

// CheckQueueStart precedes the start of the stopped queue index, and SetDiskRunning. It ends the generation of a
// restored VM whose save is stale. The Restoration is not nil for the first queue that shows a restored VM.
func (s VhostSession) CheckQueueStart(index int, state QueueState) (*Restoration, error) {
	r := s.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.firstStart == nil && r.record.IsStarting {
		s.firstStart = &firstStart{queues: map[int]QueueState{}, writeCount: r.writeCount.Load()}
	}
	start := s.firstStart
	if start == nil {
		return nil, nil
	}
	wasRestored := start.isRestored()
	if start.queues[index] = state; !start.isRestored() {
		return nil, nil
	}
	restoration, isCurrent := &Restoration{}, start.writeCount == r.record.TermWriteCount
	for _, stop := range r.record.Stops { // The write counts ascend, and a stop that matches only the queues so far may precede the right one.
		if start.matchesStop(stop) {
			restoration.SavedSize, isCurrent = stop.Size, stop.WriteCount == start.writeCount && !r.isAmbiguous(stop)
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
