package pair

import (
	"encoding/binary"
	"time"
)

// This file makes a secondary wait for as long as the primary's settings need, whatever its own takeover_timeout.

// takeoverRegionSize holds the peer's latest peer.Hello.MinTakeoverTimeout, for the next process of this boot. After a reboot, the node cannot take over before it has connected.
const takeoverRegionSize = 8

// getMinTakeoverTimeout returns how long the peer must wait for this node to suspend its VMs.
// It needs PeerTimeout to miss the peer, and PeerTimeout to give up the exclusion. The rest is for the hook.
func (p *Pair) getMinTakeoverTimeout() time.Duration {
	if p.options.HasQuorumHook {
		return 6 * p.options.PeerTimeout
	}
	return 0
}

func (p *Pair) loadPeerTakeoverTimeout() time.Duration {
	return time.Duration(binary.NativeEndian.Uint64(p.takeoverRegion)) //nolint:gosec // It was stored from a Duration.
}

func (p *Pair) storePeerTakeoverTimeout(timeout time.Duration) {
	binary.NativeEndian.PutUint64(p.takeoverRegion, uint64(timeout)) //nolint:gosec // The conversion is reversible.
	p.machine.SetMinTakeoverTimeout(timeout)
}
