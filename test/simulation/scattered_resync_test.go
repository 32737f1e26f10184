package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/platform/store"
)

func TestScatteredBlocksOfAResyncShareTheirLogCommits(t *testing.T) {
	const copyCount, commitDelay = 16, 20 * time.Millisecond
	forEachSeed(t, 4, func(s *simulation) {
		c := startScenario(s)
		c.writeWithoutSecondary()
		for index := int64(1); index < copyCount; index++ {
			requireNoError(c.writeBlocks(c.primary, coldVolume, 2*index, 1))
		}
		var times []time.Duration
		disk := c.Hosts[c.secondary].Disk
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if op.Kind == store.Write && !strings.HasSuffix(path, ".img") {
				return commitDelay
			}
			return 0
		}
		disk.OnApply = func(path string, op *store.Op) {
			if path == coldPath && op.Kind == store.Write {
				times = append(times, c.Now())
			}
		}
		c.start(c.secondary)
		c.awaitInSync()
		require(len(times) == copyCount, "expected %d copies, got %d", copyCount, len(times))
		duration := times[copyCount-1] - times[0]
		require(duration < copyCount/4*commitDelay, "the copies took %v", duration)
		c.requireIdentical(coldVolume, 0, coldBlockCount)
	})
}
