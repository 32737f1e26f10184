package simulation

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/divergence"
)

// This file allows the reports of a forced promotion that name no single fault.

// promotion is the state of a node's metadata when an operator promoted it.
type promotion struct {
	node block.NodeID
	// hasLostMetadata concerns any volume, and hasLostStore all of them.
	hasLostMetadata, hasLostStore bool
	// lostPaths holds its damaged first log files, and the files whose twins are damaged too.
	lostPaths []string
}

func (o *oracle) recordPromotion(id block.NodeID) {
	n := &o.nodes[id]
	paths := slices.Sorted(maps.Keys(n.damagedFiles))
	o.promotions = append(o.promotions, promotion{
		node: id, hasLostMetadata: n.hasLostMetadata,
		hasLostStore: n.hasLostStore(),
		lostPaths:    slices.DeleteFunc(paths, func(path string) bool { return !isLog(path) && !n.wouldLoseFile(path) }),
	})
}

func (o *oracle) holdsNewest(id block.NodeID, b *blockState) bool {
	return bytes.Equal(b.copies[id].content, b.newest) && o.isValid(b, b.newest) && !b.copies[id].isDamaged()
}

// noteUnfinishedCopies follows the forced promotion of id. A volume whose first copy it has not finished, and which it
// therefore does not serve, returns from the peer. If that has lost the volume's metadata too, no checksum exposes its damage.
func (o *oracle) noteUnfinishedCopies(id block.NodeID) {
	status := o.g.getStatus(id)
	for _, name := range volumeNames {
		isListed := slices.ContainsFunc(status.Volumes, func(volume admin.Volume) bool { return volume.Name == name })
		isServed := isListed && !containsPhrase(status.Problems, "volume "+name+" is not served, because its copy")
		if isServed || !o.hasLostMetadataOf(id, name) || !o.hasLostMetadataOf(id.Peer(), name) {
			continue
		}
		for _, b := range o.blocks[name] {
			if peer := &b.copies[id.Peer()]; peer.isDamaged() && !o.holdsNewest(id, b) {
				o.acceptDamage(b, peer.damage)
				b.markLost(o.g.Now())
			}
		}
	}
}

// isFileOfOtherVolume reports that path belongs to a tracked volume other than volume.
func (o *oracle) isFileOfOtherVolume(path, volume string) bool {
	return slices.ContainsFunc(volumeNames, func(name string) bool {
		return name != volume && strings.HasPrefix(path, strings.TrimSuffix(o.logPaths[name], "log"))
	})
}

// isPromotionWithoutChecksums reports that report is unverified, and that a promoted node may have lost the checksums of its volume.
func (o *oracle) isPromotionWithoutChecksums(report divergence.Report) bool {
	return report.Cause == divergence.Unverified && slices.ContainsFunc(o.promotions, func(p promotion) bool {
		return p.hasLostStore || slices.ContainsFunc(p.lostPaths, func(path string) bool { return !o.isFileOfOtherVolume(path, report.Volume) })
	})
}

// isReturnOfOutdatedVolume reports the accepted loss of a whole volume that a promoted node may have lacked, and of which its peer's copy may be outdated.
func (o *oracle) isReturnOfOutdatedVolume(report divergence.Report) bool {
	return report.Cause == divergence.AcceptedLoss && report.Length == wideVolumeSize && slices.ContainsFunc(o.promotions, func(p promotion) bool {
		peer := &o.nodes[p.node.Peer()]
		return p.hasLostMetadata && (peer.hasEverLostMetadata || peer.hasDamagedLog())
	})
}
