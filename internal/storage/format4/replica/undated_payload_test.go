package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/format4/statefile"
)

// The fixture's payloads have the checkpoint number 0, like those of format 3.
func TestUndatedPayloadOfRestoredLogIsKeptAndFailsReads(t *testing.T) {
	f, blocks := newFixture(t), getBlock(3)
	previousStamp := f.writeAlone(blocks)
	f.requireSuccess(f.replica.CompleteImage)
	stamp := f.writeAlone(blocks)
	f.host.PowerOff()
	f.load(0)
	f.replica.loaded.image = statefile.ImageLocation{}
	var reported rangeset.Set
	f.replica.KeepReplayConflicts = func(_ *task.Task, contents []divergence.Content, blocks *rangeset.Set, cause divergence.Cause) bool {
		require.Equal(t, divergence.ChecksumMismatch, cause)
		f.kept = append(f.kept, contents...)
		reported.AddSet(blocks)
		return true
	}
	evidence := &f.replica.options.LogEvidence
	evidence.IsUnconfirmed = true
	f.recover()
	evidence.RestoredCheckpoint.Store(5)
	f.requireSuccess(func(t *task.Task) error { f.replica.PreferImage(t); return f.replica.CompleteImage(t) })

	f.examine(blocks.First) // It writes a saved block.
	f.reboot()
	f.requireInImage(blocks.First, previousStamp)
	f.requireFailedRead(blocks.First)
	require.True(t, reported.Contains(blocks.First))
	require.Len(t, f.kept, 1)
	require.Equal(t, makeContent(stamp, 1), f.kept[0].Data)
}
