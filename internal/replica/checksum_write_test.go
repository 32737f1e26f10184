package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/writelog"
	"twindisk/test/simulation/world"
)

// Without the write, the node would get the checksum of its stale content back, and serve that after a failover.
func TestRejectionOutlivesLossOfItsSync(t *testing.T) {
	const staleSum, requiredSum checksum.Sum = 1, 2
	for _, loss := range []writelog.Kind{writelog.Rebooted, writelog.SyncFailed} {
		executor := world.New(1, world.DefaultConfig()).Hosts[0].StartProcess().NewExecutor()
		table, err := checksum.Open([2]store.File{}, executor, checksum.NewCache(1<<20), 1, nil)
		require.NoError(t, err)
		table.Set(0, []checksum.Sum{staleSum})
		blocks := rangeset.Range{Count: 1}
		state := logState{table: table, bounds: blocks, isReplaying: true}
		for _, entry := range []writelog.Entry{
			{Kind: writelog.Write, Flags: writelog.Repair | writelog.ChecksumsOnly | writelog.Rejects, Position: 1, Blocks: blocks, Sums: []checksum.Sum{requiredSum}},
			{Kind: writelog.Done, Position: 1}, {Kind: writelog.SyncStarted}, {Kind: loss},
		} {
			state.apply(&entry)
		}
		lookup := checksum.Lookup{Sums: make([]checksum.Sum, 1)}
		require.True(t, table.Lookup(&lookup))
		require.Equal(t, requiredSum, lookup.Sums[0])
		require.True(t, state.sets.Find(blocks).Has(blockset.Rejected))
	}
}
