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

func TestRollbackUnderRunningNodeIsNoticed(t *testing.T) {
	const lostCount, laterIndex = 40, 1000
	restartAndCheck := func(c *scenario, id block.NodeID) {
		c.stopAndWait(id)
		c.start(id)
		c.awaitInSync()
		c.awaitCheckedImages(id)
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
				s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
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
