package node

import "twindisk/internal/control/admin"

// host implements pair.Host.
type host struct {
	vms   *vmManager
	space *spaceMonitor
}

func (h host) DescribeHost() admin.Host {
	description := h.vms.describeHost()
	description.Space = h.space.getSpace()
	return description
}

// SetQuorum leaves per-VM hooks to the holder.Supervisor, which also knows a secondary's quorum.
func (h host) SetQuorum(hasQuorum bool) {
	if !h.vms.isPerVM.Load() {
		h.vms.hooks.SetQuorum(hasQuorum)
	}
}

func (h host) AreGuestsSuspended() bool { return h.vms.hooks.AreGuestsSuspended() }
