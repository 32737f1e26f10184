package clienthistory

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

func openStore(directory string, self block.NodeID) *Store {
	s := NewStore(&store.Disk{}, directory, self, slog.Default())
	for _, id := range s.ListStoredIDs() {
		s.LoadVolume(id)
	}
	return s
}

func TestHistoriesMergeInEitherOrder(t *testing.T) {
	a, b := openStore(t.TempDir(), 0), openStore(t.TempDir(), 1)
	defer a.Flush(time.Minute)
	defer b.Flush(time.Minute)
	var ids []uint64
	for range MaxStopCount {
		ids = append(ids, a.AddStop(1, 1, []uint16{5}, 6, 4096))
	}
	a.SetForwardedWriter(1, true)
	earlier := a.GetVolume(1)
	b.MergeVolume(1, earlier)
	require.Empty(t, b.TakeUnsentIDs())
	a.SetForwardedWriter(1, false)
	a.MarkStale(1, 1, ids)
	latestID := b.AddStop(1, 1, []uint16{7}, 8, 4096)
	b.SetForwardedWriter(1, true)

	a.MergeVolume(1, b.GetVolume(1))
	b.MergeVolume(1, a.GetVolume(1))
	b.MergeVolume(1, earlier)
	require.Equal(t, a.GetVolume(1), b.GetVolume(1))
	require.Len(t, b.GetVolume(1).Stops, MaxStopCount)
	require.Equal(t, []uint64{latestID}, b.GetVolume(1).ListCurrentStopIDs())
	require.False(t, a.HasForwardedWriter(1))
	require.True(t, b.HasForwardedWriter(1))
}

func TestFailedWriteIsRepeatedAndADamagedFileIsOmitted(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "blocked", "clients")
	require.NoError(t, os.WriteFile(filepath.Dir(directory), nil, 0o600))
	s := openStore(directory, 0)
	for id := range uint64(3) {
		s.AddStop(id, 1, []uint16{5}, 6, 4096)
	}
	s.Flush(time.Minute)
	require.NoError(t, os.Remove(filepath.Dir(directory)))
	s.Flush(time.Minute)
	s.RemoveVolume(1)
	s.Flush(time.Minute)
	for _, file := range listFileIDs(2) {
		require.NoError(t, os.Truncate(s.getPath(file), 30))
	}
	require.Equal(t, map[uint64]Volume{0: s.GetVolume(0)}, openStore(directory, 0).volumes)
}

func TestClosedStoreStartsNoWriteAndDelaysNoClient(t *testing.T) {
	directory := t.TempDir()
	s := openStore(directory, 0)
	s.SendVolume = func(uint64) <-chan struct{} { return nil } // The peer never responds.
	s.SetForwardedWriter(1, true)
	s.CancelClientWaits()
	s.WaitUntilShared(1, time.Hour)
	s.Close(time.Minute)
	s.SetForwardedWriter(2, true)
	s.Flush(time.Minute)
	require.Equal(t, []uint64{1}, s.ListStoredIDs())
}
