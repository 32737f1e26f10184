package node

import (
	"twindisk/internal/config"
	"twindisk/internal/eventloop"
)

// selectPolling returns what setting means for a node in its role.
func selectPolling(setting config.Polling, isSecondary bool) eventloop.Polling {
	switch {
	case setting == config.LowestLatencyPolling:
		return eventloop.LowestLatencyPolling
	case setting == config.NoPolling:
		return eventloop.NoPolling
	case isSecondary:
		return eventloop.SecondaryPolling
	}
	return eventloop.BalancedPolling
}
