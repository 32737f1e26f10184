package logstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

func TestMismatchAfterCompletedWriteIsNoUnlistedWrite(t *testing.T) {
	const writtenIndex, storedSum, otherSum = 0, 1, 2
	for name, test := range map[string]struct {
		index          int64
		actual         checksum.Sum
		sets, expected blockset.Kinds
	}{
		"mismatch":         {writtenIndex, otherSum, blockset.Unresolved, 0},
		"matching content": {writtenIndex, storedSum, blockset.Unresolved, blockset.Unresolved},
		"unwritten block":  {writtenIndex + 1, otherSum, blockset.Unresolved, blockset.Unresolved},
		"rejected block":   {writtenIndex, otherSum, blockset.Unresolved | blockset.Rejected, blockset.Unresolved | blockset.Rejected},
	} {
		t.Run(name, func(t *testing.T) {
			state := newReplayingState(t)
			state.Sets.Add(test.sets, state.Bounds)
			state.Apply(&writelog.Entry{Kind: writelog.Write, Position: 1, Blocks: getBlock(writtenIndex), Sums: []checksum.Sum{storedSum}})
			state.Apply(&writelog.Entry{Kind: writelog.Done, Position: 1})
			copies := []recovery.Copy{{Actual: test.actual}}
			state.Describe(getBlock(test.index), []checksum.Sum{storedSum}, copies)
			require.Equal(t, test.expected, copies[0].Sets)
		})
	}
}
