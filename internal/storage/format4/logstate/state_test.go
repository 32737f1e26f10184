package logstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/test/simulation/world"
)

// Without the write, the node would get the checksum of its stale content back, and serve that after a failover.
func TestRejectionOutlivesLossOfItsSync(t *testing.T) {
	const staleSum, requiredSum checksum.Sum = 1, 2
	for _, loss := range []writelog.Kind{writelog.Rebooted, writelog.SyncFailed} {
		state, blocks := newReplayingState(t), getBlock(0)
		state.Table.Set(0, []checksum.Sum{staleSum})
		for _, entry := range []writelog.Entry{
			{Kind: writelog.Write, Flags: writelog.Repair | writelog.ChecksumsOnly | writelog.Rejects, Position: 1, Blocks: blocks, Sums: []checksum.Sum{requiredSum}},
			{Kind: writelog.Done, Position: 1}, {Kind: writelog.SyncStarted}, {Kind: loss},
		} {
			state.Apply(&entry)
		}
		lookup := checksum.Lookup{Sums: make([]checksum.Sum, 1)}
		require.True(t, state.Table.Lookup(&lookup))
		require.Equal(t, requiredSum, lookup.Sums[0])
		require.True(t, state.Sets.Find(blocks).Has(blockset.Rejected))
	}
}

func getBlock(index int64) rangeset.Range { return rangeset.Range{First: index, Count: 1} }

func newReplayingState(t *testing.T) *State {
	executor := world.New(1, world.DefaultConfig()).Hosts[0].StartProcess().NewExecutor()
	table, err := checksum.Open([2]store.File{}, executor, checksum.NewCache(1<<20), 1, nil)
	require.NoError(t, err)
	return &State{Table: table, Bounds: rangeset.Range{Count: RegionBlocks}, IsReplaying: true}
}

func TestUnsyncedWritesOmitOverwrittenBlocks(t *testing.T) {
	state := newReplayingState(t)
	for _, entry := range []writelog.Entry{
		{Kind: writelog.Write, Position: 1, Blocks: rangeset.Between(0, 3), Sums: []checksum.Sum{10, 11, 12}}, {Kind: writelog.Done, Position: 1},
		{Kind: writelog.SyncStarted},
		{Kind: writelog.Write, Position: 2, Blocks: getBlock(1), Sums: []checksum.Sum{21}}, {Kind: writelog.Done, Position: 2},
		{Kind: writelog.Write, Position: 3, Blocks: getBlock(2), Sums: []checksum.Sum{32}},
	} {
		state.Apply(&entry)
	}
	sums := map[rangeset.Range][]checksum.Sum{}
	for _, part := range state.ListUnsyncedWrites(state.Bounds) {
		sums[part.Blocks] = part.Sums
	}
	require.Equal(t, map[rangeset.Range][]checksum.Sum{getBlock(0): {10}, getBlock(1): {21}, getBlock(2): {12}}, sums)
}
