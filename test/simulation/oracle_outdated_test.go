package simulation

import (
	"math"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

// This file follows the replicas that are outdated because their image has failed. The witness knows nothing of them.

// observeOutdated takes from each running node the volumes that its status names as outdated.
func (g *guests) observeOutdated() {
	hasChanged := false
	for _, id := range bothNodes {
		if g.isRunning(id) && g.nodes[id].isStarted {
			names := g.nodes[id].pair.ListOutdatedVolumes()
			if g.nodes[id].isStopping && len(names) < len(g.outdatedVolumes[id]) {
				continue // It has closed its volumes.
			}
			hasChanged, g.outdatedVolumes[id] = hasChanged || !slices.Equal(names, g.outdatedVolumes[id]), names
		}
	}
	if hasChanged && g.oracle != nil {
		g.Tracef("outdated: %q", g.outdatedVolumes)
		g.oracle.noteOutdatedChange()
	}
}

func (s *simulation) hasOutdatedReplica() bool {
	return slices.ContainsFunc(bothNodes, func(id block.NodeID) bool {
		return s.isRunning(id) && s.nodes[id].isStarted && len(s.nodes[id].pair.ListOutdatedVolumes()) > 0
	})
}

func (g *guests) isOutdated(id block.NodeID, volume string) bool {
	return slices.Contains(g.outdatedVolumes[id], volume)
}

// isListed reports whether the replica of volume on id must have every acknowledged write.
func (g *guests) isListed(id block.NodeID, volume string) bool {
	return !g.isOutdated(id, volume) && (!g.isExcluded(id) || g.isOutdated(id.Peer(), volume))
}

// hasListedCopy reports whether a node whose replica of the volume of b is listed satisfies predicate.
func (o *oracle) hasListedCopy(b *blockState, predicate func(id block.NodeID) bool) bool {
	return slices.ContainsFunc(bothNodes, func(id block.NodeID) bool { return o.g.isListed(id, b.volume) && predicate(id) })
}

// noteOutdatedChange requires a fault for each outdated replica.
func (o *oracle) noteOutdatedChange() {
	for _, id := range bothNodes {
		n := &o.nodes[id]
		hasCause := n.hadDiskError || len(n.replacedImages) > 0 || o.g.Hosts[id].Disk.Faults.ReadErrorRate > 0
		require(hasCause || len(o.g.outdatedVolumes[id]) == 0, "node %s has the outdated volumes %q without a fault", id, o.g.outdatedVolumes[id])
	}
	o.updateStaleCopies(false)
}

// noteAcceptedReplica precedes the acceptance of the outdated replica of volume on id, which selects its content.
func (o *oracle) noteAcceptedReplica(id block.NodeID, volume string) {
	o.acceptedLosses = append(o.acceptedLosses, volumeRange{volume, 0, math.MaxInt64 / 2})
	for _, b := range o.blocks[volume] {
		if content := o.getCopy(id, b); content != nil {
			o.g.histories[volume].addContent(b.index, content, o.g.Now()).isSaved = true
		}
		if o.hasStorageFault(id, b) { // Its checksum still selects the earlier version, which the peer may have.
			o.allowAgain(b, slices.Concat([]*write{{offset: b.index * block.Size, length: block.Size}}, b.writes))
		}
		b.allowCause(divergence.Unverified, nodeA, nodeB)
		if state := &b.copies[id]; state.isStale { // A missed write may have changed the image, and not its table.
			b.allowCause(divergence.NoGoodCopy, id)
			state.repairedAt = never
		}
		b.served, b.copies[id].isStale, b.copies[id.Peer()].isStale = nil, false, true
	}
}

// noteEndOfAcceptance follows the command that noteAcceptedReplica has preceded.
func (o *oracle) noteEndOfAcceptance(id block.NodeID, volume string) {
	for _, b := range o.blocks[volume] {
		b.copies[id].repairedAt = min(b.copies[id].repairedAt, o.g.Now())
	}
}

// checkOutdatedPeers extends rule 8 to the only current replica of a volume.
func (o *oracle) checkOutdatedPeers() {
	for _, id := range bothNodes {
		for _, volume := range o.g.outdatedVolumes[id.Peer()] {
			if o.nodes[id].hasLostMetadata() || o.nodes[id].hasLostImage {
				o.mayNeedOperator, o.unprovenVolumes[volume] = true, true
			}
		}
	}
}
