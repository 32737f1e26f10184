package node

import (
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/hooks"
)

// host implements pair.Host.
type host struct {
	*hooks.Runner
	space *spaceMonitor
}

func (h host) DescribeHost() admin.Host {
	description := h.Runner.DescribeHost()
	description.Space = h.space.getSpace()
	return description
}
