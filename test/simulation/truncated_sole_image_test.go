package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/checksum"
)

// The truncation makes the whole volume dirty, so nothing shows which checksums of the excluded peer are still valid.
func TestSoleNodeWithTruncatedImageAndNoChecksumsNeedsOneCommand(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) {
			options.VerifyPeriod, options.Checksums = 24*time.Hour, checksum.NewCache(0)
		}
		c := startScenario(s)
		c.writeColdVolume()
		disk, peerDisk := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
		expected := bytes.Clone(peerDisk.GetCurrentBlock(coldPath, faultyBlock))
		c.excludeSecondary()
		c.stopAndWait(c.primary)
		disk.TruncateFile(coldPath, faultyBlock*block.Size)
		for _, path := range c.listMetadataPaths(c.primary) {
			if isChecksumFile(path) {
				disk.ZeroFile(path)
			}
		}
		c.endFaults()
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served without a checksum", faultyBlock)
		require(bytes.Equal(peerDisk.GetCurrentBlock(coldPath, faultyBlock), expected), "the intact copy was overwritten")
		c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: coldVolume}, Source: c.secondary, AcceptsLoss: true})
		c.requireReadable(coldVolume, 0, (faultyBlock+2)*block.Size)
		c.requireIdentical(coldVolume, 0, coldBlockCount)
	})
}
