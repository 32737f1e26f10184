package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// The large write starts while the write-back still reads the conflicts.
func TestLargeWriteLeavesConflictToWriteBack(t *testing.T) {
	const readDelay = 20 * time.Millisecond
	f, index := newOverlapFixture(t), overlappedRuns[0].First
	f.host.PowerOff()
	f.disk.SetBlock(testPaths.Image, index, makeContent(99, 1))
	f.restart()
	f.RunFor(time.Second) // The delay must not hold a commit of the start.
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, ExtraDelay: world.Delay{Min: readDelay, Max: readDelay}}
	f.requireSuccess(func(*task.Task) error {
		f.replica.ConfirmLog()
		return nil
	})
	f.RunFor(time.Millisecond)
	f.disk.Faults = world.DiskFaults{}
	stamp := f.writeAlone(largeBlocks)
	f.requireSuccess(f.replica.CompleteImage)
	f.requireInImage(index, stamp)
	require.Equal(t, []divergence.Content{{Offset: index * block.Size, Data: makeContent(99, 1)}}, f.kept)
}
