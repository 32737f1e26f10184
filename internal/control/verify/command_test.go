package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/scan"
)

func TestRunReportsAFailingRangeAndComparesTheRest(t *testing.T) {
	for _, isForwarded := range []bool{false, true} {
		f := newFixture(t)
		f.volumes[0].failing.Add(makeRange(1000, 1))
		f.volumes[0].damaged.Add(makeRange(2000, 1))
		f.volumes[1].failing.Add(makeRange(0, volumeBlockCount))
		f.volumes[2].damaged.Add(makeRange(7, 1))
		node := f.primary
		if isForwarded {
			node = f.secondary
		}
		result, err := node.runVerify(admin.Scope{})
		require.NoError(t, err)
		expected := []string{"vm0 1000+1 unverifiable", "vm0 2000+1 checksum-mismatch repaired", "vm1 0+2097152 unverifiable", "vm2 7+1 checksum-mismatch repaired"}
		require.Equal(t, expected, formatReports(result.Divergences))
		require.EqualValues(t, (2*volumeBlockCount-1)*block.Size, result.CoveredBytes)
		f.requireReports(expected...)
		require.Zero(t, f.storedCursorCount, "an incomplete run is no cycle")
	}
}

func TestRunsThatCoverEveryVolumeCountAsACycle(t *testing.T) {
	f := newFixture(t)
	startedAt := f.getWallTime()
	for _, volume := range f.volumes {
		require.Zero(t, f.storedCursorCount)
		_, err := f.secondary.runVerify(admin.Scope{Volume: volume.Name})
		require.NoError(t, err)
	}
	require.Equal(t, 1, f.storedCursorCount)
	require.WithinRange(t, f.primary.scheduler.GetStatus().OldestUncompared, startedAt, f.getWallTime())
}

func TestFailedScanResolvesNoReport(t *testing.T) {
	f := newFixture(t)
	f.volumes[0].unreadable.Add(makeRange(9, 1))
	_, err := f.primary.runVerify(admin.Scope{})
	require.NoError(t, err)
	f.volumes[0].failing.Add(makeRange(9, 1))
	_, err = f.primary.runVerify(admin.Scope{})
	require.NoError(t, err)
	f.requireReports("vm0 9+1 no-good-copy", "vm0 9+1 unverifiable")
}

func TestCancelledRunReportsNothing(t *testing.T) {
	f := newFixture(t)
	f.volumes[0].failing.Add(makeRange(9, 1))
	var err error
	f.primary.RunTask(t, func(t *task.Task) {
		_, err = f.primary.scheduler.Run(t, admin.Scope{}, admin.Operation{IsCancelled: func() bool { return f.volumes[0].scanCount > 0 }})
	})
	require.ErrorIs(t, err, scan.ErrCancelled)
	f.requireReports()
}

func TestRepairRunsBesideAResync(t *testing.T) {
	f := newFixture(t)
	f.isResyncing = true
	f.volumes[1].undecided.Add(makeRange(4, 2))
	runRepair := func(isDryRun bool) (result admin.ScanResult, err error) {
		f.primary.RunTask(t, func(t *task.Task) {
			result, err = f.primary.scheduler.Repair(t, admin.RepairSpec{DryRun: isDryRun}, admin.Operation{})
		})
		return result, err
	}
	result, err := runRepair(true)
	require.NoError(t, err)
	require.Equal(t, []string{"vm1 4+2 undecided"}, formatReports(result.Divergences))
	f.requireReports()

	f.volumes[0].failing.Add(makeRange(0, 1))
	_, err = runRepair(false)
	require.ErrorIs(t, err, errInjected)
	f.requireReports("vm1 4+2 undecided repaired")

	_, err = f.primary.runVerify(admin.Scope{})
	require.ErrorIs(t, err, errNotInSync)
}

func TestInvalidScopeIsRefused(t *testing.T) {
	f := newFixture(t)
	for scope, expected := range map[admin.Scope]string{
		{Offset: 4096}:                   "needs a volume",
		{Volume: "vm9"}:                  "does not exist",
		{Volume: "vm0", Offset: -1}:      "outside volume vm0",
		{Volume: "vm0", Length: 1 << 40}: "outside volume vm0",
	} {
		_, err := f.primary.runVerify(scope)
		require.ErrorContains(t, err, expected)
	}
}

func TestRunFailsIfVolumeGoesOffline(t *testing.T) {
	f := newFixture(t)
	f.volumes[1].isOfflineAfterScan = true
	_, err := f.primary.runVerify(admin.Scope{})
	require.ErrorIs(t, err, errVolumeOffline)
}
