package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

// rewriteHotBlocks keeps filling the newest writes with the same few blocks.
func (c *scenario) rewriteHotBlocks(duration time.Duration) {
	const hotIndex, hotCount = 2000, 40
	for end := c.Now() + duration; c.Now() < end; c.RunFor(time.Second) {
		for index := range int64(hotCount) {
			requireNoError(c.writeBlocks(c.primary, spreadVolume, hotIndex+index, 1))
		}
	}
}

// Only a read or the continuous verify can find such a rollback.
func TestRollbackUnderRunningNodeIsRepairedWithinOneCycle(t *testing.T) {
	const lostCount, laterIndex, verifyPeriod = 40, 1000, 80 * time.Second
	restartAndCheck := func(c *scenario, id block.NodeID) {
		c.stopAndWait(id)
		c.start(id)
		c.awaitInSync()
		c.RunFor(verifyPeriod)
	}
	for name, proceed := range map[string]func(c *scenario, id block.NodeID){
		"idle": func(c *scenario, _ block.NodeID) { c.RunFor(90 * time.Second) },
		"later writes": func(c *scenario, _ block.NodeID) {
			for index := range int64(180) {
				requireNoError(c.writeBlocks(c.primary, spreadVolume, laterIndex+index, 1))
				c.RunFor(time.Duration(index/100) * time.Second)
			}
			c.RunFor(10 * time.Second)
		},
		"clean restart":    restartAndCheck,
		"rewritten blocks": func(c *scenario, _ block.NodeID) { c.rewriteHotBlocks(90 * time.Second) },
		"rewritten blocks and a clean restart": func(c *scenario, id block.NodeID) {
			c.rewriteHotBlocks(5 * time.Second)
			restartAndCheck(c, id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 4, func(s *simulation) {
				s.configure = func(options *pair.Options) { options.VerifyPeriod = verifyPeriod }
				c := startScenario(s)
				c.createSpreadVolume()
				id, path := drawElement(s, bothNodes), getImagePath(spreadVolume)
				first := int64(spreadCount*spreadBlocks - lostCount)
				for index := range int64(lostCount) {
					requireNoError(c.writeBlocks(c.primary, spreadVolume, first+index, 1))
				}
				if strings.HasPrefix(name, "rewritten") {
					c.rewriteHotBlocks(15 * time.Second)
				} else {
					c.RunFor(15 * time.Second)
				}
				for index := range int64(lostCount) {
					c.Hosts[id].Disk.SetBlock(path, first+index, zeroContent)
				}
				proceed(c, id)
				c.requireOnDisk("an image that was rolled back", id, spreadVolume, first*block.Size, lostCount*block.Size, anyWrite)
				c.requireRecovery(divergence.ChecksumMismatch)
			})
		})
	}
}

func TestRollbackThatNoScanHasReachedFailsReadsAfterFailover(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		disk := c.Hosts[c.secondary].Disk
		backup := disk.GetCurrentBlock(coldPath, faultyBlock)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		c.RunFor(settleDuration)
		disk.SetBlock(coldPath, faultyBlock, backup)
		c.crash(c.primary)
		c.awaitSoleServer(c.secondary, 10*time.Second)
		read := &block.Request{Op: block.OpRead, Offset: faultyBlock * block.Size, Length: block.Size}
		require(c.executeOn(c.secondary, coldVolume, read) != nil, "a read has returned the block that was rolled back")
		c.requireRecovery(divergence.NoGoodCopy, divergence.ChecksumMismatch)
		c.awaitRepairs()
		c.requireReadable(coldVolume, faultyBlock*block.Size, block.Size)
		c.requireIdentical(coldVolume, 0, coldBlockCount)
	})
}

// No write reads the block that it replaces.
func TestDamageThatWriteReplacesLeavesEqualCopiesAndNoReport(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		c.RunFor(settleDuration)
		c.Hosts[drawElement(s, bothNodes)].Disk.DamageBlock(coldPath, faultyBlock)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		require(len(c.runVerify().Divergences) == 0 && len(c.reports) == 0, "the reports are %+v, expected none", c.reports)
		c.requireReadable(coldVolume, faultyBlock*block.Size, block.Size)
		c.requireIdentical(coldVolume, 0, coldBlockCount)
	})
}
