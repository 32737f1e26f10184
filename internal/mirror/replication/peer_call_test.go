package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestCloseFrameFollowsOnlyTheLastWriteOfASeries(t *testing.T) {
	w := newNullWorkload(t, 1)
	v, peer := w.primary.volumes[0], w.secondary.volumes[0].Replica
	for index := range int64(10) {
		w.executeRequest(v, block.OpWrite, index*block.Size)
		w.primary.RunFor(closeDelay - 2*requestInterval)
		require.Zero(t, w.secondary.stream.input.Len(), "input after write %d", index)
	}
	require.Less(t, peer.GetClosedPosition(), peer.GetPosition())
	w.primary.RunFor(2 * requestInterval)
	w.secondary.RunFor(0)
	require.Equal(t, peer.GetPosition(), peer.GetClosedPosition())
}
