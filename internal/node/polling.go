package node

import (
	"twindisk/internal/config"
	"twindisk/internal/eventloop"
)

// selectPolling returns what setting means for the workers.
func selectPolling(setting config.Polling) eventloop.Polling {
	switch setting {
	case config.LowestLatencyPolling:
		return eventloop.LowestLatencyPolling
	case config.NoPolling:
		return eventloop.NoPolling
	default:
		return eventloop.BalancedPolling
	}
}
