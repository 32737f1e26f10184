package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/divergence"
)

func TestCycleComparesEveryBlockWithinThePeriod(t *testing.T) {
	f := newFixture(t)
	f.startScheduler()
	f.RunFor(testPeriod / 2)
	require.Zero(t, f.volumes[2].compared.Count(), "the cycle is paced")
	f.RunFor(testPeriod / 2)
	for _, volume := range f.volumes {
		require.EqualValues(t, volumeBlockCount, volume.compared.Count())
	}
	f.RunFor(testPeriod)
	require.Less(t, f.getWallTime().Sub(f.primary.scheduler.GetStatus().OldestUncompared), testPeriod)
	f.requireReports()
}

func TestFailingRangeIsReportedAndTheCycleContinues(t *testing.T) {
	f := newFixture(t)
	f.volumes[0].failing.Add(makeRange(1000, 3))
	f.volumes[0].damaged.Add(makeRange(1003, 1))
	f.volumes[2].damaged.Add(makeRange(7, 1))
	f.startScheduler()
	f.RunFor(testPeriod)
	f.requireReports("vm0 1000+3 unverifiable", "vm0 1003+1 checksum-mismatch repaired", "vm2 7+1 checksum-mismatch repaired")
	require.EqualValues(t, volumeBlockCount-3, f.volumes[0].compared.Count())
	for _, node := range []*fakeNode{f.primary, f.secondary} {
		status := node.scheduler.GetStatus()
		require.EqualValues(t, 3*block.Size, status.UnverifiableBytes)
		require.Equal(t, []string{"vm0 1000+3 unverifiable"}, formatReports(status.Unverifiable))
		require.Contains(t, node.ListWarnings()[0], "12288 bytes at offset 4096000 of volume vm0")
	}

	f.volumes[0].failing.Clear()
	f.RunFor(maxRecheckDelay + time.Second)
	require.Zero(t, f.primary.scheduler.GetStatus().UnverifiableBytes)
	require.Empty(t, f.secondary.ListWarnings())
}

func TestUnusableVolumeDoesNotStarveTheOthers(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeVolume){
		"fails":        func(v *fakeVolume) { v.failing.Add(makeRange(0, volumeBlockCount)) },
		"fails slowly": func(v *fakeVolume) { v.failing.Add(makeRange(0, volumeBlockCount)); v.failureDelay = 10 * time.Second },
		"hangs":        func(v *fakeVolume) { v.isHung = true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			injectFault(f.volumes[0])
			f.volumes[2].damaged.Add(makeRange(volumeBlockCount-1, 1))
			f.startScheduler()
			f.RunFor(testPeriod)
			f.requireReports("vm0 0+2097152 unverifiable", "vm2 2097151+1 checksum-mismatch repaired")

			f.volumes[0].isHung = false
			f.volumes[0].failing.Clear()
			f.RunFor(testPeriod)
			f.requireReports("vm0 0+2097152 unverifiable repaired", "vm2 2097151+1 checksum-mismatch repaired")
		})
	}
}

func TestRechecksNarrowManyFailingRanges(t *testing.T) {
	const failingCount = 100
	f := newFixture(t)
	for index := range int64(failingCount) {
		f.volumes[0].failing.Add(makeRange(100*index, 1))
	}
	f.startScheduler()
	f.RunFor(2 * testPeriod)
	require.EqualValues(t, failingCount*block.Size, f.primary.scheduler.GetStatus().UnverifiableBytes)
	require.EqualValues(t, volumeBlockCount-failingCount, f.volumes[0].compared.Count())
}

func TestTransientFailureIsNotReported(t *testing.T) {
	f := newFixture(t)
	f.volumes[0].failing.Add(makeRange(0, 1))
	f.startScheduler()
	require.True(t, f.RunUntil(time.Second, func() bool { return f.volumes[0].scanCount == 1 }))
	f.RunFor(retryDelay / 2)
	f.volumes[0].failing.Clear()
	f.RunFor(time.Minute)
	f.requireReports()
}

func TestLostConnectionRepeatsTheWindowWithoutAReport(t *testing.T) {
	f := newFixture(t)
	f.startScheduler()
	require.True(t, f.RunUntil(time.Minute, func() bool { return f.volumes[0].scanCount == 3 }))
	f.volumes[0].isHung = true
	f.primary.runOnLoop(func() { f.primary.Connection().Close(errInjected) })
	f.volumes[0].isHung = false
	f.RunFor(testPeriod)
	f.requireReports()
	require.EqualValues(t, volumeBlockCount, f.volumes[0].compared.Count())
}

func TestCycleContinuesBesideAResyncThatCannotFinish(t *testing.T) {
	f := newFixture(t)
	f.isResyncing = true
	f.volumes[2].damaged.Add(makeRange(7, 1))
	f.startScheduler()
	f.RunFor(resyncPriorityTime - time.Second)
	require.Zero(t, f.volumes[0].scanCount)
	f.RunFor(testPeriod)
	f.requireReports("vm2 7+1 checksum-mismatch repaired")
}

func TestUnrepairedReportIsRecheckedWithBackoff(t *testing.T) {
	for _, isResyncing := range []bool{false, true} {
		f := newFixture(t)
		volume := f.volumes[2] // The cycle does not get there.
		volume.unreadable.Add(makeRange(5, 2))
		_, err := f.primary.runVerify(admin.Scope{Volume: "vm2", Length: 1 << 20})
		require.NoError(t, err)
		f.isResyncing = isResyncing
		f.startScheduler()
		f.RunFor(2 * time.Minute)
		f.requireReports("vm2 5+2 no-good-copy")
		require.InDelta(t, 10, volume.scanCount, 2)

		volume.unreadable.Remove(makeRange(5, 1))
		f.RunFor(maxRecheckDelay + time.Second)
		f.requireReports("vm2 5+1 no-good-copy repaired", "vm2 6+1 no-good-copy")

		// A new report resets the delay.
		f.primary.runOnLoop(func() {
			f.primary.AddReports([]divergence.Report{makeReport("vm2", makeRange(9, 1), divergence.ReadError, false, f.getWallTime())})
		})
		f.RunFor(minRecheckDelay)
		f.requireReports("vm2 5+1 no-good-copy repaired", "vm2 6+1 no-good-copy", "vm2 9+1 read-error repaired")
	}
}

func TestRecheckOfUnsyncedBlockResolvesNoReport(t *testing.T) {
	f := newFixture(t)
	f.isResyncing = true
	f.volumes[0].unsynced.Add(makeRange(5, 1))
	f.primary.addReport(5, false, f.getWallTime())
	f.startScheduler()
	f.RunFor(10 * time.Second)
	f.requireReports("vm0 5+1 read-error")
	f.volumes[0].unsynced.Clear()
	f.RunFor(maxRecheckDelay)
	f.requireReports("vm0 5+1 read-error repaired")
}
