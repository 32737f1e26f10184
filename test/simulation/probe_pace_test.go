package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
)

const (
	probedVolumeCount, probedWriteCount = 12, 32
	queuedReadDuration                  = 5 * time.Millisecond
)

// startWithQueuedReads returns a pair of idle volumes whose primary serves one image read at a time, and the count of those reads.
func startWithQueuedReads(s *simulation) (c *scenario, readCount *int) {
	s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
	c, readCount = startScenario(s), new(int)
	c.writeColdVolume()
	for number := range probedVolumeCount {
		name := fmt.Sprint("probed", number)
		c.createVolume(name, coldBlockCount*block.Size)
		for index := range int64(probedWriteCount) {
			requireNoError(c.writeBlocks(c.primary, name, index, 1))
		}
	}
	c.RunFor(settleDuration)
	var queueEnd time.Duration
	c.Hosts[c.primary].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if op.Kind != store.Read || !strings.HasSuffix(path, ".img") {
			return 0
		}
		*readCount++
		queueEnd = max(queueEnd, c.Now()) + queuedReadDuration
		return queueEnd - c.Now()
	}
	return c, readCount
}

func TestPeriodicProbeDelaysGuestByOneRead(t *testing.T) {
	forEachSeed(t, 2, func(s *simulation) {
		c, readCount := startWithQueuedReads(s)
		guestReadCount := 0
		for end := c.Now() + 90*time.Second; c.Now() < end; c.RunFor(100 * time.Millisecond) {
			startedAt := c.Now()
			requireNoError(c.readColdBlock(0))
			require(c.Now()-startedAt < 10*queuedReadDuration, "a guest's read took %v", c.Now()-startedAt)
			guestReadCount++
		}
		require(*readCount-guestReadCount >= probedVolumeCount*probedWriteCount, "the probe has read only %d blocks", *readCount-guestReadCount)
	})
}

func TestProbeDelaysNeitherStopNorGuestAfterRestart(t *testing.T) {
	forEachSeed(t, 2, func(s *simulation) {
		c, readCount := startWithQueuedReads(s)
		stopTime := c.Now()
		c.stopAndWait(c.primary)
		require(c.Now()-stopTime < 500*time.Millisecond, "the stop took %v", c.Now()-stopTime)
		c.start(c.primary)
		c.waitUntil(recoveryTimeout, "probing", func() bool { return *readCount > 0 })
		c.RunFor(200 * time.Millisecond)
		startedAt := c.Now()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		require(c.Now()-startedAt < 300*time.Millisecond, "a guest's write took %v", c.Now()-startedAt)
		c.awaitInSync()
		require(c.Now()-stopTime < 1800*time.Millisecond, "the restart took %v", c.Now()-stopTime)
		require(*readCount >= probedVolumeCount, "the probe has read only %d blocks", *readCount)
	})
}
