package replica

import (
	"sync/atomic"
	"time"
)

// This file estimates whether a payload saves more time than it costs. It saves its write one operation of the image,
// and may save the next flush a round trip. Its copies delay every write that the node is handling meanwhile.
// journal/design/when-to-log.md has the measurements behind the constants.

const (
	// blockCost is the CPU time for logging one block, keeping it in memory and writing it back.
	blockCost = 6 * time.Microsecond
	// flushCost is the least time for a flush that needs close entries.
	flushCost = 30 * time.Microsecond
	// These bound the logging of writes to holes. A faster image has no journal, and rarer writes would not share its commits.
	minAllocatingLatency, maxAllocatingGap = 15 * time.Microsecond, 2 * time.Millisecond
	// A volume's queue counts from freeQueueLength on. A shorter one waits for the disks, and not for the workers.
	freeQueueLength = 16
	// handlingTime is how long a write competes with others for the node's workers.
	handlingTime = 100 * time.Microsecond
	// latencyLifetime is the time after which an image's least latency may double.
	latencyLifetime = 5 * time.Second
	// The mean gap covers about gapSampleCount writes, and counts each gap as at most maxGap.
	gapSampleCount, maxGap = 256, 10 * time.Millisecond
)

// writeGap is the mean time between a node's writes. Any goroutine may use it.
type writeGap struct {
	latestTime atomic.Int64
	// shortfall is maxGap minus the mean, so that the zero value describes an idle node.
	shortfall atomic.Int64
}

func (g *writeGap) getMean() time.Duration { return maxGap - time.Duration(g.shortfall.Load()) }

func (g *writeGap) recordWrite(now time.Duration) {
	gap := min(max(now-time.Duration(g.latestTime.Swap(int64(now))), 0), maxGap)
	g.shortfall.Add(int64((g.getMean() - gap) / gapSampleCount))
}

// payloadGain is what a replica's payloads would save.
type payloadGain struct {
	// imageLatency is the least time that the image has needed for a durable write since sampledAt, or 0 before the first.
	imageLatency, sampledAt time.Duration
	// isFlushDue means that the next flush needs a round trip anyway, since a write has gone to the image.
	isFlushDue bool
}

// recordImageLatency takes a write from start to end. It keeps the minimum, since a queue or a stall inflates the others.
func (g *payloadGain) recordImageLatency(start, end time.Duration) {
	if g.imageLatency == 0 || end-start <= g.imageLatency {
		g.imageLatency, g.sampledAt = end-start, end
	} else if end-g.sampledAt > latencyLifetime {
		g.imageLatency, g.sampledAt = min(end-start, 2*g.imageLatency), end
	}
}

// exceedsCost reports that a payload of blockCount blocks is worth logging, while its volume has queueLength other
// writes in flight, and the node has meanGap between its writes.
func (g *payloadGain) exceedsCost(blockCount int64, queueLength int, meanGap time.Duration) bool {
	saving := 2 * g.imageLatency // A typical operation takes at least twice the least time.
	if !g.isFlushDue {
		saving += flushCost
	}
	delayedCount := float64(blockCount)*float64(handlingTime)/float64(max(meanGap, 1)) + float64(max(queueLength-freeQueueLength, 0))
	return delayedCount*float64(blockCost) <= float64(saving)
}

// coversHoles reports that a payload is worth logging after a write to the image that has allocated its blocks.
func (g *payloadGain) coversHoles(meanGap time.Duration) bool {
	return g.imageLatency >= minAllocatingLatency && meanGap < maxAllocatingGap
}
