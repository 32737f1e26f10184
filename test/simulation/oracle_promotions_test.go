package simulation

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

// This file allows the reports of a forced promotion that name no single fault.

// promotion is the state of a node's metadata when an operator promoted it.
type promotion struct {
	// hasLostStore means that it had lost the metadata of every volume.
	hasLostStore bool
	// lostPaths holds its damaged first log files, and the files whose twins are damaged too.
	lostPaths []string
}

func (o *oracle) recordPromotion(id block.NodeID) {
	n := &o.nodes[id]
	paths := slices.Sorted(maps.Keys(n.damagedFiles))
	o.promotions = append(o.promotions, promotion{
		hasLostStore: n.hasLostStore(),
		lostPaths:    slices.DeleteFunc(paths, func(path string) bool { return !isLog(path) && !n.wouldLoseFile(path) }),
	})
}

func (o *oracle) holdsNewest(id block.NodeID, b *blockState) bool {
	return bytes.Equal(b.copies[id].content, b.newest) && o.isValid(b, b.newest) && !b.copies[id].isDamaged()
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
