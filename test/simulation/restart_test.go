package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// takeoverLimit is the time within which the secondary serves after the primary's last sign of life.
const takeoverLimit = 3500 * time.Millisecond

// slowDownDisk makes a stop, a start and the start of a session each outlast the takeover timeout.
func (c *scenario) slowDownDisk(id block.NodeID) {
	c.isIdle = true
	c.RunFor(time.Second)
	c.Hosts[id].Disk.Faults.ExtraDelay = world.Delay{Min: 400 * time.Millisecond, Max: 500 * time.Millisecond}
}

func (c *scenario) stopCleanly(id block.NodeID) {
	c.stop(id)
	c.waitUntil(time.Minute, "stopped", func() bool { return !c.isRunning(id) })
}

func (c *scenario) requireRestartKeepsPrimary(stop func(block.NodeID)) {
	promotionTerm, stoppedAt := c.record.PromotionTerm, c.Now()
	stop(c.primary)
	c.start(c.primary)
	c.waitUntil(2*time.Minute, "served", func() bool { return c.getStatus(c.primary).Serving || c.record.Primary != c.primary })
	require(c.record.PromotionTerm == promotionTerm, "the restart caused a failover: the record is %+v", c.record)
	require(c.Now()-stoppedAt > 2*takeoverLimit, "the restart took only %v", c.Now()-stoppedAt)
	c.isIdle = false
	c.requireRecovery()
}

func TestSlowRestartOfPrimaryCausesNoFailover(t *testing.T) {
	for name, slowNodes := range map[string]func(c *scenario) []block.NodeID{
		"own disk":   func(c *scenario) []block.NodeID { return []block.NodeID{c.primary} },
		"both disks": func(c *scenario) []block.NodeID { return []block.NodeID{c.primary, c.secondary} },
	} {
		for signal, getStop := range map[string]func(c *scenario) func(block.NodeID){
			"stop":  func(c *scenario) func(block.NodeID) { return c.stopCleanly },
			"crash": func(c *scenario) func(block.NodeID) { return c.crash },
		} {
			t.Run(name+","+signal, func(t *testing.T) {
				runScenario(t, func(c *scenario) {
					for _, id := range slowNodes(c) {
						c.slowDownDisk(id)
					}
					c.requireRestartKeepsPrimary(getStop(c))
				})
			})
		}
	}
}

func TestSlowRestartOfPrimaryKeepsTheSecondaryListed(t *testing.T) {
	runScenario(t, func(c *scenario) {
		term := c.record.Term
		c.slowDownDisk(c.primary)
		c.crashAndRestart(c.primary)
		c.waitUntil(2*time.Minute, "served", func() bool { return c.getStatus(c.primary).Serving })
		require(c.record.Term == term, "the record changed to %+v", c.record)
	})
}

func TestPrimaryThatEndsOrHangsDuringItsStartIsReplacedInTime(t *testing.T) {
	for name, injectFault := range map[string]func(c *scenario){
		"crash":     func(c *scenario) { c.crash(c.primary) },
		"pause":     func(c *scenario) { c.pause(c.primary) },
		"hung disk": func(c *scenario) { c.Hosts[c.primary].Disk.SetHung(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.slowDownDisk(c.primary)
				c.crashAndRestart(c.primary)
				c.RunFor(takeoverLimit)
				require(!c.isUp(c.primary) && c.record.Primary == c.primary, "the start has ended, or the record is %+v", c.record)
				injectFault(c)
				c.awaitSoleServer(c.secondary, takeoverLimit)
				c.isIdle = false
				c.requireRecovery()
			})
		})
	}
}

func TestPrimaryThatCrashesAtEachStartIsReplaced(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.slowDownDisk(c.primary)
		for range 7 {
			c.crashAndRestart(c.primary)
			c.RunFor(time.Second)
		}
		require(c.record.Primary == c.secondary, "the record is %+v", c.record)
		c.isIdle = false
		c.requireRecovery()
	})
}

func TestForcedPromotionFailsHeldRequests(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.stopWitness()
		c.crash(c.secondary)
		c.RunFor(20 * time.Second)
		require(primaryHost.isSuspended, "the guests run without quorum")
		c.isIdle = true
		c.cutPower(c.secondary)
		c.Witness.Wipe()
		c.Witness.SetDown(false)
		answerCount, attached := c.answerCount, c.nodes[c.primary].attachments[volumeNames[0]]
		requireNoError(c.runForcePromote(c.primary))
		c.RunFor(time.Second)
		require(attached.isClosed, "a VM from before the promotion is still attached")
		require(c.errorCount > 0 && c.answerCount == answerCount, "%d requests failed, and %d succeeded", c.errorCount, c.answerCount-answerCount)
		c.awaitSoleServer(c.primary, time.Second)
	})
}
