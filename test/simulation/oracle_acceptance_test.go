package simulation

import (
	"slices"

	"twindisk/internal/base/block"
)

// requireCauseOfRefusal precedes `volume accept-image`, which only a loss of the volume's metadata or a replaced image may require.
// The command excuses nothing: the resync must still keep and report the bytes that it overwrites.
func (o *oracle) requireCauseOfRefusal(id block.NodeID, volume string) {
	n := &o.nodes[id]
	_, isGroupLogDamaged := n.damagedFiles[groupLogPath]
	_, isVolumeLogDamaged := n.damagedFiles[o.logPaths[volume]]
	// In sync, these two files and the tail are the only copies of the newest entries.
	hasLostLog := n.hasLostTail && isGroupLogDamaged && isVolumeLogDamaged
	require(o.hasLostMetadataOf(id, volume) || hasLostLog || slices.Contains(n.replacedImages, volume), "node %s refuses its own image of %s", id, volume)
}
