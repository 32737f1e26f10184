package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/datamap"
)

// mapZeroedHoles returns the runs of data within blocks.
func (n *testNode) mapZeroedHoles(blocks rangeset.Range) (runs []rangeset.Range, err error) {
	r := n.replicas[0]
	err = n.run(r.Scheduler, func(t *task.Task) error {
		return datamap.Walk(t, blocks, r.MapZeroedHoles, func(part rangeset.Range, data *rangeset.Set) error {
			runs = slices.AppendSeq(runs, data.Runs(part))
			return nil
		})
	})
	return runs, err
}

func TestZeroedHolesExpectOnlyZeros(t *testing.T) {
	n, zeroed := newSingleNode(t, 1), rangeset.Range{Count: MaxWriteBlockCount}
	n.writeClosed(getBlock(2), 1) // The zeroing replaces it.
	n.writeAbandoned(zeroed, 0)
	n.writeClosed(getBlock(50), 1)
	n.writeAbandoned(getBlock(60), 1)
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		r.state.Bad.Add(getBlock(20))
		r.Image.payloads.insert(30, contents[1][:block.Size], 1, 0)
		return r.Image.zeroDurably(t, rangeset.Between(50, 61), false)
	})
	n.host.Disk.SetBlock(getTestPaths(0).Image, 10, contents[1][:block.Size])

	runs, err := n.mapZeroedHoles(zeroed)
	require.NoError(t, err)
	require.Equal(t, []rangeset.Range{getBlock(10), getBlock(20), getBlock(30)}, runs)
	runs, err = n.mapZeroedHoles(rangeset.Between(31, testBlockCount))
	require.NoError(t, err)
	require.Equal(t, []rangeset.Range{getBlock(50), getBlock(60)}, runs)
}

func TestUnprovenHoleIsNoZeroedHole(t *testing.T) {
	for name, kind := range map[string]store.Kind{"listing": store.ListExtents, "sync": store.Sync, "truncation": store.GetSize} {
		t.Run(name, func(t *testing.T) {
			n, zeroed := newSingleNode(t, 1), rangeset.Range{Count: MaxWriteBlockCount}
			n.writeAbandoned(zeroed, 0)
			n.host.Disk.OnApply = func(path string, op *store.Op) {
				switch {
				case path != getTestPaths(0).Image || op.Kind != kind:
				case kind == store.GetSize:
					op.Offset = (zeroed.Count - 1) * block.Size
				default:
					op.Err = unix.EIO
				}
			}
			n.replicas[0].Image.needsSync = true
			runs, err := n.mapZeroedHoles(zeroed)
			require.Error(t, err)
			require.Empty(t, runs)
		})
	}
}
