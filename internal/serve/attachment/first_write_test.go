package attachment

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/clienthistory"
	"twindisk/internal/platform/store"
)

func TestFirstWriteSendsTheStaleMarkBeforeItProceeds(t *testing.T) {
	f, history := newFixture(t), clienthistory.NewStore(&store.Disk{}, t.TempDir(), 0, slog.Default())
	t.Cleanup(func() { history.Close(time.Minute) })
	history.AddStop(f.nextOptions.VolumeID, f.nextOptions.Term, []uint16{1}, 1, 4096)
	var sent clienthistory.Volume
	history.SendVolume = func(id uint64) <-chan struct{} {
		sent = history.GetVolume(id)
		done := make(chan struct{})
		close(done)
		return done
	}
	f.nextOptions.History = history
	f.crashAndRestart()
	f.GetWriteCount().Add(1)
	f.RecordFirstWrite()
	require.Len(t, sent.Stops, 1)
	require.True(t, sent.Stops[0].IsStale)
}
