package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/membership"
	"twindisk/test/simulation/world"
)

func TestPeerTakesOverFromSurvivorWhoseImageFailsEverySync(t *testing.T) {
	for name, continueAlone := range map[string]func(c *scenario){
		"small write": func(*scenario) {},
		"large write": func(c *scenario) { _ = c.writeBlocks(c.primary, coldVolume, 16, 16) },
		"every image": func(c *scenario) { c.Hosts[c.primary].Disk.Faults.PathSuffix = ".img" },
		"restart":     func(c *scenario) { c.crashAndRestart(c.primary) },
		"power loss": func(c *scenario) {
			c.cutPower(c.primary)
			c.start(c.primary)
			c.RunFor(membership.WitnessLeaseDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeAloneBeforeFaults(world.DiskFaults{PathSuffix: coldPath, SyncErrorRate: 1})
				require(c.writeBlocks(c.primary, coldVolume, loggedBlockCount, 1) != nil, "a write without a sync has succeeded")
				continueAlone(c)
				c.RunFor(2 * time.Second)
				c.start(c.secondary)
				hasTakenOver := c.RunUntil(recoveryTimeout, func() bool { return c.record.Primary == c.secondary })
				require(hasTakenOver, "the peer did not take over from the primary, whose problems are %q", c.getStatus(c.primary).Problems)
				c.awaitSoleServer(c.secondary, 5*time.Second)
				c.requireColdWriteReadable()
				c.requireRecovery()
			})
		})
	}
}
