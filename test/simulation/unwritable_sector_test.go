package simulation

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

// failWritesToFaultyBlock makes faultyBlock damaged and unwritable on the primary, and lets it serve alone after a failed repair.
func (c *scenario) failWritesToFaultyBlock(writeErr error) {
	c.writeColdVolume()
	disk := c.Hosts[c.primary].Disk
	disk.DamageBlock(coldPath, faultyBlock)
	dropWritesToFaultyBlock(disk)
	disk.OnApply = func(path string, op *store.Op) {
		if coversFaultyBlock(path, op, store.Write) {
			op.Err = writeErr
		}
	}
	requireNoError(c.readColdBlock(faultyBlock))
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 5*time.Second)
}

func TestPeerTakesOverFromSoleNodeWithUnwritableSector(t *testing.T) {
	for _, writeErr := range []error{unix.EIO, unix.ENOSPC} {
		t.Run(writeErr.Error(), func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.failWritesToFaultyBlock(writeErr)
				requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock+1, 1))
				c.start(c.secondary)
				c.awaitInSync()
				require(c.getStatus(c.primary).UnrepairedDivergences > 0, "the unwritable block has no unrepaired report")
				requireNoError(c.executeSwitchover(c.primary))
				c.waitUntil(recoveryTimeout, "served by the peer", func() bool {
					return c.getStatus(c.secondary).Serving && c.nodes[c.secondary].attachments[coldVolume] != nil
				})
				c.requireReadable(coldVolume, 0, (faultyBlock+2)*block.Size)
				disk := c.Hosts[c.primary].Disk
				disk.OnApply, disk.RedirectWrite = nil, nil
				c.awaitInSync()
				c.awaitRepairs()
			})
		})
	}
}

func TestUnwritableSectorIsNotServedAfterLossOfReadmittedPeer(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.failWritesToFaultyBlock(unix.EIO)
		goodContent := bytes.Clone(c.Hosts[c.secondary].Disk.GetCurrentBlock(coldPath, faultyBlock))
		term := c.record.Term
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "readmitted", func() bool { return c.record.Term > term })
		c.crash(c.secondary)
		c.RunFor(5 * time.Second)
		require(!c.getStatus(c.primary).Serving || c.readColdBlock(faultyBlock) != nil, "the read of a damaged block has succeeded")
		disk := c.Hosts[c.primary].Disk
		disk.OnApply, disk.RedirectWrite = nil, nil
		c.start(c.secondary)
		c.awaitInSync()
		c.awaitRepairs()
		require(bytes.Equal(disk.GetCurrentBlock(coldPath, faultyBlock), goodContent), "the block lacks the peer's content")
	})
}
