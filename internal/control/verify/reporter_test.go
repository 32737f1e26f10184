package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

const snapshotPath = testDirectory + "/reports/reports"

func (n *fakeNode) addReport(first int64, isRepaired bool, now time.Time) {
	n.RunTask(n.fixture.t, func(t *task.Task) {
		n.AddReports([]divergence.Report{makeReport("vm0", makeRange(first, 1), divergence.ReadError, isRepaired, now)})
		n.AwaitStored(t)
	})
}

func (n *fakeNode) runOnFiles(work func() error) {
	var err error
	n.RunTask(n.fixture.t, func(t *task.Task) { err = t.Offload(work) })
	require.NoError(n.fixture.t, err)
}

func TestPeerRestoresADamagedLogAndLosesNothing(t *testing.T) {
	for name, damage := range map[string]func(stale, current []byte) []byte{
		"flipped":   func(_, current []byte) []byte { current[30] ^= 1; return current },
		"truncated": func(_, current []byte) []byte { return current[:20] },
		"zeroed":    func(_, current []byte) []byte { return make([]byte, len(current)) },
		"stale":     func(stale, _ []byte) []byte { return stale },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			files := f.primary.getFiles()
			var stale, current []byte
			f.primary.addReport(5, true, f.getWallTime())
			f.primary.addReport(8, false, f.getWallTime())
			f.primary.runOnFiles(func() (err error) { stale, err = files.ReadFile(snapshotPath); return err })
			f.primary.addReport(5, false, f.getWallTime())
			f.primary.addReport(8, true, f.getWallTime())
			f.RunFor(time.Second)
			expected := formatReports(f.secondary.ListReports())
			require.Equal(t, []string{"vm0 5+1 read-error repaired", "vm0 5+1 read-error", "vm0 8+1 read-error repaired"}, expected)

			f.primary.runOnFiles(func() (err error) { current, err = files.ReadFile(snapshotPath); return err })
			f.primary.runOnFiles(func() error { return files.WriteFile(snapshotPath, damage(stale, current)) })
			f.primary.openReporter()
			for _, node := range []*fakeNode{f.primary, f.secondary} {
				node.runOnLoop(func() { node.ShareReports(node.Connection()) })
				f.RunFor(time.Second)
			}
			f.primary.openReporter()
			f.requireReports(expected...)
		})
	}
}

func TestReportsAreStoredOnceTheDiskHasRoom(t *testing.T) {
	f := newFixture(t)
	disk := f.primary.Process.Host.Disk
	disk.Faults.IsFull = true
	f.primary.addReport(5, false, f.getWallTime())
	f.primary.addReport(6, false, f.getWallTime())
	f.primary.runOnLoop(func() { f.primary.resolveRange("vm0", makeRange(6, 1), f.getWallTime().Add(time.Second)) })
	f.requireReports("vm0 5+1 read-error", "vm0 6+1 read-error repaired")
	require.Len(t, f.primary.added, 2)
	require.Contains(t, f.primary.ListWarnings()[0], "no space left")

	disk.Faults = world.DiskFaults{}
	f.RunFor(maintenanceInterval + time.Second)
	require.Empty(t, f.primary.ListWarnings())
	f.primary.openReporter()
	f.requireReports("vm0 5+1 read-error", "vm0 6+1 read-error repaired")
}

func TestClockThatIsSetBackDoesNotHideNewDamage(t *testing.T) {
	f := newFixture(t)
	f.secondary.addReport(5, true, f.getWallTime().Add(time.Hour))
	f.RunFor(time.Second)
	f.primary.addReport(5, false, f.getWallTime())
	f.requireReports("vm0 5+1 read-error repaired", "vm0 5+1 read-error")
}

func TestStatusShowsWhatTheQuarantineCouldNotKeep(t *testing.T) {
	f := newFixture(t)
	f.primary.Process.Host.Disk.Faults.IsFull = true
	var err error
	f.primary.runOnFiles(func() error {
		_, err = f.primary.GetQuarantine().Keep("vm0", []divergence.Content{{Data: make([]byte, 8192)}}, f.getWallTime())
		return nil
	})
	require.Error(t, err)
	require.EqualValues(t, 8192, f.primary.scheduler.GetStatus().Quarantine.RefusedBytes)
	require.Contains(t, f.primary.ListWarnings()[0], "the quarantine could not keep 8192 bytes")
}

func TestBatchesOfALargeLogShareOneSummary(t *testing.T) {
	const batchCount = 20
	f := newFixture(t)
	n := f.primary
	var reports []divergence.Report
	for index := range int64(maxSmallReportCount + batchCount) {
		reports = append(reports, makeReport("vm0", makeRange(2*index, 1), divergence.ChecksumMismatch, true, f.getWallTime()))
	}
	summarizedCounts := map[uint64]bool{}
	n.RunTask(t, func(running *task.Task) {
		n.StoreProvisional(running, reports[batchCount:])
		for index := range batchCount {
			n.StoreProvisional(running, reports[index:index+1])
			summarizedCounts[n.summarizedChangeCount] = true
		}
	})
	require.Len(t, summarizedCounts, 1)
	f.RunFor(2 * summaryDelay)
	require.Equal(t, len(reports), n.CountUnacknowledged())

	n.addReport(int64(2*len(reports)), true, f.getWallTime())
	require.Equal(t, len(reports)+1, n.CountUnacknowledged(), "AwaitStored must not wait for summaryDelay")
}
