package node

import (
	"twindisk/internal/admin"
	"twindisk/internal/hooks"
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
