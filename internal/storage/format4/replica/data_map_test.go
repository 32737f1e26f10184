package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/datamap"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/test/simulation/world"
)

func TestDataMapListsUnconfirmedWriteInHole(t *testing.T) {
	f := newFixture(t)
	f.write(soleFlags, 5)
	f.reboot()
	f.disk.ZeroFile(testPaths.Image)
	var dataMap datamap.Map
	f.requireSuccess(func(t *task.Task) (err error) {
		dataMap, err = f.replica.MapData(t, f.replica.GetBlocks())
		return err
	})
	require.True(t, datamap.Merge(f.replica.GetBlocks(), dataMap).Contains(5))
}

func TestRejectedHoleCountsAsData(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(func(task *task.Task) error {
		f.replica.mark(blockset.Rejected, getBlock(7))
		dataMap, err := f.replica.MapData(task, f.replica.GetBlocks())
		require.True(t, datamap.Merge(f.replica.GetBlocks(), dataMap).Contains(7))
		return err
	})
}

// No checksum names the write then. As a hole, a resync would skip it, and a backup would store zeros.
func TestDataMapListsPendingPayloadAfterLossOfVolumeMetadata(t *testing.T) {
	f := newSoleFixture(t)
	stamp := f.writeAlone(getBlock(5))
	f.host.PowerOff()
	damageBoth(stateSuffix, f.disk.RemoveFile)
	f.load(0)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, IsFull: true}
	f.recover()
	require.Equal(t, computeSum(stamp), f.examine(5).Actual)
	var dataMap datamap.Map
	f.requireSuccess(func(t *task.Task) (err error) {
		dataMap, err = f.replica.MapData(t, f.replica.GetBlocks())
		return err
	})
	require.True(t, datamap.Merge(f.replica.GetBlocks(), dataMap).Contains(5))
}
