package simulation

import (
	"maps"
	"slices"
	"strings"

	"twindisk/internal/divergence"
	"twindisk/internal/membership"
)

// This file allows the reports of a forced promotion that name no single fault.

// promotion is the state of a node's metadata when an operator promoted it.
type promotion struct {
	node membership.Node
	// hasLostMetadata concerns any volume, and hasLostStore all of them.
	hasLostMetadata, hasLostStore bool
	// lostPaths holds its damaged first log files, and the files whose twins are damaged too.
	lostPaths []string
}

func (o *oracle) recordPromotion(id membership.Node) {
	n := &o.nodes[id]
	paths := slices.Sorted(maps.Keys(n.damagedFiles))
	o.promotions = append(o.promotions, promotion{
		node: id, hasLostMetadata: n.hasLostMetadata,
		hasLostStore: n.hasLostMetadata && (n.rolledBackTo > 0 || n.wasWiped || !n.wouldLoseFile(paths...)),
		lostPaths:    slices.DeleteFunc(paths, func(path string) bool { return !isLog(path) && !n.wouldLoseFile(path) }),
	})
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
