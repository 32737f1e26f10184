package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

func (c *scenario) copyReturningBlock(index int64) []byte {
	return bytes.Clone(c.Hosts[c.primary].Disk.GetCurrentBlock(getImagePath(returningName), index))
}

// interruptReturnAfterWrite crashes both nodes while the promoted one copies a volume, to whose first block a guest has written.
func (c *scenario) interruptReturnAfterWrite() {
	c.excludeSecondary()
	c.createVolume(returningName, returningBlockCount*block.Size)
	c.fillReturningVolume()
	c.promoteSecondary()
	c.startRejoin()
	c.awaitPartialCopy()
	requireNoError(c.writeBlocks(c.secondary, returningName, 0, 1))
	c.crash(c.primary)
	c.RunFor(5 * time.Second)
	require(!c.hasCopiedBlock(lastReturningBlock), "the copy ended before the crash")
	c.crash(c.secondary)
}

func (c *scenario) hasReportedAcceptedLoss() bool {
	return slices.ContainsFunc(c.reports, func(report divergence.Report) bool {
		return report.Volume == returningName && report.Cause == divergence.AcceptedLoss
	})
}

func TestAlternatingPromotionsMixNoVersionsOfUnfinishedCopy(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.interruptReturnAfterWrite()
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.awaitSoleRole(c.primary, recoveryTimeout)
		requireNoError(c.writeBlocks(c.primary, returningName, 0, 2))
		requireNoError(c.writeBlocks(c.primary, returningName, lastReturningBlock, 1))
		c.RunFor(commitTime)
		expected := map[int64][]byte{0: c.copyReturningBlock(0), 1: c.copyReturningBlock(1), lastReturningBlock: c.copyReturningBlock(lastReturningBlock)}

		c.Witness.SetDown(true)
		c.promoteSecondary()
		c.Witness.SetDown(false)
		c.RunFor(20 * time.Second)
		c.start(c.primary)
		c.RunFor(10 * time.Second)
		c.discardLocalWrites(c.primary)
		c.awaitInSync()
		c.requireIdentical(returningName, 0, returningBlockCount)
		for index, content := range expected {
			require(bytes.Equal(content, c.copyReturningBlock(index)), "block %d is not of the only whole version", index)
		}
		require(c.hasReportedAcceptedLoss(), "the loss of the promoted node's write is not reported")
	})
}

func TestRepeatedPromotionKeepsWritesToUnfinishedCopy(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.interruptReturnAfterWrite()
		expected := bytes.Clone(c.Hosts[c.secondary].Disk.GetCurrentBlock(getImagePath(returningName), 0))
		c.cutPower(c.secondary)
		c.stopWitness()
		c.start(c.secondary)
		c.RunFor(time.Second)
		c.forcePromotion(c.secondary)
		c.Witness.SetDown(false)
		c.start(c.primary)
		c.RunFor(10 * time.Second)
		c.discardLocalWrites(c.primary)
		c.awaitInSync()
		require(bytes.Equal(expected, c.copyReturningBlock(0)), "the promoted node's write is lost")
		require(!c.hasReportedAcceptedLoss(), "a loss is reported, although the peer has not served")
	})
}
