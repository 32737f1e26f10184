package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// loseUnflushedWriteOnBothNodes returns once the pair is in sync, while the peer of rejected cannot read the block.
func (c *scenario) loseUnflushedWriteOnBothNodes(rejected block.NodeID) {
	c.createColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
	c.RunFor(settleDuration)
	oldContent := c.Hosts[rejected].Disk.GetCurrentBlock(coldPath, faultyBlock)
	requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
	c.RunFor(commitTime)
	nodes := []block.NodeID{rejected, rejected.Peer()}
	c.cutPowerOfBoth()
	// noteLostCache does not cover coldVolume. The flushed write stays required.
	writes := c.histories[coldVolume][faultyBlock*sectorsPerBlock]
	writes[len(writes)-1].isSaved = false
	for _, node := range nodes {
		c.Hosts[node].Disk.SetBlock(coldPath, faultyBlock, oldContent)
	}
	failReadsOfFaultyBlock(c.Hosts[rejected.Peer()].Disk)
	for _, node := range nodes {
		c.start(node)
	}
	c.RunFor(20 * time.Second)
	require(!c.record.Degraded, "the pair has the record %+v", c.record)
	require(c.readColdBlock(faultyBlock) != nil, "block %d was served while a copy was unreadable", faultyBlock)
}

func TestFlushedVersionStandsIfNoNodeHasUnflushedWrite(t *testing.T) {
	for name, isRestarted := range map[string]bool{"survivor keeps running": false, "survivor restarts": true} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, rejected block.NodeID) {
				c.loseUnflushedWriteOnBothNodes(rejected)
				c.crash(rejected.Peer())
				c.awaitSoleRole(rejected, recoveryTimeout)
				require(c.readColdBlock(faultyBlock) != nil, "node %s has served block %d, of which its peer may hold a later write", rejected, faultyBlock)
				if isRestarted {
					c.RunFor(settleDuration)
					c.crash(rejected)
					c.start(rejected)
					c.awaitSoleRole(rejected, recoveryTimeout)
					require(c.readColdBlock(faultyBlock) != nil, "node %s has served block %d after its restart", rejected, faultyBlock)
				}
				c.requireLostWriteIsCopied(rejected.Peer())
			})
		})
	}
}
