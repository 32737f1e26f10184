package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/wire"
)

// The checksums of three versions of a block.
const latest, older, corrupt checksum.Sum = 101, 102, 103

func describeCopy(actual, stored checksum.Sum) wire.BlockState {
	return wire.BlockState{Digest: [16]byte{byte(actual)}, Actual: actual, Stored: stored}
}

var unreadableCopy = wire.BlockState{Actual: corrupt, Stored: latest, Unusable: true}

func TestVerdictsForCopiesInSync(t *testing.T) {
	good, unknown := describeCopy(latest, latest), checksum.Unknown
	for name, test := range map[string]struct {
		local, peer wire.BlockState
		action      action
		cause       divergence.Cause
	}{
		"equal":                      {good, good, keep, ""},
		"one table is wrong":         {good, describeCopy(latest, older), keep, ""},
		"one copy is damaged":        {good, describeCopy(corrupt, latest), overwriteCopy, divergence.ChecksumMismatch},
		"only one table knows":       {describeCopy(latest, unknown), describeCopy(corrupt, latest), overwriteCopy, divergence.ChecksumMismatch},
		"one copy is unreadable":     {good, unreadableCopy, overwriteCopy, divergence.ReadError},
		"no table knows":             {describeCopy(latest, unknown), describeCopy(corrupt, unknown), reportOnly, divergence.Undecided},
		"the tables disagree":        {good, describeCopy(older, older), reportOnly, divergence.Undecided},
		"both are damaged":           {describeCopy(older, latest), describeCopy(corrupt, latest), reportOnly, divergence.NoGoodCopy},
		"both lost the latest write": {describeCopy(older, latest), describeCopy(older, latest), reportOnly, divergence.NoGoodCopy},
		"both are unreadable":        {unreadableCopy, unreadableCopy, reportOnly, divergence.NoGoodCopy},
	} {
		for goodSide, states := range [][2]wire.BlockState{{test.local, test.peer}, {test.peer, test.local}} {
			decision := judgeInSync(states)
			require.Equal(t, test.action, decision.action, name)
			require.Equal(t, test.cause, decision.cause, name)
			require.True(t, decision.action != overwriteCopy || decision.source == side(goodSide), name)
		}
	}
}

// Over every combination of states, no verdict spreads content that a known checksum contradicts.
func TestVerdictsNeverCopyBadContent(t *testing.T) {
	var copies []wire.BlockState
	for _, actual := range []checksum.Sum{latest, older, corrupt} {
		for _, stored := range []checksum.Sum{latest, older, checksum.Unknown} {
			state := describeCopy(actual, stored)
			copies = append(copies, state)
			state.Unusable = true
			copies = append(copies, state)
		}
	}
	matches := func(state wire.BlockState, stored checksum.Sum) bool {
		return !state.Unusable && (stored == checksum.Unknown || stored == state.Actual)
	}
	for _, local := range copies {
		require.Equal(t, matches(local, local.Stored), judgeAlone(local).action == keep, "%+v", local)
		for _, peer := range copies {
			states, isEqual := [2]wire.BlockState{local, peer}, !local.Unusable && !peer.Unusable && local.Actual == peer.Actual
			decision := judgeInSync(states)
			require.Equal(t, decision.action == keep, decision.cause == "", "a difference must be reported: %+v", states)
			require.True(t, decision.action != keep || isEqual, "a difference must be reported: %+v", states)
			if source := states[decision.source]; decision.action == overwriteCopy {
				require.True(t, matches(source, local.Stored) && matches(source, peer.Stored), "%+v", states)
			}
			for _, newest := range []side{localSide, peerSide} {
				switch decision := judgeUnsynced(states, newest, ""); decision.action {
				case keep:
					require.True(t, isEqual && matches(local, states[newest].Stored), "%+v", states)
				case overwriteCopy:
					require.True(t, matches(states[decision.source], states[newest].Stored), "%+v", states)
					require.True(t, decision.source == newest || states[newest].Stored != checksum.Unknown, "the source must not be stale: %+v", states)
				default:
					require.True(t, decision.action == markBothLost && decision.cause != "" && !matches(states[newest], states[newest].Stored), "%+v", states)
				}
			}
		}
	}
}
