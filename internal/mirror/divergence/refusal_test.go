package divergence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestQuarantineCountsRefusedBlockOnce(t *testing.T) {
	quarantine := NewQuarantine(newMemoryFiles(), "/quarantine", 0)
	for range 3 {
		require.False(t, requireKeep(t, quarantine, "vm00", 0, getTime(0)))
		require.False(t, requireKeep(t, quarantine, "vm01", 0, getTime(0)))
	}
	require.Equal(t, QuarantineUsage{RefusedBytes: 2 * block.Size, Refusal: "it is full"}, quarantine.GetUsage())

	require.NoError(t, quarantine.RemoveVolume("vm00", getTime(0)))
	require.False(t, requireKeep(t, quarantine, "vm00", 0, getTime(0)))
	require.EqualValues(t, 3*block.Size, quarantine.GetUsage().RefusedBytes)
}
