package simulation

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

// This test shows an open bug: the read of a never written block fails, although both images hold its zeros.
// The oracle does not excuse that, so the test runs without it.
func TestReadOfUncopiedHoleFailsAfterRejoinOfBackup(t *testing.T) {
	const requestBlockCount, writtenBlockCount = 16, returningBlockCount - 16
	imagePath := getImagePath(returningName)
	runScenario(t, func(c *scenario) {
		c.excludeSecondary()
		c.createVolume(returningName, returningBlockCount*block.Size)
		c.isIdle = true
		for first := int64(0); first < writtenBlockCount; first += requestBlockCount {
			requireNoError(c.writeBlocks(c.primary, returningName, first, requestBlockCount))
		}
		c.RunFor(commitTime)
		disk := c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, returningName, 0, 1))
		c.RunFor(commitTime)
		expected := bytes.Clone(disk.GetCurrentBlock(imagePath, 0))
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool {
			return slices.Contains(c.Hosts[c.secondary].Disk.ListPaths(), imagePath) && c.hasCopiedBlock(0)
		}), "the copy has not started after %v", recoveryTimeout)
		c.cutPower(c.primary)
		c.RunFor(time.Second)
		c.stopAndWait(c.secondary)
		require(!c.hasCopiedBlock(writtenBlockCount-1), "the copy ended before the power loss")
		disk.Restore(backup)
		c.promoteSecondary()
		c.startRejoin()
		c.awaitInSync()

		for _, id := range bothNodes {
			require(bytes.Equal(zeroContent, c.Hosts[id].Disk.GetCurrentBlock(imagePath, lastReturningBlock)), "block %d is not zero on node %s", lastReturningBlock, id)
		}
		err := c.readLastReturningBlock()
		require(err != nil, "the read of block %d has succeeded, so this open bug is fixed: require its success here, and remove the known issue", lastReturningBlock)
		require(errors.Is(err, block.ErrIO), "the read of block %d ended with %v", lastReturningBlock, err)

		c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: returningName}, Source: c.primary, AcceptsLoss: true})
		requireNoError(c.readLastReturningBlock())
		c.requireIdentical(returningName, 0, returningBlockCount)
		require(c.hasCopiedBlock(writtenBlockCount-1), "the repair has not restored block %d from the backup", writtenBlockCount-1)
		require(bytes.Equal(expected, disk.GetCurrentBlock(imagePath, 0)), "the backup has replaced the copied block 0")
	})
}
