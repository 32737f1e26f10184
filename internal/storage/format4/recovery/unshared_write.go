package recovery

import (
	"slices"

	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
)

// This file handles a copy that was rejected for a write which only its own log had listed, and which the other, unreadable copy may hold.
// The rejection has erased that record, so the write's checksum in the table is all that remains of it.

// awaitsUnsharedWrite reports that side was rejected for the write in its table, and that the other node's evidence does not end with that write.
func (b *Block) awaitsUnsharedWrite(side Side, fallback checksum.Sum) bool {
	own, other := b.getSides(side)
	// A fallback outlasts the other node's exclusion and readmission.
	isWaiting := own.isRejectedForMissedWrite() && other.isUnrefuted() || own.holds(fallback) && !other.Sets.Has(blockset.Defects)
	return isWaiting && !b.IsAlone && own.isIntact() && own.Stored != checksum.Unknown && !own.holds(own.Stored) && other.GetNewestSum() != own.Stored
}

// GetNewestSum returns the checksum of the node's latest write that may have been acknowledged.
func (c *Copy) GetNewestSum() checksum.Sum {
	for _, version := range slices.Backward(c.Versions) {
		if version.Outcome != Unacknowledged {
			return version.Sum
		}
	}
	return c.Stored
}

// decideUnsharedWrite decides while the other copy is unreadable, or if it holds the write. If it lacks the write, the
// fallback replaces the checksum in the table of b, and the other rules decide. fallbacks is indexed by Side.
func (b *Block) decideUnsharedWrite(fallbacks [2]checksum.Sum) (decision Decision, sum checksum.Sum, isDecided bool) {
	for _, side := range bothSides {
		switch own, other := b.getSides(side); {
		case !b.awaitsUnsharedWrite(side, fallbacks[side]):
		case other.IsUnreadable:
			if decision, sum = b.refuseBoth(own.Stored); !other.IsAuthority() {
				sum = fallbacks[side] // Its readmission stores that checksum, so its evidence still does not end with the write.
			}
			return decision, sum, true
		case other.holds(own.Stored):
			decision, sum = b.overwriteFrom(side.GetOpposite(), Version{Sum: own.Stored})
			return decision, sum, true
		case own.holds(fallbacks[side]) && other.Stored != checksum.Unknown && !other.Knows(own.Stored):
			own.Versions = slices.DeleteFunc(slices.Clone(own.Versions), func(v Version) bool { return v.Sum == own.Stored })
			own.Stored = fallbacks[side]
		}
	}
	return Decision{}, checksum.Unknown, false
}
