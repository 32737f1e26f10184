package simulation

import (
	"bytes"
	"testing"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

const returningSize = returningBlockCount * block.Size

// runWithDirtyVolume runs script once the secondary has missed a write to each block of a volume. That write has repeated
// the content of the blocks from firstEqual on.
func runWithDirtyVolume(t *testing.T, firstEqual int64, script func(c *scenario)) {
	const requestBlockCount = 16
	forEachSeed(t, 1, func(s *simulation) {
		c := &scenario{injector: &injector{guests: startWithIdleGuests(s)}, primary: nodeA, secondary: nodeB}
		c.createVolume(returningName, returningSize)
		stamp := c.lastStamp
		c.fillReturningVolume()
		c.stopAndWait(c.secondary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		for first := int64(0); first < returningBlockCount; first += requestBlockCount {
			if first == firstEqual {
				c.lastStamp = stamp + uint64(first/requestBlockCount)
			}
			requireNoError(c.writeBlocks(c.primary, returningName, first, requestBlockCount))
		}
		script(c)
		c.requireIdentical(returningName, 0, returningBlockCount)
	})
}

func TestResyncTargetReadsFewOfItsMissedWrites(t *testing.T) {
	runWithDirtyVolume(t, returningBlockCount, func(c *scenario) {
		readBytes := 0
		c.Hosts[c.secondary].Disk.Observer = func(path string, op *store.Op) {
			if op.Kind == store.Read && path == getImagePath(returningName) {
				readBytes += len(op.Data)
			}
		}
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "copied", func() bool { return c.getStatus(c.primary).Resync.CopiedBytes >= returningSize })
		require(readBytes < returningSize/2, "the target has read %d of %d bytes", readBytes, returningSize)
		c.awaitInSync()
	})
}

func TestResyncCopiesNoDirtyBlockOfEqualImages(t *testing.T) {
	runWithDirtyVolume(t, 0, func(c *scenario) {
		c.start(c.secondary)
		c.awaitInSync()
		copiedBytes := c.getStatus(c.primary).Resync.CopiedBytes
		require(copiedBytes == 0, "the resync has copied %d bytes", copiedBytes)
	})
}

// The last chunk follows so many different ones that the target is not expected to read it.
func TestResyncTargetIsReadBesideDamagedSource(t *testing.T) {
	runWithDirtyVolume(t, returningBlockCount-16, func(c *scenario) {
		disk, path := c.Hosts[c.primary].Disk, getImagePath(returningName)
		expected := bytes.Clone(disk.GetCurrentBlock(path, lastReturningBlock))
		disk.DamageBlock(path, lastReturningBlock)
		c.start(c.secondary)
		c.awaitInSync()
		require(bytes.Equal(disk.GetCurrentBlock(path, lastReturningBlock), expected), "the source's block is not repaired")
		for _, report := range c.reports {
			require(report.Cause == divergence.ChecksumMismatch && report.Repaired, "the reports are %v", c.reports)
		}
	})
}
