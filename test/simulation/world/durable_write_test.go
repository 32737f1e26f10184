package world_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/platform/store"
)

func newDurableWrite(index int64, value byte) *store.Op {
	op := newWrite(index, value)
	op.IsDurable = true
	return op
}

func TestPowerLossKeepsDurableWrite(t *testing.T) {
	require.ElementsMatch(t, []int{2}, collectOutcomes(func(node *testNode) {
		require.NoError(t, node.execute(t, newWrite(0, 1)))
		require.NoError(t, node.execute(t, newDurableWrite(0, 2)))
		node.process.Host.PowerOff()
	}))
}

func TestDurableWriteSyncsNoOtherBlock(t *testing.T) {
	require.ElementsMatch(t, []int{0, 1, -1}, collectOutcomes(func(node *testNode) {
		require.NoError(t, node.execute(t, newWrite(0, 1)))
		require.NoError(t, node.execute(t, newDurableWrite(1, 2)))
		node.process.Host.PowerOff()
	}))
}

func TestDurableWriteFailsLikeSync(t *testing.T) {
	require.ElementsMatch(t, []int{0, 1}, collectOutcomes(func(node *testNode) {
		node.process.Host.Disk.Faults.SyncErrorRate = 1
		require.ErrorIs(t, node.execute(t, newDurableWrite(0, 1)), unix.EIO)
	}))
}
