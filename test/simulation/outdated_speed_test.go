package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

// measureMixedLoad returns how long failedVolume takes for a queue of reads, writes, partial writes, zeroings and flushes.
// They have the same blocks and order in each call.
func (c *scenario) measureMixedLoad() time.Duration {
	const requestCount, blockCount, hotBlockCount = 600, 256, 8
	a, random := c.nodes[c.record.Primary].attachments[failedVolume], rand.New(rand.NewPCG(c.seed, 0))
	startedAt, doneCount := c.Now(), 0
	for range requestCount {
		index := random.Int64N([]int64{blockCount, blockCount, blockCount, hotBlockCount}[random.IntN(4)])
		request := &block.Request{Op: block.OpWrite, Offset: (2*areaBlocks + index) * block.Size, Length: block.Size}
		switch percentile := random.IntN(100); {
		case percentile < 30:
			request.Op = block.OpRead
		case percentile < 50:
			request.Length = block.SectorSize
		case percentile < 52:
			request.Op = block.OpZero
		case percentile < 54:
			request = &block.Request{Op: block.OpFlush}
		}
		a.Executor.Post(func() { c.submit(a, request, func() { requireNoError(request.Err); doneCount++ }) })
	}
	require(c.RunUntil(recoveryTimeout, func() bool { return doneCount == requestCount }), "%d requests have ended", doneCount)
	return c.Now() - startedAt
}

// The failed image is also slow, and still has payloads. The first load includes the change to outdated.
func TestFailedImageLeavesVolumeAtLeastHalfAsFast(t *testing.T) {
	for _, name := range []string{"write errors", "sync errors"} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				const delay = 5 * time.Millisecond
				c.isIdle = true
				c.RunFor(time.Second)
				imageDelays := [2]time.Duration{delay, delay}
				for id, host := range c.Hosts {
					host.Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
						switch {
						case op.Kind == store.Read:
							return 0
						case path == getImagePath(failedVolume):
							return imageDelays[id]
						}
						return delay
					}
				}
				c.measureMixedLoad()
				healthyDuration := c.measureMixedLoad()
				imageDelays[faultyNode] *= 4
				faults := imageFailures[name]
				faults.PathSuffix = getImagePath(failedVolume)
				c.Hosts[faultyNode].Disk.Faults = faults
				firstDuration, laterDuration := c.measureMixedLoad(), c.measureMixedLoad()
				require(firstDuration < 4*healthyDuration && laterDuration < 2*healthyDuration,
					"the load has taken %v and then %v, against %v with two images", firstDuration, laterDuration, healthyDuration)
				require(c.isOutdated(faultyNode, failedVolume), "the replica on node %s is not outdated", faultyNode)
				c.requireRecovery()
			})
		})
	}
}
