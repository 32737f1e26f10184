package simulation

import (
	"slices"

	"twindisk/internal/membership"
)

// noteAcceptedImage follows `volume accept-image`, which only a loss of the metadata or a replaced image may require.
// The node may then overwrite the image without keeping or reporting its bytes.
func (o *oracle) noteAcceptedImage(id membership.Node, volume string) {
	n := &o.nodes[id]
	_, isGroupLogDamaged := n.damagedFiles[groupLogPath]
	_, isVolumeLogDamaged := n.damagedFiles[o.logPaths[volume]]
	// In sync, these two files and the tail are the only copies of the newest entries.
	hasLostLog := n.hasLostTail && isGroupLogDamaged && isVolumeLogDamaged
	require(n.hasLostMetadata || hasLostLog || slices.Contains(n.replacedImages, volume), "node %s refuses its own image of %s", id, volume)
	for _, b := range o.blocks[volume] {
		for _, w := range b.writes {
			w.states[id].isForgotten = false
		}
		if d := b.copies[id].damage; d != nil {
			d.isExcused = true
		}
	}
}
