package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

func TestSoleNodeWithUnwrittenVolumeSurvivesLossOfOneLogFile(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(time.Second)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.createColdVolume()
		c.RunFor(time.Second)
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.RemoveFile(logPath)
		c.start(c.primary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		c.requireReadable(coldVolume, 0, block.Size)
	})
}
