package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
)

// In each case both nodes are listed, and the writes at positions 1 and 2 have followed the flushed content.
func TestDecideAfterLostWrites(t *testing.T) {
	const flushed, first, second, damaged, torn checksum.Sum = 10, 11, 12, 13, 14
	newCopy := func(actual, stored checksum.Sum, sets blockset.Kinds, versions ...Version) Copy {
		return Copy{Actual: actual, Digest: [16]byte{byte(actual)}, Stored: stored, Sets: sets, Versions: versions}
	}
	for name, test := range map[string]struct {
		copies         [2]Copy
		expectedAction Action
		expectedSum    checksum.Sum
	}{
		"a node that lost the first write cannot excuse the second": {[2]Copy{
			newCopy(damaged, second, 0, Version{2, second, Applied}),
			newCopy(flushed, flushed, blockset.Dirty, Version{1, first, Unconfirmed}, Version{2, second, Incomplete}),
		}, Reject, second},
		"a node that lost a repair cannot excuse the second write": {[2]Copy{
			newCopy(damaged, second, 0, Version{2, second, Applied}),
			newCopy(flushed, flushed, blockset.Dirty, Version{1, first, RepairLost}, Version{2, second, Incomplete}),
		}, Reject, second},
		"a write stays required where one node has lost nothing": {[2]Copy{
			newCopy(flushed, flushed, blockset.Dirty, Version{1, first, Dropped}),
			newCopy(damaged, first, 0, Version{1, first, Applied}),
		}, Reject, first},
		"a tear beats content from before a dropped write": {[2]Copy{
			newCopy(damaged, first, blockset.Dirty, Version{1, first, Dropped}, Version{2, second, Incomplete}),
			newCopy(torn, first, blockset.Dirty, Version{1, first, Applied}, Version{2, second, Incomplete}),
		}, Overwrite, torn},
		"a dropped write leaves no excuse for unknown content": {[2]Copy{
			newCopy(torn, first, blockset.Dirty, Version{1, first, Dropped}, Version{2, second, Incomplete}),
			newCopy(damaged, first, blockset.Dirty, Version{1, first, Applied}),
		}, Reject, first},
		"a recorded copy beats damage of an unflushed write": {[2]Copy{
			newCopy(damaged, second, blockset.Unresolved, Version{2, second, Applied}),
			newCopy(first, first, blockset.Dirty, Version{1, first, Dropped}),
		}, Overwrite, first},
		"a tear beats an unlisted write on a node that lacked the required version": {[2]Copy{
			newCopy(damaged, flushed, blockset.Unresolved),
			newCopy(torn, first, blockset.Dirty, Version{1, first, Applied}, Version{2, second, Incomplete}),
		}, Overwrite, torn},
	} {
		t.Run(name, func(t *testing.T) {
			b := &Block{AwaitsMerge: true, EraStart: 100}
			for side, found := range test.copies {
				b.Sides[side] = Evidence{found, VolumeEvidence{IsListed: true, HasLostWrites: true}}
			}
			decision, sum := Decide(b)
			require.Equal(t, test.expectedAction, decision.Action)
			require.Equal(t, test.expectedSum, sum)
		})
	}
}

// The sole node lost power after it had acknowledged the first write, and a crash then tore the second.
func TestExcludedCopyCannotUndoOverwrittenWrite(t *testing.T) {
	const old, first, second, torn checksum.Sum = 10, 11, 12, 13
	for excluded, expected := range map[checksum.Sum]checksum.Sum{old: torn, first: first, second: second} {
		b := &Block{AwaitsMerge: true, EraStart: 100}
		b.Sides[Local] = Evidence{
			Copy{Actual: torn, Digest: [16]byte{byte(torn)}, Stored: old, Sets: blockset.Dirty, Versions: []Version{{1, first, Unconfirmed}, {2, second, Incomplete}}},
			VolumeEvidence{IsListed: true},
		}
		b.Sides[Peer].Copy = Copy{Actual: excluded, Digest: [16]byte{byte(excluded)}, Stored: old}
		decision, sum := Decide(b)
		require.Equal(t, Overwrite, decision.Action)
		require.Equal(t, expected, sum, "the excluded copy has checksum %d", excluded)
	}
}
