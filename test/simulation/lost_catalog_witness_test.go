package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

func (c *scenario) removeCatalogFiles(id block.NodeID) {
	for _, suffix := range []string{"", mirrorSuffix} {
		c.Hosts[id].Disk.RemoveFile(metadataDirectory + "catalog" + suffix)
	}
}

func TestPairServesAfterOutageWithWitnessAndLossOfOneCatalog(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.writeColdVolume()
		c.cutPowerOfBoth()
		c.Witness.Restore(c.Witness.GetSnapshot())
		c.removeCatalogFiles(faultyNode)
		c.startBothAndAwaitSync()
		requireNoError(c.readColdBlock(faultyBlock))
		c.requireRecovery()
	})
}

// Only the volume's own metadata shows that the secondary has served alone.
func TestLostCatalogDoesNotHideForgottenExclusion(t *testing.T) {
	for name, removesState := range map[string]bool{"intact state files": false, "lost state files": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeColdVolume()
				c.cutPower(c.primary)
				disk := c.Hosts[c.secondary].Disk
				backup, witnessBackup := disk.TakeSnapshot(), c.Witness.GetSnapshot()
				c.awaitSoleServer(c.secondary, recoveryTimeout)
				requireNoError(c.writeBlocks(c.secondary, coldVolume, 0, 1))
				c.RunFor(commitTime)
				c.cutPower(c.secondary)
				c.Witness.Restore(witnessBackup)
				for _, path := range disk.ListPaths() {
					if strings.Contains(path, "superblock") {
						disk.RestoreFile(backup, path)
					} else if removesState && strings.Contains(path, ".checkpoint") {
						disk.RemoveFile(path)
					}
				}
				c.removeCatalogFiles(c.secondary)
				c.start(nodeA)
				c.start(nodeB)
				require(!c.RunUntil(40*time.Second, func() bool { return c.getStatus(nodeA).Serving || c.getStatus(nodeB).Serving }), "a node serves without an operator")
				c.requireProblems(c.secondary, "must learn from the witness")
			})
		})
	}
}
