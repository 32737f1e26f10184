package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// The timeout is below the period of the background checkpoint, which would wake a forgotten waiter.
func TestConcurrentLargeDiscardsAreAnswered(t *testing.T) {
	const discardCount, roundCount, timeout = 4, 5, 500 * time.Millisecond
	runScenario(t, func(c *scenario) {
		c.createVolume("trimmed", discardCount*block.MaxZeroSize)
		for round := range roundCount {
			pendingCount := discardCount
			for index := range int64(discardCount) {
				request := &block.Request{Op: block.OpZero, Offset: index * block.MaxZeroSize, Length: block.MaxZeroSize}
				c.startUnchecked("trimmed", request, func() { pendingCount-- })
			}
			require(c.RunUntil(timeout, func() bool { return pendingCount == 0 }), "%d discards of round %d have no reply after %s", pendingCount, round, timeout)
		}
	})
}
