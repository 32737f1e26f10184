package pair

import (
	"time"
)

// This file makes a secondary wait for as long as the primary's settings need, whatever its own takeover_timeout.

// getMinTakeoverTimeout returns how long the peer must wait for this node to suspend its VMs.
// It needs PeerTimeout to miss the peer, and PeerTimeout to give up the exclusion. The rest is for the hook.
func (p *Pair) getMinTakeoverTimeout() time.Duration {
	if p.options.HasQuorumHook {
		return 6 * p.options.PeerTimeout
	}
	return 0
}

func (p *Pair) storePeerTakeoverTimeout(timeout time.Duration) {
	p.regions.takeoverTimeout.store(uint64(timeout))
	p.machine.SetMinTakeoverTimeout(timeout)
}
