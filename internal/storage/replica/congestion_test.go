package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

// measureLongestStall starts a write beside a congested table with many dirty segments, and observes it until timeout.
func measureLongestStall(t *testing.T, writeDelay, timeout time.Duration) (longestStall, duration time.Duration) {
	const segmentCount = 16
	layout := Layout{SizeBytes: segmentCount * checksum.SegmentBlockCount * block.Size, IsSparse: true}
	n := newSingleNode(t, 1)
	restartWithCache := func(cacheSize int64) {
		n.stopProcess(false)
		n.startProcess(func(t *task.Task, r *Replica) error {
			r.store.options.Checksums = checksum.NewCache(cacheSize)
			return r.Open(t, layout)
		})
	}
	restartWithCache(checksum.DefaultCacheSize)
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		err := r.Resize(t, layout.SizeBytes, true)
		for index := int64(0); err == nil && index < segmentCount; index++ {
			err = writeClosed(t, r, getBlock(index*checksum.SegmentBlockCount), 1)
		}
		return err
	})
	n.host.Disk.Faults = world.DiskFaults{PathSuffix: ".checksums", WriteDelay: writeDelay}
	restartWithCache(0)

	var monitor store.StallMonitor
	r, isDone, startedAt := n.replicas[0], false, n.world.Now()
	r.Post(func() { r.Go(func(t *task.Task) { isDone = writeClosed(t, r, getBlock(1), 2) == nil }) })
	for !isDone && n.world.Now() < startedAt+timeout {
		n.world.RunFor(50 * time.Millisecond)
		longestStall = max(longestStall, monitor.Measure(n.world.Now(), []*store.StallMeter{&r.Image.Stall}).Duration)
	}
	return longestStall, n.world.Now() - startedAt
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
