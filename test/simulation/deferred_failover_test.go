package simulation

import (
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

func TestSurvivorThatMissedDeferredWriteIsNotReportedAsDamaged(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.readmitWithoutWrite(func() {})
		c.crash(c.primary)
		c.awaitSoleRole(c.secondary, recoveryTimeout)
		c.RunFor(2 * time.Second)
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served without its last write", faultyBlock)
		c.requireLostWriteIsCopied(c.primary)
		for _, report := range c.reports {
			require(report.DamagedNode == nil || *report.DamagedNode == c.primary, "the report %+v names the healthy node", report)
		}
		c.requireCauses(divergence.ReadError, divergence.NoGoodCopy)
	})
}

func TestFlushFailsAfterEventsWhileOnlyCopyOfWriteIsUnreadable(t *testing.T) {
	for name, disturb := range map[string]func(c *scenario, loser block.NodeID){
		"holder is excluded": func(c *scenario, loser block.NodeID) {
			c.crash(loser.Peer())
			c.awaitSoleRole(loser, recoveryTimeout)
		},
		"both daemons restart": func(c *scenario, _ block.NodeID) {
			c.crash(nodeA)
			c.crash(nodeB)
			c.startBothNodes()
			c.RunFor(20 * time.Second)
		},
		"both nodes lose power": func(c *scenario, _ block.NodeID) {
			c.cutPowerOfBoth()
			c.startBothNodes()
			c.RunFor(20 * time.Second)
		},
	} {
		for resolution, resolve := range map[string]func(c *scenario, loser block.NodeID){
			"readable again": func(c *scenario, loser block.NodeID) { c.requireLostWriteIsCopied(loser.Peer()) },
			"written again": func(c *scenario, _ block.NodeID) {
				requireNoError(c.writeBlocks(c.record.Primary, coldVolume, faultyBlock, 1))
			},
		} {
			t.Run(name+", "+resolution, func(t *testing.T) {
				forEachSeed(t, 4, func(s *simulation) {
					c := startScenario(s)
					loser := drawElement(s, bothNodes)
					c.loseWriteBesideReadError(loser, false)
					disturb(c, loser)
					err := c.executeOn(c.record.Primary, coldVolume, &block.Request{Op: block.OpFlush})
					require(errors.Is(err, block.ErrIO), "a flush ended with %v, although node %s lacks an acknowledged write", err, loser)
					resolve(c, loser)
					requireNoError(c.executeOn(c.record.Primary, coldVolume, &block.Request{Op: block.OpFlush}))
				})
			})
		}
	}
}
