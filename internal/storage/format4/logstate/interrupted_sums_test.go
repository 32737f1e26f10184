package logstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// A dirty block whose checksum is lost counts as a write that the excluded peer has missed, and has no good copy.
func TestInterruptedRestorationOfChecksumLeavesBlockClean(t *testing.T) {
	for name, kind := range map[string]writelog.Kind{"crash": writelog.Restarted, "power loss": writelog.Rebooted} {
		t.Run(name, func(t *testing.T) {
			state := newReplayingState(t)
			const restores = writelog.Repair | writelog.ChecksumsOnly
			state.Apply(&writelog.Entry{Kind: writelog.Write, Position: 1, Blocks: getBlock(2), Sums: []checksum.Sum{1}})
			state.Apply(&writelog.Entry{Kind: writelog.Done, Position: 1})
			for index, flags := range []uint8{restores, restores | writelog.Rejects, restores} {
				state.Apply(&writelog.Entry{Kind: writelog.Write, Flags: flags, Position: state.Position + 1, Blocks: getBlock(int64(index)), Sums: []checksum.Sum{2}})
			}
			state.Apply(&writelog.Entry{Kind: kind})
			require.False(t, state.Sets.Overlaps(blockset.Dirty, getBlock(0)))
			require.True(t, state.Sets.Overlaps(blockset.Dirty, getBlock(1)), "a rejection is decided again")
			require.True(t, state.Sets.Overlaps(blockset.Dirty, getBlock(2)), "so is a block with an unsynced write")
		})
	}
}
