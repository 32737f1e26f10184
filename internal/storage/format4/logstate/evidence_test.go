package logstate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

// applyWrite applies the next write, which ends with an entry of endKind. Without sums, it is a discard.
func applyWrite(state *State, flags uint8, blocks rangeset.Range, sums []checksum.Sum, endKind writelog.Kind) {
	position := state.Position + 1
	state.Apply(&writelog.Entry{Kind: writelog.Write, Flags: flags, Position: position, Blocks: blocks, Sums: sums})
	state.Apply(&writelog.Entry{Kind: endKind, Flags: writelog.Durable, Position: position})
}

func describeBlock(state *State, index int64) recovery.Copy {
	copies := make([]recovery.Copy, 1)
	state.Describe(getBlock(index), []checksum.Sum{checksum.Zero}, copies)
	return copies[0]
}

// Otherwise a block that one failed write has torn could be left with only the records of its required content.
func TestFailedWritesKeepDifferentContentsOfEachBlock(t *testing.T) {
	const blockCount = 12
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		state := newReplayingState(t)
		var failedSums [blockCount][]checksum.Sum
		for range 100 {
			first := random.Int64N(blockCount)
			blocks := rangeset.Range{First: first, Count: 1 + random.Int64N(blockCount-first)}
			var sums []checksum.Sum
			if random.IntN(4) > 0 {
				sums = slices.Repeat([]checksum.Sum{checksum.Sum(1 + random.IntN(20)/19)}, int(blocks.Count))
			}
			applyWrite(state, writelog.Unmirrored, blocks, sums, writelog.Failed)
			for index := blocks.First; index < blocks.End(); index++ {
				failedSums[index] = append(failedSums[index], (&writelog.Entry{Blocks: blocks, Sums: sums}).GetSum(index))
			}
		}
		for index, sums := range failedSums {
			versions := describeBlock(state, int64(index)).Versions
			require.LessOrEqual(t, len(versions), 2*MaxFailureCount)
			for _, sum := range sums {
				require.True(t, slices.ContainsFunc(versions, func(v recovery.Version) bool { return v.Sum == sum }), "block %d lacks sum %d in %+v", index, sum, versions)
			}
		}
	}
}

func TestOnlyBlocksWrittenAloneLackVersion(t *testing.T) {
	state := newReplayingState(t)
	applyWrite(state, 0, rangeset.Range{Count: 2}, []checksum.Sum{1, 1}, writelog.Done)
	applyWrite(state, writelog.Unmirrored, getBlock(1), []checksum.Sum{1}, writelog.Done)
	require.Equal(t, []recovery.Version{{Position: 1, Sum: 1, Outcome: recovery.Applied}}, describeBlock(state, 0).Versions)
	require.Empty(t, describeBlock(state, 1).Versions)
}

func TestAcceptedTornWriteIsAssumedUnlessPromotionAcceptedBlocks(t *testing.T) {
	state := newReplayingState(t)
	acceptTornWrite := func() recovery.Copy {
		applyWrite(state, writelog.Unmirrored|writelog.ChecksumsOnly|writelog.Assumes, getBlock(0), []checksum.Sum{1}, writelog.Done)
		return describeBlock(state, 0)
	}
	require.True(t, acceptTornWrite().Sets.HasAll(blockset.Accepted|blockset.Assumed))
	state.Apply(&writelog.Entry{Kind: writelog.Mark, Flags: uint8(blockset.Defects), Blocks: state.Bounds})
	state.Apply(&writelog.Entry{Kind: writelog.Unresolve, Blocks: state.Bounds})
	acceptTornWrite()
	require.Equal(t, blockset.Dirty|blockset.Accepted, describeBlock(state, 1).Sets)
}
