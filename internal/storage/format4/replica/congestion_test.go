package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/test/simulation/world"
)

// measureLongestStall starts a write beside a congested table with many dirty segments, and observes it for up to timeout.
func measureLongestStall(t *testing.T, writeDelay, timeout time.Duration) (longestStall, duration time.Duration) {
	const segmentBlockCount = 127 << 20 / block.Size
	f := newFixture(t)
	for index := int64(0); index < 4*logstate.RegionBlocks; index += segmentBlockCount {
		f.writeDurably(index)
	}
	f.requireSuccess(f.replica.StoreSnapshot)
	f.cacheSize = 0
	f.restart()
	f.disk.Faults = world.DiskFaults{PathSuffix: ".checksums", WriteDelay: writeDelay}
	var monitor store.StallMonitor
	isDone, startedAt := false, f.Now()
	f.start(func(t *task.Task) { isDone = f.applyWrite(t, getBlock(1), 99, 0) == nil })
	for !isDone && f.Now() < startedAt+timeout {
		f.RunFor(50 * time.Millisecond)
		longestStall = max(longestStall, monitor.Measure(f.Now(), []*store.StallMeter{&f.replica.Stall}).Duration)
	}
	return longestStall, f.Now() - startedAt
}

func TestWriteThatWaitsForWriteBacksCountsThemAsProgress(t *testing.T) {
	longestStall, duration := measureLongestStall(t, 500*time.Millisecond, time.Minute)
	require.Greater(t, duration, 5*time.Second)
	require.Less(t, duration, time.Minute)
	require.Less(t, longestStall, 2*time.Second)
}

func TestWriteThatWaitsForAHungWriteBackIsAStall(t *testing.T) {
	longestStall, _ := measureLongestStall(t, time.Hour, 10*time.Second)
	require.Greater(t, longestStall, 9*time.Second)
}
