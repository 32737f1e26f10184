package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

// Each test here undoes the last acknowledged write to block 0 of coldVolume, during a power loss.

func (c *scenario) undoColdWrite(ids ...block.NodeID) {
	for _, id := range ids {
		c.cutPower(id)
	}
	for _, id := range ids {
		c.Hosts[id].Disk.SetBlock(coldPath, 0, nil)
	}
}

func (c *scenario) requireColdReport(cause divergence.Cause) {
	c.waitUntil(recoveryTimeout, "reported as "+string(cause), func() bool {
		return slices.ContainsFunc(c.reports, func(report divergence.Report) bool {
			return report.Cause == cause && report.Volume == coldVolume && report.FirstBlock == 0 && report.BlockCount == 1
		})
	})
}

func TestUndoneDegradedWriteIsNeverServed(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		c.undoColdWrite(c.primary)
		c.start(c.primary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		require(c.readColdBlock(0) != nil, "the previous version of an acknowledged write was served")
		c.requireColdReport(divergence.NoGoodCopy)
	})
}

func (c *scenario) undoFlushedWriteOnBothNodes() {
	c.createColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
	requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
	require(!bytes.Equal(c.Hosts[c.primary].Disk.GetDurableBlock(coldPath, 0), zeroContent), "the write is not durable")
	c.undoColdWrite(nodeA, nodeB)
}

func TestUndoneFlushedWriteIsReported(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.undoFlushedWriteOnBothNodes()
		c.endFaults()
		c.requireColdReport(divergence.NoGoodCopy)
		require(c.readColdBlock(0) != nil, "the previous version of a flushed write was served")
	})
}

func TestPromotedNodeNeverServesUndoneFlushedWrite(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.undoFlushedWriteOnBothNodes()
		c.start(c.primary)
		c.RunFor(5 * time.Second)
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
		c.awaitSoleRole(c.primary, recoveryTimeout)
		require(c.readColdBlock(0) != nil, "the previous version of a flushed write was served")
		c.requireColdReport(divergence.NoGoodCopy)
	})
}

// Without the close entry on the secondary, the damage would pass as a torn write.
func TestFlushClosesRecordOnSecondary(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
		c.crash(c.secondary)
		c.cutPower(c.primary)
		c.Hosts[c.secondary].Disk.SetBlock(coldPath, 0, bytes.Repeat([]byte{0xDA}, block.Size))
		c.start(c.secondary)
		c.awaitSoleRole(c.secondary, recoveryTimeout)
		c.waitUntil(recoveryTimeout, "exported", func() bool { return c.nodes[c.secondary].attachments[coldVolume] != nil })
		err := c.executeOn(c.secondary, coldVolume, &block.Request{Op: block.OpRead, Length: block.Size})
		require(err != nil, "the read has succeeded, although no copy holds the flushed write")
	})
}
