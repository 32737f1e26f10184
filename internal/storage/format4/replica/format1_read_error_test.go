package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/statefile"
	"twindisk/test/simulation/world"
)

func TestUnreadableIntentFileDropsNoChecksum(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.createFormat1()
	f.startProcess()
	f.disk.Faults = world.DiskFaults{PathSuffix: statefile.Format1IntentSuffix, ReadErrorRate: 1}
	require.ErrorIs(t, f.run(func(t *task.Task) error { return f.replica.Load(t, testBlockCount*block.Size, 0) }), unix.EIO)
	f.disk.Faults = world.DiskFaults{}
	f.restart()
	f.requireUpgraded()
}

func TestChecksumOfMarkedRegionOutlastsRestartsUntilWrite(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.createFormat1()
	for _, restart := range []func(){f.restart, f.restart, f.reboot} {
		restart()
		found := f.examine(intentBlock)
		require.True(t, found.HasUnconfirmedSum)
		require.Equal(t, computeSum(1), found.UnconfirmedSum)
	}
	f.lastStamp = 1 // The volume of format 1 has that stamp.
	stamp := f.writeAlone(getBlock(intentBlock))
	f.reboot()
	require.Equal(t, computeSum(stamp), f.examine(intentBlock).Stored)
}
