package writelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// commitDelay allows for the interval, and for the simulated disk's latency.
const commitDelay = BackgroundCommitInterval + 5*time.Millisecond

// newJoinedFixture returns a log that has made its first commit, on a node that is idle.
func newJoinedFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.appendWrites(1)
	require.NoError(t, f.commit(BothFiles))
	f.RunFor(time.Second)
	return f
}

// countWrites returns the writes to each path from now on.
func (f *fixture) countWrites() map[string]int {
	counts := map[string]int{}
	f.host.Disk.OnApply = func(path string, op *store.Op) {
		if op.Kind == store.Write {
			counts[path]++
		}
	}
	return counts
}

func TestEntriesAreCommittedInBackground(t *testing.T) {
	for _, pageCount := range []int64{0, 1, commitLag - 1, 3 * commitLag} {
		f := newJoinedFixture(t)
		f.appendPages(pageCount)
		f.appendWrites(1)
		f.RunFor(commitDelay)
		f.host.PowerOff()
		f.requireRecovery(len(f.appended))
	}
}

func TestBackgroundCommitOfAllLogsIsOneWrite(t *testing.T) {
	f := newFixture(t, 1)
	logs := f.createLogs(40)
	f.RunFor(mirrorPeriod + time.Second)
	appendToAll := func() {
		f.run(func(*task.Task) {
			for _, log := range logs {
				log.Append(&Entry{Kind: Synced})
			}
		})
		f.RunFor(time.Second)
	}
	appendToAll() // It starts a generation that needs only the first file.
	counts := f.countWrites()
	appendToAll()
	require.Equal(t, map[string]int{groupPaths[0]: 1}, counts)
}

func TestIdleGroupHasNoTimer(t *testing.T) {
	f := newJoinedFixture(t)
	counts := f.countWrites()
	require.False(t, f.group.isTicking.Load())
	f.RunFor(time.Minute)
	require.Empty(t, counts)
}

func TestBackgroundCommitContinuesInEachGeneration(t *testing.T) {
	f := newJoinedFixture(t)
	for range 3 * segmentCount * f.group.capacity / block.Size {
		f.appendWrites(1)
		f.RunFor(commitDelay)
	}
	f.host.PowerOff()
	f.requireRecovery(len(f.appended))
}

func TestFailedBackgroundCommitIsRepeated(t *testing.T) {
	f := newJoinedFixture(t)
	errorCount := 0
	f.group.OnError = func(error) { errorCount++ }
	f.host.Disk.Faults.WriteErrorRate = 1
	f.appendWrites(1)
	f.RunFor(time.Second)
	require.Positive(t, errorCount)
	f.host.Disk.Faults = world.DiskFaults{}
	f.RunFor(backgroundRetryDelay + commitDelay)
	f.host.PowerOff()
	f.requireRecovery(len(f.appended))
}

func TestUnreadableBackgroundCommitDoesNotPreventStart(t *testing.T) {
	f := newJoinedFixture(t)
	f.appendWrites(1)
	f.RunFor(commitDelay)
	f.host.PowerOff()
	f.host.Disk.MarkUnreadable(groupPaths[0], (getSegmentOffset(f.group.current)+f.group.segments[f.group.current].writtenEnd)/block.Size)
	f.requireRecovery(len(f.appended))
}

func TestGroupedCommitAfterBackgroundOnesReachesEveryFile(t *testing.T) {
	f := newJoinedFixture(t)
	f.appendWrites(1)
	f.RunFor(commitDelay)
	require.NoError(t, f.commit(Grouped))
	f.host.PowerOff()
	f.host.Disk.RemoveFile(groupPaths[0])
	f.host.Disk.RemoveFile(groupPaths[1])
	f.requireRecovery(len(f.appended))
}
