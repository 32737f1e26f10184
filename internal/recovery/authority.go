package recovery

import (
	"twindisk/internal/blockset"
	"twindisk/internal/faultpoint"
)

// This file decides whose checksums and records count. Any other node supplies only bytes.

// findAuthorities sets isAuthority of both sides.
func (b *Block) findAuthorities() {
	for _, side := range bothSides {
		e := &b.Sides[side]
		if b.Origin != nil && !b.IsAlone {
			// An adoption is one write of the origin's whole image, which the other node has missed.
			e.IsListed, e.Sets = side == *b.Origin, e.Sets&^blockset.Untrusted|blockset.Dirty
		} else {
			// An excluded node is in sync wherever no comparison is due.
			e.IsListed = side == Local && b.IsAlone || !b.IsAlone && (e.IsListed || !b.AwaitsMerge)
		}
	}
	if b.AwaitsMerge = b.AwaitsMerge || b.Origin != nil; !b.AwaitsMerge && !b.IsAlone && !faultpoint.IsActive("compared-evidence-counts") {
		b.dropComparedEvidence()
	}
	for _, side := range bothSides {
		own, other := b.getSides(side)
		// Without its checksum, only a record, a listed peer or an equal copy can tell the content from damage.
		isUnprovable := own.HasLostSum && len(own.Versions) == 0 && !other.IsListed && !b.areEqual() && !faultpoint.IsActive("lost-checksum-keeps-authority")
		isOutdated := own.Sets.Has(blockset.Outdated) && !faultpoint.IsActive("trust-outdated-checksums")
		own.isAuthority = (own.IsListed || !b.IsAlone && faultpoint.IsActive("trust-excluded-checksums")) && !isOutdated && !isUnprovable
	}
}

// dropComparedEvidence removes the records and sets that a comparison has settled, and that a node keeps until the next checkpoint.
func (b *Block) dropComparedEvidence() {
	for side := range b.Sides {
		e := &b.Sides[side]
		for e.Sets &^= blockset.AwaitingMerge; len(e.Versions) > 0 && e.Versions[0].Position < b.EraStart; {
			e.Versions = e.Versions[1:]
		}
	}
}

// findSoleAuthority returns nil unless exactly one side is an authority.
func (b *Block) findSoleAuthority() *Evidence {
	for _, side := range bothSides {
		if own, other := b.getSides(side); own.isAuthority && !other.isAuthority {
			return own
		}
	}
	return nil
}
