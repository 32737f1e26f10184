package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/metadata"
	"twindisk/test/simulation/world"
)

// A sole node creates a volume, and loses power while only its group log holds a write. Its catalog then lacks that volume.
func TestAdoptedImageHasPayloadsOfUnlistedVolume(t *testing.T) {
	for name, test := range map[string]struct {
		isRestored, isTorn, isFullAtPromotion bool
	}{
		"lost catalog":               {},
		"restored catalog":           {isRestored: true},
		"torn write-back":            {isTorn: true},
		"full disk at the promotion": {isFullAtPromotion: true},
	} {
		t.Run(name, func(t *testing.T) {
			runDegraded(t, func(c *scenario, survivor block.NodeID) {
				c.enablePayloads()
				disk := c.Hosts[survivor].Disk
				backup := disk.TakeSnapshot()
				c.createColdVolume()
				disk.Faults = imageFaults["full disk"]
				requireNoError(c.writeBlocks(survivor, coldVolume, 0, 1))
				expected := make([]byte, block.Size)
				fillStamp(expected, c.lastStamp)
				c.cutPower(survivor)
				for _, path := range []string{catalogPath, catalogPath + metadata.MirrorSuffix} {
					if disk.RemoveFile(path); test.isRestored {
						disk.RestoreFile(backup, path)
					}
				}
				if test.isTorn {
					disk.SetBlock(coldPath, 0, append(bytes.Clone(expected[:block.SectorSize]), make([]byte, block.Size-block.SectorSize)...))
				}
				if !test.isFullAtPromotion {
					disk.Faults = world.DiskFaults{}
				}
				c.start(survivor)
				c.RunFor(time.Second)
				requireNoError(c.runCommand(survivor, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
				if test.isFullAtPromotion {
					requireErrorText(c.adoptImage(survivor), "lacks writes that the group log keeps")
					disk.Faults = world.DiskFaults{}
				} else {
					require(bytes.Equal(disk.GetDurableBlock(coldPath, 0), expected), "the image lacks the logged write after the promotion")
				}
				requireNoError(c.adoptImage(survivor))
				require(bytes.Equal(disk.GetDurableBlock(coldPath, 0), expected), "the adopted image lacks the logged write")
			})
		})
	}
}
