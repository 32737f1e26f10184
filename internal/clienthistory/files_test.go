package clienthistory

import (
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/store"
)

// sizeRecorder records the size of each write.
type sizeRecorder struct {
	store.FileSystem
	sizes []int
}

func (r *sizeRecorder) WriteFile(_ string, content []byte) error {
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
	require.Greater(t, len(files.sizes), 1)
	require.Equal(t, slices.Min(files.sizes), slices.Max(files.sizes))
}
