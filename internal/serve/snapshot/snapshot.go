package snapshot

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
)

const (
	// checksPerMaxDelay and maxCheckInterval give the period of checkHealth.
	checksPerMaxDelay = 8
	maxCheckInterval  = 250 * time.Millisecond
	// minScratchTimeout ends a snapshot whose scratch disk hangs while no guest waits for it.
	minScratchTimeout = 30 * time.Second
)

var errDeleted = errors.New("it was deleted")

type phase uint8

const (
	// phaseFrozen lasts until the earlier changes are complete, and the other volumes of the group are frozen too. Changes wait.
	phaseFrozen phase = iota
	phaseActive
	// phaseEnded follows a failure or a deletion. Changes pass, and reads fail.
	phaseEnded
)

// options are the resources and limits of one Snapshot.
type options struct {
	// clientExecutor runs the clients' connections.
	clientExecutor eventloop.Executor
	// file is the empty scratch file. The snapshot closes it.
	file store.File
	// size is the volume's size in bytes, and spaceBytes bounds the content of file.
	size, spaceBytes int64
	// growsForZeroings adds what large zeroings copy to spaceBytes. Only the free space then bounds that.
	growsForZeroings bool
	// maxDelay bounds the wait of a request, and maxScratchDelay the age of a backlog for which one waits.
	maxDelay, maxScratchDelay time.Duration
	// boundsQueueDelay applies maxDelay to Snapshot.queueDelay too.
	boundsQueueDelay bool
	// getFreeBytes blocks. The snapshot fails when its result is below minFreeBytes.
	getFreeBytes func() (int64, error)
	minFreeBytes int64
	logger       *slog.Logger
}

// Snapshot is one volume's content at one instant. Only the volume's loop may use it, apart from the atomic fields and settled.
type Snapshot struct {
	options
	device *Device
	gate   *gate
	phase  phase
	// failure is the reason for phaseEnded.
	failure atomic.Pointer[error]
	// settled is closed when the snapshot becomes active, or ends before that.
	settled chan struct{}

	// bitmaps has those of the volume at the snapshot's instant, once it is active.
	bitmaps []block.Bitmap

	onFrozen                 func()
	isDrained, isGroupFrozen bool
	// earlierCount is the number of requests at the head of gate.unsubmitted that precede the snapshot's instant.
	earlierCount       int
	volumeRequestCount int
	// queueDelay estimates for how long large zeroings have held requests in a front end, where the gate cannot see them.
	queueDelay      time.Duration
	isCheckingSpace bool
	copier          copier
	scratch         *scratch
	reader          reader
}

func newSnapshot(device *Device, options options) *Snapshot {
	s := &Snapshot{options: options, device: device, settled: make(chan struct{})}
	s.reader.snapshot = s
	s.scratch = newScratch(device.executor, options.file, options.spaceBytes, func(err error) {
		if err != nil {
			s.end(err)
		}
		s.gate.scheduleProgress()
	})
	return s
}

// startGroup fixes the volumes of group at one instant. Any goroutine may call it.
//
// No volume accepts a change again until all have stopped to. So a snapshot never holds a write
// without the writes, on any of the volumes, that were acknowledged before it was submitted.
func startGroup(group []*Snapshot) {
	var frozenCount atomic.Int32
	onFrozen := func() {
		if int(frozenCount.Add(1)) < len(group) {
			return
		}
		for _, s := range group {
			s.device.executor.Post(func() {
				s.isGroupFrozen = true
				s.activateIfReady()
			})
		}
	}
	for _, s := range group {
		s.onFrozen = onFrozen
		s.device.executor.Post(s.start)
	}
}

// start uses a flush to wait for the changes in flight, which a volume without a snapshot does not count.
func (s *Snapshot) start() {
	if s.device.gate == nil {
		s.device.gate = &gate{device: s.device}
	}
	s.gate = s.device.gate
	s.gate.snapshots = append(s.gate.snapshots, s)
	s.checkHealth()
	s.earlierCount = s.gate.unsubmitted.Len()
	s.onFrozen()
	s.callVolume(newVolumeRequest(block.OpFlush, rangeset.Range{}, nil), func(flush *block.Request) {
		if flush.Err != nil {
			s.end(fmt.Errorf("the volume failed a flush: %w", flush.Err))
		}
		s.isDrained = true
		s.activateIfReady()
	})
}

func (s *Snapshot) activateIfReady() {
	if s.phase == phaseFrozen && s.isDrained && s.isGroupFrozen {
		s.phase, s.bitmaps = phaseActive, s.device.bitmaps.ListBitmaps()
		close(s.settled)
		s.gate.scheduleProgress()
	}
}

// newVolumeRequest returns a request of the snapshot's own. buffer receives the blocks of a read.
// The request takes no buffer of the volume, since the changes that wait for it may hold them all.
func newVolumeRequest(op block.Op, blocks rangeset.Range, buffer []byte) *block.Request {
	return &block.Request{
		Op: op, IsBarrier: op == block.OpFlush, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size,
		BypassesPool: true, Data: buffer,
	}
}

// callVolume runs a result of newVolumeRequest, and calls onDone unless the snapshot has ended by then.
func (s *Snapshot) callVolume(request *block.Request, onDone func(request *block.Request)) {
	volume := s.device.volume
	request.OnDone = func() {
		if s.phase != phaseEnded {
			onDone(request)
		}
		s.device.executor.Defer(func() { // The volume may still be using the request that it completes.
			volume.Release(request)
			s.volumeRequestCount--
			s.gate.scheduleProgress()
		})
	}
	s.volumeRequestCount++
	volume.Admit(request)
	s.device.Submit(request) // A flush follows the changes that other snapshots delay.
}

// checkHealth runs periodically, and ends a snapshot that harms the guests or cannot be read.
func (s *Snapshot) checkHealth() {
	if s.phase == phaseEnded {
		return
	}
	interval := min(s.maxDelay/checksPerMaxDelay, maxCheckInterval)
	if s.boundsQueueDelay && s.gate.isQueueHidden() {
		s.queueDelay += interval
	} else {
		s.queueDelay = 0
	}
	if max(s.gate.measureDelay(s), s.queueDelay) > s.maxDelay {
		s.end(fmt.Errorf("it delayed a request of the guest for more than %v (--max-delay)", s.maxDelay))
	} else if timeout := max(minScratchTimeout, s.maxDelay); s.scratch.measureStall() > timeout {
		s.end(fmt.Errorf("the scratch disk completed no operation for %v", timeout))
	} else {
		s.checkFreeSpace()
		s.gate.scheduleProgress() // startCopies checks the backlog.
		s.device.executor.After(interval, s.checkHealth)
	}
}

// checkFreeSpace returns the scratch space before sparse volumes on the same file system run out of it.
func (s *Snapshot) checkFreeSpace() {
	if s.isCheckingSpace {
		return
	}
	s.isCheckingSpace = true
	var freeBytes int64
	var err error
	s.device.executor.Offload(func() { freeBytes, err = s.getFreeBytes() }, func() {
		s.isCheckingSpace = false
		if err != nil {
			s.end(err)
		} else if freeBytes < s.minFreeBytes {
			s.end(fmt.Errorf("the file system of snapshot_directory had less than %s free", humanize.IBytes(uint64(s.minFreeBytes))))
		}
	})
}

// end lets the delayed changes proceed and fails the reads, without waiting for the scratch disk. Only the first call counts.
func (s *Snapshot) end(reason error) {
	previous := s.phase
	if previous == phaseEnded {
		return
	}
	s.phase = phaseEnded
	s.failure.Store(&reason)
	if !errors.Is(reason, errDeleted) {
		s.logger.Warn("a snapshot has failed", "error", reason)
	}
	if previous != phaseActive {
		close(s.settled)
	}
	s.copier = copier{}
	s.scratch.close()
	s.device.executor.Defer(s.reader.failReads)
	s.gate.scheduleProgress()
}

func (s *Snapshot) isFinished() bool { return s.phase == phaseEnded && s.volumeRequestCount == 0 }

// getFailure returns nil unless the snapshot has ended. Any goroutine may call it.
func (s *Snapshot) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
