package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// startUnfinishedResync starts both nodes, and waits until the primary exports coldVolume. The secondary's slow reads delay the end of the resync.
func (c *scenario) startUnfinishedResync() {
	c.Hosts[c.secondary].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if path == coldPath && op.Kind == store.Read && c.getStatus(c.primary).Resync.Running {
			return 4 * time.Second
		}
		return 0
	}
	c.start(c.primary)
	c.start(c.secondary)
	c.awaitPrimaryExport(coldVolume)
}

// flushDuringResync requires that a flush succeeds before the end of the resync, and that block 0 of the primary's image then holds expected.
func (c *scenario) flushDuringResync(expected []byte) {
	requireNoError(c.executeOn(c.primary, coldVolume, &block.Request{Op: block.OpFlush}))
	require(c.getStatus(c.primary).Resync.Running, "the resync has ended before the flush")
	require(bytes.Equal(c.Hosts[c.primary].Disk.GetDurableBlock(coldPath, 0), expected), "the image lacks a flushed write")
}

// A sole node retains the payloads of a truncated image, in which the write-back of one was torn.
func TestFlushWritesRetainedPayloadOverTornBlock(t *testing.T) {
	for name, endProcess := range map[string]func(c *scenario){
		"power loss": func(c *scenario) { c.cutPower(c.primary) },
		"crash":      func(c *scenario) { c.crash(c.primary) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				content, disk := c.degradeAndWriteUnflushed(), c.Hosts[c.primary].Disk
				endProcess(c)
				c.tearFirstBlock(content)
				tornContent := slices.Clone(disk.GetDurableBlock(coldPath, 0))
				disk.TruncateFile(coldPath, (coldBlockCount-1)*block.Size)
				c.startUnfinishedResync()
				c.flushDuringResync(content)
				require(disk.ContainsBytes(quarantineDirectory, tornContent), "the quarantine lacks the overwritten content")
				c.Hosts[c.secondary].Disk.GetExtraDelay = nil
				c.awaitInSync()
				c.requireReport(divergence.Unverified)
				c.requireFirstBlock(content)
			})
		})
	}
}

// The flush writes the payload over other content in a substitute for the image. The image that returns gets it too.
func TestReturningImageGetsPayloadThatWasFlushedToSubstitute(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const originalPath = "/volumes/original"
		content, disk := c.degradeAndWriteUnflushed(), c.Hosts[c.primary].Disk
		c.cutPower(c.primary)
		disk.SetBlock(coldPath, 0, zeroContent)
		disk.TruncateFile(originalPath, 0)
		disk.ExchangeFiles(coldPath, originalPath)
		c.tearFirstBlock(content)
		c.acceptImage(c.primary, coldPath)
		c.startUnfinishedResync()
		c.flushDuringResync(content)
		c.cutPower(c.primary)
		disk.ExchangeFiles(coldPath, originalPath)
		c.acceptImage(c.primary, coldPath)
		c.Hosts[c.secondary].Disk.GetExtraDelay = nil
		c.start(c.primary)
		c.awaitInSync()
		c.requireFirstBlock(content)
	})
}
