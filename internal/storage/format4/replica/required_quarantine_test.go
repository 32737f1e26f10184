package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
)

func TestReplayThatRequiresQuarantineKeepsPayloadUntilThatHasRoom(t *testing.T) {
	f := newSoleFixture(t)
	stamp := f.writeAlone(getBlock(1))
	f.host.PowerOff()
	f.disk.SetBlock(testPaths.Image, 1, mixSectors(stamp, 0))
	complete := func(t *task.Task) error {
		f.replica.RequireQuarantine()
		require.NoError(f.t, f.replica.Recover(t, false))
		f.replica.PreferImage(t)
		return f.replica.CompleteImage(t)
	}
	f.load(0)
	f.refuseQuarantine()
	require.ErrorContains(t, f.run(complete), "make room in the quarantine")
	require.NotEmpty(t, f.replica.image.ListPayloads())

	f.load(0)
	f.requireSuccess(complete)
	require.Contains(t, f.kept, divergence.Content{Offset: block.Size, Data: makeContent(stamp, 1)})
}
