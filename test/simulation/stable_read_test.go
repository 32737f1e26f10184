package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

// A write tears on the primary's failing disk, and succeeds on the node that is being resynced, which cannot take over.
func TestReadReturnsNoVersionThatOnlyExcludedNodeHolds(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeColdVolume()
		c.isIdle = true
		c.startLongResync(10)
		c.delayDisk(c.secondary, 20*time.Millisecond)
		disk := c.Hosts[c.primary].Disk
		previous := slices.Clone(disk.GetCurrentBlock(coldPath, faultyBlock))
		disk.OnApply = func(path string, op *store.Op) {
			if coversFaultyBlock(path, op, store.Write) {
				start := faultyBlock*block.Size - op.Offset
				disk.SetBlock(coldPath, faultyBlock, slices.Concat(op.Data[start:][:block.SectorSize], previous[block.SectorSize:]))
				op.Err = unix.EIO
			}
		}
		require(c.writeBlocks(c.primary, coldVolume, faultyBlock, 16) != nil, "the write has succeeded")
		require(c.record.Degraded, "the resync has ended too early")
		first, isFirstRead := c.readFaultyBlock()
		c.crash(c.secondary)
		c.awaitSoleRole(c.primary, recoveryTimeout)
		second, isSecondRead := c.readFaultyBlock()
		require(isSecondRead, "the sole node does not serve its torn write")
		require(!isFirstRead || bytes.Equal(first, second), "block %d has changed without a write", faultyBlock)
	})
}

func (c *scenario) readFaultyBlock() (content []byte, isRead bool) {
	a, isDone := c.nodes[c.primary].attachments[coldVolume], false
	request := &block.Request{Op: block.OpRead, Offset: faultyBlock * block.Size, Length: block.Size}
	observed := *a
	observed.Device = readObserver{a.Device, func() { content, isRead, isDone = slices.Clone(request.Data), request.Err == nil, true }}
	a.Executor.Post(func() { c.submit(&observed, request, func() {}) })
	require(c.RunUntil(recoveryTimeout, func() bool { return isDone }), "a read was never answered")
	return content, isRead
}
