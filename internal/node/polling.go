package node

import (
	"twindisk/internal/config"
	"twindisk/internal/eventloop"
)

// During a resync, the primary both mirrors each write and makes it durable, so writes queue on one worker. With at least
// minResyncCPUCount CPUs, a further one stays awake from resyncWorkerCapacity. With fewer, that raises the latency: see journal/failure-latency.md.
const resyncWorkerCapacity, minResyncCPUCount = 0.4, 16

// selectPolling returns what setting means for the workers.
func selectPolling(setting config.Polling, isResyncing bool, cpuCount int) eventloop.Polling {
	polling := selectPreset(setting)
	if isResyncing && cpuCount >= minResyncCPUCount {
		polling.WorkerCapacity = min(polling.WorkerCapacity, resyncWorkerCapacity)
	}
	return polling
}

func selectPreset(setting config.Polling) eventloop.Polling {
	switch setting {
	case config.LowestLatencyPolling:
		return eventloop.LowestLatencyPolling
	case config.NoPolling:
		return eventloop.NoPolling
	default:
		return eventloop.BalancedPolling
	}
}
