package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

func TestPayloadIsLoggedWhereItSavesMoreThanItCosts(t *testing.T) {
	const memory, drive, cachedDisk = 3 * time.Microsecond, 28 * time.Microsecond, 500 * time.Microsecond
	for name, test := range map[string]struct {
		gain                         payloadGain
		writesPerSecond, queueLength int
		expectedMaxBlockCount        int64
	}{
		"idle node":                   {payloadGain{imageLatency: memory, isFlushDue: true}, 100, 0, 8},
		"fast image, saves the flush": {payloadGain{imageLatency: memory}, 22_000, 8, 2},
		"fast image, flush is due":    {payloadGain{imageLatency: memory, isFlushDue: true}, 20_000, 0, 0},
		"fast image, busy node":       {payloadGain{imageLatency: memory}, 100_000, 0, 0},
		"drive":                       {payloadGain{imageLatency: drive, isFlushDue: true}, 20_000, 0, 4},
		"drive, deep queue":           {payloadGain{imageLatency: drive}, 10_000, 64, 0},
		"slow syncs":                  {payloadGain{imageLatency: cachedDisk, isFlushDue: true}, 20_000, 32, 8},
	} {
		var gap writeGap
		for index := range 20 * gapSampleCount {
			gap.recordWrite(time.Duration(index) * time.Second / time.Duration(test.writesPerSecond))
		}
		for blockCount := int64(1); blockCount <= 8; blockCount++ {
			isLogged := test.gain.exceedsCost(blockCount, test.queueLength, gap.getMean())
			require.Equal(t, blockCount <= test.expectedMaxBlockCount, isLogged, "%s, %d blocks", name, blockCount)
		}
	}
}

func TestImageLatencyIgnoresStallAndFollowsSlowerDisk(t *testing.T) {
	var gain payloadGain
	var now time.Duration
	writeFor := func(duration, latency time.Duration) {
		for end := now + duration; now < end; now += 10 * time.Millisecond {
			gain.recordImageLatency(now, now+latency)
		}
	}
	writeFor(time.Second, 30*time.Microsecond)
	writeFor(time.Second, 5*time.Millisecond)
	require.Equal(t, 30*time.Microsecond, gain.imageLatency)
	writeFor(time.Minute, 5*time.Millisecond)
	require.Equal(t, 5*time.Millisecond, gain.imageLatency)
	writeFor(time.Millisecond, 30*time.Microsecond)
	require.Equal(t, 30*time.Microsecond, gain.imageLatency)
}

// newBusyNode returns a node whose latest writes were so frequent that it logs those to holes too.
func newBusyNode(t *testing.T) *testNode {
	n := newPayloadNode(t, 1)
	for range 2 * gapSampleCount {
		n.store.writeGap.recordWrite(n.replicas[0].Now())
	}
	return n
}

func TestWriteToHoleIsLoggedAndSurvivesPowerLoss(t *testing.T) {
	n := newBusyNode(t)
	n.logClosed(20, 2)
	n.restart(true)
	n.requireContent(20, 2)
}

func TestLoggedWriteToHoleReachesImageOnce(t *testing.T) {
	n := newBusyNode(t)
	var allocations []store.Allocation
	n.host.Disk.OnApply = func(path string, op *store.Op) {
		if path == firstImagePath && op.Kind == store.Write {
			allocations = append(allocations, op.Allocation)
		}
	}
	n.logClosed(20, 2)
	n.world.RunFor(200 * time.Millisecond)
	require.Equal(t, []store.Allocation{store.AllocationLikely}, allocations)
	require.Zero(t, n.store.payloadCount.Load())
	n.requireImage(20, 2)
}

func TestOnlyIsolatedWriteToHoleAllocatesExactly(t *testing.T) {
	var a allocation
	a.allocated.Add(getBlock(2 * neighborBlockCount))
	for index, expected := range map[int64]store.Allocation{
		0:                        store.AllocationExact,
		neighborBlockCount:       store.AllocationLikely,
		3 * neighborBlockCount:   store.AllocationLikely,
		3*neighborBlockCount + 1: store.AllocationExact,
	} {
		require.Equal(t, expected, a.chooseAllocation(getBlock(index)), "block %d", index)
	}
}

// The failed sync is that of the write-back, of a zeroing, or of a durable write.
func TestLoggedWriteToHoleIsRepeatedAfterFailedSync(t *testing.T) {
	for _, failSync := range []func(t *task.Task, r *Replica) error{
		func(t *task.Task, r *Replica) error { return r.WriteBack(t) },
		func(t *task.Task, r *Replica) error { return writeClosed(t, r, getBlock(2), 0) },
		func(t *task.Task, r *Replica) error { return writeClosed(t, r, getBlock(2), 3) },
	} {
		n := newBusyNode(t)
		n.logClosed(20, 2)
		n.host.Disk.Faults.SyncErrorRate, n.host.Disk.Faults.PathSuffix = 1, firstImagePath
		n.runOnFirst(func(t *task.Task, r *Replica) error {
			require.Error(n, failSync(t, r))
			return nil
		})
		n.host.Disk.Faults.SyncErrorRate = 0
		n.host.Disk.SetBlock(firstImagePath, 20, make([]byte, block.Size))
		n.world.RunFor(2 * time.Second)
		require.Zero(t, n.store.payloadCount.Load())
		n.requireImage(20, 2)
	}
}

func TestWriteToHoleOnFullDiskFailsWithoutPayload(t *testing.T) {
	n := newBusyNode(t)
	n.host.Disk.Faults.IsFull, n.host.Disk.Faults.PathSuffix = true, firstImagePath
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		require.True(n, store.IsNoSpace(executeWrite(t, r, &Write{MayLog: true}, getBlock(20), 2)))
		return nil
	})
	require.Zero(t, n.store.GetPayloadBytes())
}

// The second write finds the share full only after it has allocated its blocks.
func TestWriteToHoleIsDurableWithoutShare(t *testing.T) {
	n := newBusyNode(t)
	writes := []Write{{MayLog: true}, {MayLog: true}}
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		return task.ForEach(t, []int64{0, 1}, 2, func(t *task.Task, index int64) error {
			return executeWrite(t, r, &writes[index], rangeset.Range{First: 20 + 8*index, Count: 8}, 2)
		})
	})
	require.NotEqual(t, writes[0].IsLogged(), writes[1].IsLogged())
	for index := range writes {
		if !writes[index].IsLogged() {
			n.requireImage(writes[index].Blocks.First, 2)
		}
	}
}
