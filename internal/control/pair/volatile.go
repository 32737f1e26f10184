package pair

import (
	"encoding/binary"

	"twindisk/internal/control/membership"
	"twindisk/internal/platform/store"
)

// regions holds what a process leaves to the next one of the same boot. They stay mapped until the process exits.
type regions struct {
	membership membership.VolatileRegion
	peer       membership.PeerRegion
	// revision is the latest metadata.Superblock.Revision, and exposes any earlier superblock.
	revision integerRegion
	// takeoverTimeout is the peer's latest peer.Hello.MinTakeoverTimeout. After a reboot, the node cannot take over
	// before it has connected.
	takeoverTimeout integerRegion
	// peerTimeout is the Options.PeerTimeout with which this node was last in sync, and which the peer therefore knows.
	peerTimeout integerRegion
	// minRate is that of scan.Pacer.
	minRate    integerRegion
	roleReturn []byte
}

// mapRegions blocks.
func mapRegions(volatile store.VolatileStore) (_ regions, err error) {
	mapRegion := func(name string, sizeBytes int) (region []byte) {
		if err == nil {
			region, err = volatile.Map(name, sizeBytes)
		}
		return region
	}
	mapped := regions{
		membership:      mapRegion("membership", membership.VolatileRegionSize),
		peer:            mapRegion("membership-peer", membership.PeerRegionSize),
		revision:        mapRegion("superblock-revision", integerRegionSize),
		takeoverTimeout: mapRegion("takeover-timeout", integerRegionSize),
		peerTimeout:     mapRegion("peer-timeout", integerRegionSize),
		minRate:         mapRegion("resync-min-rate", integerRegionSize),
		roleReturn:      mapRegion("role-return", roleReturnRegionSize),
	}
	return mapped, err
}

func (r *regions) loadMembership(diskID string) membership.VolatileState {
	state := r.membership.Load(diskID)
	state.LastPeer, state.PeerCheckpoint = r.peer.Load()
	return state
}

func (r *regions) storeMembership(state membership.VolatileState) {
	r.peer.Store(state.LastPeer, state.PeerCheckpoint)
	r.membership.Store(state)
}

const integerRegionSize = 8

// integerRegion holds one integer, which is 0 after a reboot.
type integerRegion []byte

func (r integerRegion) load() uint64       { return binary.NativeEndian.Uint64(r) }
func (r integerRegion) store(value uint64) { binary.NativeEndian.PutUint64(r, value) }
