package simulation

import (
	"testing"
	"time"

	"twindisk/internal/mirror/divergence"
)

// readmitWithoutWrite returns once the secondary is listed again, without the write to faultyBlock that the primary cannot read.
func (c *scenario) readmitWithoutWrite(beforeReturn func()) {
	c.writeColdVolume()
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 5*time.Second)
	requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
	c.RunFor(settleDuration)
	failReadsOfFaultyBlock(c.Hosts[c.primary].Disk)
	beforeReturn()
	c.start(c.secondary)
	c.waitUntil(recoveryTimeout, "readmitted", func() bool { return !c.record.Degraded })
	c.runVerify()
}

func TestMissedWriteBesideReadErrorIsNoDamage(t *testing.T) {
	for name, interrupt := range map[string]func(c *scenario){
		"one connection": func(*scenario) {},
		"outage":         func(c *scenario) { c.cutPowerOfBoth(); c.startBothNodes(); c.RunFor(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.readmitWithoutWrite(func() {})
				interrupt(c)
				c.requireLostWriteIsCopied(c.primary)
				c.requireCauses(divergence.ReadError)
			})
		})
	}
}

func TestDamageBesideMissedWriteAndReadErrorIsReported(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.readmitWithoutWrite(func() { c.Hosts[c.secondary].Disk.DamageBlock(coldPath, faultyBlock) })
		require(hasUnrepairedReport(c.reports, c.secondary, divergence.ChecksumMismatch), "the reports are %+v", c.reports)
	})
}
