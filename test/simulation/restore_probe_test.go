package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

// Verify would not reach the blocks for hours, and nothing else reads the secondary's image.
func TestRollbackUnderRunningNodeIsNoticed(t *testing.T) {
	const lostCount, laterIndex = 400, 1000
	for name, proceed := range map[string]func(c *scenario){
		"idle": func(c *scenario) { c.RunFor(65 * time.Second) },
		"later writes": func(c *scenario) {
			for index := range int64(100) {
				requireNoError(c.writeBlocks(c.primary, spreadVolume, laterIndex+index, 1))
			}
			c.RunFor(65 * time.Second)
		},
		"clean restart": func(c *scenario) {
			c.stopAndWait(c.secondary)
			c.start(c.secondary)
			c.RunFor(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2, func(s *simulation) {
				s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
				c := startScenario(s)
				c.isIdle = true
				c.createSpreadVolume()
				for index := range int64(lostCount) {
					requireNoError(c.writeBlocks(c.primary, spreadVolume, laterIndex-lostCount+index, 1))
				}
				c.RunFor(time.Second)
				for index := range int64(lostCount) {
					c.Hosts[c.secondary].Disk.SetBlock(getImagePath(spreadVolume), laterIndex-lostCount+index, zeroContent)
				}
				proceed(c)
				c.waitUntil(recoveryTimeout, "checked", c.isChecked)
				c.crash(c.primary)
				c.awaitSoleServer(c.secondary, 10*time.Second)
				for index := range int64(lostCount) {
					c.requireReadable(spreadVolume, (laterIndex-lostCount+index)*block.Size, block.Size)
				}
				c.requireCauses(divergence.ChecksumMismatch)
			})
		})
	}
}
