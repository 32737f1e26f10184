package simulation

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

const (
	returningName       = "returning"
	returningBlockCount = 6144
	lastReturningBlock  = returningBlockCount - 1
)

func (c *scenario) excludeSecondary() {
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 2*time.Second)
}

// fillReturningVolume writes every block on the primary, and returns the content of the last one.
func (c *scenario) fillReturningVolume() []byte {
	c.isIdle = true
	for first := int64(0); first < returningBlockCount; first += 16 {
		requireNoError(c.writeBlocks(c.primary, returningName, first, 16))
	}
	c.RunFor(commitTime)
	return bytes.Clone(c.Hosts[c.primary].Disk.GetCurrentBlock(getImagePath(returningName), lastReturningBlock))
}

func (c *scenario) promoteSecondary() {
	c.crash(c.primary)
	c.start(c.secondary)
	c.RunFor(time.Second)
	c.forcePromotion(c.secondary)
}

func (c *scenario) startRejoin() {
	c.start(c.primary)
	c.waitUntil(recoveryTimeout, "diverged", func() bool { return containsPhrase(c.getStatus(c.primary).Problems, "discard-local-writes") })
	c.discardLocalWrites(c.primary)
}

func (c *scenario) hasCopiedBlock(index int64) bool {
	return !bytes.Equal(c.Hosts[c.secondary].Disk.GetCurrentBlock(getImagePath(returningName), index), make([]byte, block.Size))
}

// awaitPartialCopy returns once the promoted node exports the returning volume, and has only its first blocks.
func (c *scenario) awaitPartialCopy() {
	// The whole copy can end between two polls of waitUntil.
	require(c.RunUntil(recoveryTimeout, func() bool {
		return c.nodes[c.secondary].attachments[returningName] != nil && c.hasCopiedBlock(0)
	}), "the copy has not started after %v", recoveryTimeout)
	require(!containsPhrase(c.getStatus(c.secondary).Problems, "is not served"), "the returning volume counts as not served beside the peer")
}

// interruptReturn crashes the only node that has a volume while the promoted node copies it. It returns the content of the last block.
func (c *scenario) interruptReturn() []byte {
	c.excludeSecondary()
	c.createVolume(returningName, returningBlockCount*block.Size)
	expected := c.fillReturningVolume()
	c.promoteSecondary()
	c.startRejoin()
	c.awaitPartialCopy()
	c.crash(c.primary)
	c.RunFor(5 * time.Second)
	require(!c.hasCopiedBlock(lastReturningBlock), "the copy ended before the crash")
	return expected
}

func (c *scenario) readLastReturningBlock() error {
	return c.executeOn(c.secondary, returningName, &block.Request{Op: block.OpRead, Offset: lastReturningBlock * block.Size, Length: block.Size})
}

func (c *scenario) requireReturnedContent(expected []byte) {
	c.awaitInSync()
	c.requireIdentical(returningName, 0, returningBlockCount)
	require(bytes.Equal(expected, c.Hosts[c.primary].Disk.GetCurrentBlock(getImagePath(returningName), lastReturningBlock)), "the only copy was overwritten")
	requireNoError(c.readLastReturningBlock())
}

func TestInterruptedReturnAfterPromotionStopsOnlyThatVolume(t *testing.T) {
	runScenario(t, func(c *scenario) {
		expected := c.interruptReturn()
		if c.DrawBool(0.5) {
			c.crash(c.secondary)
			c.start(c.secondary)
		}
		c.awaitSoleServer(c.secondary, 10*time.Second)
		c.requireProblems(c.secondary, "volume returning is not served")
		err := c.readLastReturningBlock()
		require(errors.Is(err, block.ErrUnavailable), "the read of an uncopied block returned %v", err)
		c.start(c.primary)
		c.requireReturnedContent(expected)
		requireNoError(c.writeBlocks(c.secondary, returningName, 0, 1))
		c.crash(c.primary)
		c.awaitSoleServer(c.secondary, 10*time.Second)
		requireNoError(c.readLastReturningBlock())
	})
}

func TestSecondPromotionDoesNotAcceptUncopiedBlocks(t *testing.T) {
	runScenario(t, func(c *scenario) {
		expected := c.interruptReturn()
		c.crash(c.secondary)
		c.loseCatalog(c.secondary, c.Hosts[c.secondary].Disk.TakeSnapshot())
		c.stopWitness()
		c.start(c.secondary)
		c.RunFor(time.Second)
		c.forcePromotion(c.secondary)
		c.Witness.SetDown(false)
		c.start(c.primary)
		c.RunFor(5 * time.Second)
		c.discardLocalWrites(c.primary)
		c.requireReturnedContent(expected)
	})
}

func TestUncopiedBlocksFailAfterPromotionAndLossOfTheirSource(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.interruptReturn()
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.Wipe()
		c.start(c.primary)
		c.awaitInSync()
		c.requireReadable(returningName, 0, block.Size)
		err := c.readLastReturningBlock()
		require(errors.Is(err, block.ErrIO), "the read of an uncopied block returned %v", err)
	})
}

func TestCrashAfterPromotionKeepsLoggedWritesOfReturningVolume(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.excludeSecondary()
		c.createVolume(returningName, returningBlockCount*block.Size)
		c.fillReturningVolume()
		c.promoteSecondary()
		c.startRejoin()
		c.awaitPartialCopy()
		requireNoError(c.writeBlocks(c.secondary, returningName, lastReturningBlock, 1))
		expected := bytes.Clone(c.Hosts[c.primary].Disk.GetCurrentBlock(getImagePath(returningName), lastReturningBlock))
		c.crash(c.secondary)
		c.start(c.secondary)
		c.requireReturnedContent(expected)
		c.requireCauses(divergence.ForcedPromotion)
	})
}

func TestVolumeThatOnlyPeerFinishedReturnsAfterPromotion(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.histories[returningName] = history{}
		spec := admin.VolumeSpec{Name: returningName, Size: returningBlockCount * block.Size / 2, Provisioning: admin.Thick}
		operation := admin.Operation{IsCancelled: func() bool { return len(c.getStatus(c.primary).Volumes) > len(volumeNames) }}
		requireErrorText(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, operation) }), "repeat the command")
		c.excludeSecondary()
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			return errors.Join(p.CreateVolume(t, spec, admin.Operation{}), p.ResizeVolume(t, returningName, 2*spec.Size, admin.Operation{}))
		}))
		expected := c.fillReturningVolume()
		c.promoteSecondary()
		c.startRejoin()
		c.requireReturnedContent(expected)
		c.requireCauses(divergence.ForcedPromotion)
	})
}

func TestReportOfGrowthThatPromotionDiscardsIsResolved(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolume(returningName, returningBlockCount*block.Size/2)
		c.excludeSecondary()
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			return p.ResizeVolume(t, returningName, returningBlockCount*block.Size, admin.Operation{})
		}))
		c.fillReturningVolume()
		c.promoteSecondary()
		c.startRejoin()
		c.awaitInSync()
		c.waitUntil(recoveryTimeout, "without unrepaired reports", func() bool {
			return c.getStatus(nodeA).UnrepairedDivergences+c.getStatus(nodeB).UnrepairedDivergences == 0
		})
	})
}
