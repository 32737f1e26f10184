package logstate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

func TestOnlyCheckpointedMirroredWriteClearsDirtyBlock(t *testing.T) {
	newWrite := func(position writelog.Position, flags uint8) writelog.Entry {
		return writelog.Entry{Kind: writelog.Write, Flags: flags, Position: position, Blocks: getBlock(0), Sums: []checksum.Sum{checksum.Sum(position)}}
	}
	checkpoint := writelog.Entry{Kind: writelog.Checkpoint, Position: 2}
	for name, test := range map[string]struct {
		flags        uint8
		laterEntries []writelog.Entry
		isDirty      bool
	}{
		"checkpoint":             {laterEntries: []writelog.Entry{checkpoint}},
		"earlier checkpoint":     {laterEntries: []writelog.Entry{{Kind: writelog.Checkpoint, Position: 1}}, isDirty: true},
		"repair":                 {flags: writelog.Repair, laterEntries: []writelog.Entry{checkpoint}, isDirty: true},
		"later failed write":     {laterEntries: []writelog.Entry{newWrite(3, 0), {Kind: writelog.Failed, Position: 3}, checkpoint}, isDirty: true},
		"later unmirrored write": {laterEntries: []writelog.Entry{newWrite(3, writelog.Unmirrored), checkpoint}, isDirty: true},
	} {
		t.Run(name, func(t *testing.T) {
			state := newReplayingState(t)
			for _, entry := range slices.Concat([]writelog.Entry{
				newWrite(1, 0), {Kind: writelog.Failed, Position: 1},
				newWrite(2, test.flags), {Kind: writelog.Done, Position: 2}, {Kind: writelog.SyncStarted}, {Kind: writelog.Synced},
			}, test.laterEntries) {
				state.Apply(&entry)
			}
			require.Equal(t, test.isDirty, state.Sets.Overlaps(blockset.Dirty, getBlock(0)))
		})
	}
}

func TestFailedPayloadKeepsVersionsOfOverlappingWrites(t *testing.T) {
	state := newReplayingState(t)
	failWrite := func(flags uint8, blocks rangeset.Range) {
		write := writelog.Entry{Kind: writelog.Write, Flags: flags, Position: state.Position + 1, Blocks: blocks}
		state.Apply(&write)
		state.Apply(&writelog.Entry{Kind: writelog.Failed, Position: write.Position})
	}
	failWrite(writelog.Unmirrored, getBlock(0))
	for range MaxFailureCount {
		failWrite(writelog.Unmirrored, getBlock(1))
	}
	failWrite(writelog.Unmirrored|writelog.Deferred, rangeset.Range{Count: 2})
	require.True(t, state.CollectInterrupted(MaxBlocks).Contains(0))
}
