package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// promoteWithStaleFirstCopy promotes a node that has stored a part of its first copy, whose first block the primary has overwritten since.
// It returns the primary's content of that block.
func (c *scenario) promoteWithStaleFirstCopy() []byte {
	expected := c.leaveStaleFirstCopy()
	c.promoteSecondary()
	return expected
}

// leaveStaleFirstCopy is promoteWithStaleFirstCopy without the promotion.
func (c *scenario) leaveStaleFirstCopy() []byte {
	c.excludeSecondary()
	c.createVolume(returningName, returningBlockCount*block.Size)
	c.fillReturningVolume()
	c.start(c.secondary)
	require(c.RunUntil(recoveryTimeout, func() bool {
		return slices.Contains(c.Hosts[c.secondary].Disk.ListPaths(), getImagePath(returningName)) && c.hasCopiedBlock(0)
	}), "the copy has not started after %v", recoveryTimeout)
	c.crash(c.primary)
	c.RunFor(time.Second)
	c.stopAndWait(c.secondary)
	c.start(c.primary)
	c.awaitSoleServer(c.primary, recoveryTimeout)
	require(!c.hasCopiedBlock(lastReturningBlock), "the copy ended before the crash")
	requireNoError(c.writeBlocks(c.primary, returningName, 0, 1))
	c.RunFor(commitTime)
	return bytes.Clone(c.Hosts[c.primary].Disk.GetCurrentBlock(getImagePath(returningName), 0))
}

func TestUnfinishedFirstCopyOverwritesNoLaterWriteOfPeer(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "after a power loss": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				expected := c.promoteWithStaleFirstCopy()
				if isRestarted {
					c.RunFor(2 * time.Second)
					c.cutPower(c.secondary)
					c.start(c.secondary)
					c.awaitSoleServer(c.secondary, recoveryTimeout)
				}
				c.startRejoin()
				c.awaitInSync()
				c.requireIdentical(returningName, 0, returningBlockCount)
				require(bytes.Equal(expected, c.Hosts[c.primary].Disk.GetCurrentBlock(getImagePath(returningName), 0)), "the stale copy has replaced the peer's write")
			})
		})
	}
}

func TestUnfinishedFirstCopyStaysReadableIfPeerIsBlank(t *testing.T) {
	for name, isRejoined := range map[string]bool{"started after the promotion": false, "rejoined": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.leaveStaleFirstCopy()
				getCopiedBlock := func() []byte { return c.Hosts[c.secondary].Disk.GetCurrentBlock(getImagePath(returningName), 0) }
				expected := bytes.Clone(getCopiedBlock())
				c.cutPower(c.primary)
				c.Hosts[c.primary].Disk.Wipe()
				if isRejoined { // A node that has read the earlier record waits for a rejoin.
					c.start(c.primary)
					c.RunFor(3 * time.Second)
					c.promoteSecondary()
					c.startRejoin()
				} else {
					c.promoteSecondary()
					c.waitUntil(recoveryTimeout, "promoted at the witness", func() bool { return c.Witness.GetSnapshot().Record.IsForced })
					c.start(c.primary)
				}
				c.awaitInSync()
				c.requireReadable(returningName, 0, block.Size)
				require(bytes.Equal(expected, getCopiedBlock()), "the blank disk has replaced the copied block")
			})
		})
	}
}
