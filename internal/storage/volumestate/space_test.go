package volumestate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
)

// allocatedFileSystem reports the space of each path from a map, since the simulated disk counts only written blocks.
type allocatedFileSystem struct {
	store.FileSystem
	allocatedBytes map[string]int64
}

func (f allocatedFileSystem) Stat(path string) (store.Info, error) {
	return store.Info{AllocatedBytes: f.allocatedBytes[path]}, nil
}

func TestOpenAllocatesScatteredSegmentsOnlyInCopyWithHoles(t *testing.T) {
	const segmentCount, stride = 200, 2 * checksum.SegmentBlockCount
	f := newFixture(t, 1)
	f.options.Cache = checksum.NewCache(1 << 10)
	allocatedBytes, operationCount := map[string]int64{}, 0
	f.host.Disk.OnApply = func(path string, op *store.Op) {
		if op.Kind == store.Allocate {
			allocatedBytes[path] += op.Length
			operationCount++
		}
	}
	require.NoError(t, f.create(Initial{BlockCount: segmentCount * stride, IsSparse: true}))
	require.NoError(t, f.run(func(t *task.Task) error {
		for index := range int64(segmentCount) {
			fillSums(t, f.state, rangeset.Range{First: index * stride, Count: 1})
		}
		return f.state.Store(t)
	}))
	countAllocationsOfOpen := func() int {
		f.restart(false)
		f.options.FileSystem, operationCount = allocatedFileSystem{f.options.FileSystem, allocatedBytes}, 0
		require.NoError(t, f.run(func(t *task.Task) (err error) {
			f.state, err = Open(t, f.options)
			return err
		}))
		return operationCount
	}
	require.LessOrEqual(t, countAllocationsOfOpen(), len(ListPaths(testPath)))
	allocatedBytes[ListPaths(testPath)[3]] /= 2
	require.Greater(t, countAllocationsOfOpen(), segmentCount)
}
