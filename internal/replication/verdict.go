package replication

import (
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/wire"
)

// side is one of the two copies, as the primary sees them.
type side uint8

const (
	localSide side = iota
	peerSide
)

func (s side) getOpposite() side { return 1 - s }

// action is what reconciling does about one block.
type action uint8

const (
	// keep leaves a block whose copies are equal and good.
	keep action = iota
	// overwriteCopy overwrites the other copy with the verdict's source.
	overwriteCopy
	// reportOnly leaves a divergence that cannot be repaired safely.
	reportOnly
	// markBothLost marks both copies as lost, so that the older one is never served.
	markBothLost
)

// verdict is the decision about one block. It is reported if it has a cause.
type verdict struct {
	action action
	source side
	cause  divergence.Cause
	// blamesOther names the side opposite to source as the damaged one.
	blamesOther bool
	// keepsOld saves the overwritten bytes, which may be the only ones of their version.
	keepsOld bool
}

// isBad reports evidence that a copy does not hold its latest write. An unknown checksum is none.
func isBad(state wire.BlockState) bool {
	return state.Unusable || state.Stored != checksum.Unknown && state.Stored != state.Actual
}

func areEqual(states [2]wire.BlockState) bool {
	return !states[0].Unusable && !states[1].Unusable && states[0].Digest == states[1].Digest
}

func repairFrom(source side, states [2]wire.BlockState) verdict {
	cause := divergence.ChecksumMismatch
	if states[source.getOpposite()].Unusable {
		cause = divergence.ReadError
	}
	return verdict{action: overwriteCopy, source: source, cause: cause, blamesOther: true}
}

// judgeInSync decides about a block of which both nodes should hold the latest write.
func judgeInSync(states [2]wire.BlockState) verdict {
	local, peer := states[localSide], states[peerSide]
	if areEqual(states) {
		// Two equal copies outvote one table, but not two tables that agree.
		if isBad(local) && local.Stored == peer.Stored {
			return verdict{action: reportOnly, cause: divergence.NoGoodCopy}
		}
		return verdict{}
	}
	expected := local.Stored
	if expected == checksum.Unknown {
		expected = peer.Stored
	} else if peer.Stored != checksum.Unknown && peer.Stored != expected {
		if isBad(local) && isBad(peer) {
			return verdict{action: reportOnly, cause: divergence.NoGoodCopy}
		}
		return verdict{action: reportOnly, cause: divergence.Undecided}
	}
	isCandidate := func(state wire.BlockState) bool {
		return !state.Unusable && (expected == checksum.Unknown || state.Actual == expected)
	}
	switch {
	case isCandidate(local) && isCandidate(peer):
		return verdict{action: reportOnly, cause: divergence.Undecided}
	case isCandidate(local):
		return repairFrom(localSide, states)
	case isCandidate(peer):
		return repairFrom(peerSide, states)
	}
	return verdict{action: reportOnly, cause: divergence.NoGoodCopy}
}

// judgeUnsynced decides about a block of which only source is known to hold the
// latest write. A difference is reported with cause, unless that is empty.
func judgeUnsynced(states [2]wire.BlockState, source side, cause divergence.Cause) verdict {
	newest, other := states[source], states[source.getOpposite()]
	switch {
	case !isBad(newest) && areEqual(states):
		return verdict{}
	case !isBad(newest) && cause != divergence.OldDisk && !other.Unusable && isBad(other):
		return repairFrom(source, states) // Lacking the latest write does not explain a wrong checksum.
	case !isBad(newest):
		return verdict{action: overwriteCopy, source: source, cause: cause,
			blamesOther: cause == divergence.OldDisk, keepsOld: cause == divergence.UncleanRestart}
	case !other.Unusable && other.Actual == newest.Stored:
		return repairFrom(source.getOpposite(), states)
	}
	return verdict{action: markBothLost, source: source.getOpposite(), cause: divergence.NoGoodCopy, blamesOther: true}
}

// judgeAlone decides about a block of a node without a peer.
func judgeAlone(local wire.BlockState) verdict {
	if isBad(local) {
		return verdict{action: reportOnly, source: peerSide, cause: divergence.NoGoodCopy, blamesOther: true}
	}
	return verdict{}
}
