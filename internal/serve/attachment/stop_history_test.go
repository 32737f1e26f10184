package attachment

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/clienthistory"
	"twindisk/internal/platform/store"
)

func TestStopOfACutOffPrimaryIsStaleOnlyAfterAWriteOfALaterTerm(t *testing.T) {
	for _, isWritten := range []bool{false, true} {
		newHistory := func(node block.NodeID) *clienthistory.Store {
			history := clienthistory.NewStore(&store.Disk{}, t.TempDir(), node, slog.Default())
			t.Cleanup(func() { history.Close(time.Minute) })
			return history
		}
		f, cutOff, promoted := newFixture(t), newHistory(0), newHistory(1)
		id, term := f.nextOptions.VolumeID, f.nextOptions.Term
		cutOff.MarkStale(id, term, []uint64{cutOff.AddStop(id, term, []uint16{1}, 1, 4096)})
		promoted.MergeVolume(id, cutOff.GetVolume(id))
		saveID := cutOff.AddStop(id, term, []uint16{2}, 2, 4096)

		f.nextOptions.Term, f.nextOptions.History = term+1, promoted
		f.crashAndRestart()
		expected := []uint64{saveID}
		if isWritten {
			require.Equal(t, f.GetWatchedWriteCount().Load(), f.GetWriteCount().Add(1))
			f.RecordFirstWrite()
			expected = nil
		}
		cutOff.MergeVolume(id, promoted.GetVolume(id))
		require.Equal(t, expected, cutOff.GetVolume(id).ListCurrentStopIDs())

		// A lower term does not make a stop stale that follows the known writes.
		expected = append(expected, cutOff.AddStop(id, term, []uint16{3}, 3, 4096))
		require.Equal(t, expected, cutOff.GetVolume(id).ListCurrentStopIDs())
	}
}
