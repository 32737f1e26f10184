package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

// A resync's copy precedes its entry in the log, so the target's checksum may be that of the previous content.
func TestCopyThatPowerLossInterruptsNeedsOneCommandAfterPromotion(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		disk, expected := c.Hosts[c.secondary].Disk, bytes.Clone(c.Hosts[c.primary].Disk.GetCurrentBlock(coldPath, 0))
		isCopied := false
		disk.OnApply = func(path string, op *store.Op) { isCopied = isCopied || path == coldPath && op.Kind == store.Write }
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return isCopied }), "the resync has not copied the block")
		c.cutPowerOfBoth()
		disk.SetBlock(coldPath, 0, expected)
		c.start(c.secondary)
		c.RunFor(time.Second)
		c.forcePromotion(c.secondary)
		read := &block.Request{Op: block.OpRead, Length: block.Size}
		require(c.executeOn(c.secondary, coldVolume, read) != nil, "a block was served that no checksum proves")
		c.requireFirstBlock(expected)
	})
}
