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

// pollingSelector gives the workers the Polling for the setting and the node's state. It is safe for concurrent use.
type pollingSelector struct {
	loops   *eventloop.Group
	setting config.Polling

	mutex                    sync.Mutex
	isSecondary, isResyncing bool
}

func (s *pollingSelector) setSecondary(isSecondary bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSecondary = isSecondary
	s.loops.SetPolling(s.selectPollingLocked())
}

func (s *pollingSelector) setResyncing(isResyncing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isResyncing = isResyncing
	s.loops.SetPolling(s.selectPollingLocked())
}

func (s *pollingSelector) selectPollingLocked() eventloop.Polling {
	polling := eventloop.BalancedPolling
	switch {
	case s.setting == config.LowestLatencyPolling:
		polling = eventloop.LowestLatencyPolling
	case s.setting == config.NoPolling:
		polling = eventloop.NoPolling
	case s.isSecondary:
		polling = eventloop.BalancedSecondaryPolling
	}
	if s.isResyncing && runtime.NumCPU() >= minResyncCPUCount {
		polling.WorkerCapacity = min(polling.WorkerCapacity, resyncWorkerCapacity)
	}
	return polling
}
