package clienthistory

import (
	"log/slog"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sizeRecorder records the size of each write.
type sizeRecorder struct {
	FileSystem
	sizes []int
}

func (r *sizeRecorder) WriteMirroredFile(_ string, content []byte) error {
	r.sizes = append(r.sizes, len(content))
	return nil
}

func TestFilesAreReplacedThroughTheFileSystemAndNeverGrow(t *testing.T) {
	files := &sizeRecorder{}
	s := NewStore(files, t.TempDir(), 0, slog.Default())
	s.SetForwardedWriter(1, true)
	s.Flush(time.Minute)
	for range MaxStopCount {
		id := s.AddStop(1, math.MaxUint32, slices.Repeat([]uint16{math.MaxUint16}, MaxQueueCount), math.MaxUint16, 1<<50)
		s.MarkStale(1, math.MaxUint32, []uint64{id})
	}
	s.Close(time.Minute)
	require.Greater(t, len(files.sizes), 2)
	require.Equal(t, slices.Min(files.sizes), slices.Max(files.sizes))
}

func TestEitherFileRestoresTheOther(t *testing.T) {
	directory := t.TempDir()
	s := openStore(directory, 0)
	stopID := s.AddStop(1, 1, []uint16{5}, 6, 4096)
	s.Flush(time.Minute)
	outdated, err := os.ReadFile(s.getPath(fileID{volumeID: 1}))
	require.NoError(t, err)
	s.MarkStale(1, 1, []uint64{stopID})
	s.Close(time.Minute)
	for _, damageFile := range []func(path string) error{
		os.Remove,
		func(path string) error { return os.Truncate(path, 30) },
		func(path string) error { return os.WriteFile(path, outdated, 0o600) },
	} {
		for _, file := range listFileIDs(1) {
			require.NoError(t, damageFile(s.getPath(file)))
			reopened := openStore(directory, 0)
			reopened.Close(time.Minute)
			require.Equal(t, s.GetVolume(1), reopened.GetVolume(1))
		}
	}
}
