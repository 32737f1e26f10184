package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

func TestPromotionDuringFirstCopyAcceptsNoUncopiedBlock(t *testing.T) {
	for name, isRebuilt := range map[string]bool{"new volume": false, "new disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.excludeSecondary()
				if isRebuilt {
					c.cutPower(c.secondary)
					c.Hosts[c.secondary].Disk.Wipe()
				}
				c.createVolume(returningName, returningBlockCount*block.Size)
				expected := c.fillReturningVolume()
				c.start(c.secondary)
				require(c.RunUntil(recoveryTimeout, func() bool {
					return slices.Contains(c.Hosts[c.secondary].Disk.ListPaths(), getImagePath(returningName)) && c.hasCopiedBlock(0)
				}), "the copy has not started after %v", recoveryTimeout)
				c.crash(c.primary)
				c.RunFor(time.Second)
				require(!c.hasCopiedBlock(lastReturningBlock), "the copy ended before the crash")
				c.forcePromotion(c.secondary)
				c.requireProblems(c.secondary, "volume returning is not served")
				err := c.readLastReturningBlock()
				require(errors.Is(err, block.ErrUnavailable), "the read of an uncopied block returned %v", err)
				if isRebuilt || c.DrawBool(0.5) {
					c.startRejoin()
					c.requireReturnedContent(expected)
					return
				}
				c.cutPower(c.primary)
				c.Hosts[c.primary].Disk.Wipe()
				c.start(c.primary)
				c.awaitInSync()
				err = c.readLastReturningBlock()
				require(errors.Is(err, block.ErrIO), "without a source, the read of an uncopied block returned %v", err)
			})
		})
	}
}
