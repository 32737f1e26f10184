package node

import (
	"runtime"
	"sync"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/daemon/config"
)

// During a resync, the primary both mirrors each write and makes it durable, so writes queue on one worker. With at least
// minResyncCPUCount CPUs, a further one stays awake from resyncWorkerCapacity. With fewer, that raises the latency: see journal/design/failure-latency.md.
const resyncWorkerCapacity, minResyncCPUCount = 0.4, 16

// A forwarded write has about twice as many turns, and waits for a worker before each: see journal/design/forwarding.md.
// This applies from minResyncCPUCount CPUs too.
const forwardingWorkerCapacity = 0.6

// pollingSelector gives the workers the Polling for the setting and the node's state. It is safe for concurrent use.
type pollingSelector struct {
	loops   *eventloop.Group
	setting config.Polling

	mutex                    sync.Mutex
	isSecondary, isResyncing bool
	// busyLaneCount counts the lanes of package forward that are busy.
	busyLaneCount int
}

func (s *pollingSelector) setSecondary(isSecondary bool) { s.setFlag(&s.isSecondary, isSecondary) }
func (s *pollingSelector) setResyncing(isResyncing bool) { s.setFlag(&s.isResyncing, isResyncing) }

func (s *pollingSelector) setFlag(flag *bool, value bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*flag = value
	s.applyLocked()
}

// countBusyLane implements forward.Options.OnLoadChange.
func (s *pollingSelector) countBusyLane(isBusy bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isBusy {
		s.busyLaneCount++
	} else {
		s.busyLaneCount--
	}
	s.applyLocked()
}

func (s *pollingSelector) applyLocked() {
	polling := eventloop.BalancedPolling
	switch {
	case s.setting == config.LowestLatencyPolling:
		polling = eventloop.LowestLatencyPolling
	case s.setting == config.NoPolling:
		polling = eventloop.NoPolling
	case s.isSecondary && s.busyLaneCount == 0:
		polling = eventloop.BalancedSecondaryPolling
	}
	if s.isResyncing && runtime.NumCPU() >= minResyncCPUCount {
		polling.WorkerCapacity = min(polling.WorkerCapacity, resyncWorkerCapacity)
	}
	if s.busyLaneCount > 0 && runtime.NumCPU() >= minResyncCPUCount {
		polling.WorkerCapacity = min(polling.WorkerCapacity, forwardingWorkerCapacity)
	}
	s.loops.SetPolling(polling)
}
