package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

// The check has had several mismatches, so a further one in a part that it has yet to read does not restart it.
func TestRollbackDuringCheckOfDamagedImageIsRepaired(t *testing.T) {
	const spreadBytes, lastIndex = spreadCount * spreadBlocks * block.Size, (spreadCount - 1) * spreadBlocks
	for name, restarts := range map[string]bool{"running": false, "clean restart": true} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 4, func(s *simulation) {
				s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
				c := startScenario(s)
				c.createSpreadVolume()
				id, path := c.primary.Peer(), getImagePath(spreadVolume)
				requireNoError(c.writeBlocks(c.primary, spreadVolume, 1, 4))
				for index := range int64(40) { // The newest writes lie in the first slice, and stay intact.
					requireNoError(c.writeBlocks(c.primary, spreadVolume, 100+index, 1))
				}
				c.RunFor(settleDuration)
				c.crash(id)
				for index := range int64(3) {
					c.Hosts[id].Disk.SetBlock(path, 2+index, zeroContent)
				}
				c.delayDisk(id, 40*time.Millisecond)
				c.start(id)
				c.waitUntil(recoveryTimeout, "partly checked", func() bool {
					return c.getUncheckedBytes(id) > 0 && c.getUncheckedBytes(id) < spreadBytes-2<<30
				})
				for _, index := range []int64{1, 10 * spreadBlocks, lastIndex} {
					c.Hosts[id].Disk.SetBlock(path, index, zeroContent)
				}
				if restarts {
					c.waitUntil(recoveryTimeout, "half checked", func() bool { return c.getUncheckedBytes(id) < spreadBytes/2 })
					c.Hosts[id].Disk.SetBlock(path, lastIndex, c.Hosts[c.primary].Disk.GetCurrentBlock(path, lastIndex))
					c.stopAndWait(id)
					c.start(id)
					c.awaitInSync()
				}
				c.awaitCheckedImages(id)
				c.requireOnDisk("an image that was rolled back", id, spreadVolume, block.Size, block.Size, anyWrite)
				c.requireRecovery(divergence.ChecksumMismatch)
			})
		})
	}
}
