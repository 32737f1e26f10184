package simulation

import (
	"testing"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/internal/pair"
)

func TestRollbackUnderRunningNodeIsNoticed(t *testing.T) {
	const lostCount, laterIndex = 40, 1000
	for name, proceed := range map[string]func(c *scenario, id membership.Node){
		"idle": func(c *scenario, _ membership.Node) { c.RunFor(90 * time.Second) },
		"later writes": func(c *scenario, _ membership.Node) {
			for index := range int64(180) {
				requireNoError(c.writeBlocks(c.primary, spreadVolume, laterIndex+index, 1))
				c.RunFor(time.Duration(index/100) * time.Second)
			}
			c.RunFor(10 * time.Second)
		},
		"clean restart": func(c *scenario, id membership.Node) {
			c.stopAndWait(id)
			c.start(id)
			c.awaitInSync()
			c.awaitCheckedImages(id)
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
				c.RunFor(15 * time.Second)
				for index := range int64(lostCount) {
					c.Hosts[id].Disk.SetBlock(path, first+index, zeroContent)
				}
				proceed(c, id)
				c.requireOnDisk("an image that was rolled back", id, spreadVolume, first*block.Size, lostCount*block.Size, false, anyWrite)
				c.requireRecovery(divergence.ChecksumMismatch)
			})
		})
	}
}
