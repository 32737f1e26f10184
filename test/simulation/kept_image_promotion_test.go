package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"
)

// removeMetadataOfSoleNode cuts the power of a sole primary, and removes its metadata files whose names have one of lostPrefixes.
// It returns the content of a block that only that node has.
func (c *scenario) removeMetadataOfSoleNode(lostPrefixes ...string) []byte {
	c.createColdVolume()
	c.excludeSecondary()
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
	c.RunFor(commitTime)
	c.isIdle = true
	c.cutPower(c.primary)
	disk := c.Hosts[c.primary].Disk
	removeFiles(disk, slices.DeleteFunc(disk.ListPaths(), func(path string) bool {
		return !slices.ContainsFunc(lostPrefixes, func(prefix string) bool { return strings.HasPrefix(path, metadataDirectory+prefix) })
	}))
	return bytes.Clone(disk.GetCurrentBlock(getImagePath(coldVolume), 0))
}

func TestNodeWithoutCatalogKeepsImagesUntilRejoin(t *testing.T) {
	for name, lostPrefixes := range map[string][]string{"all metadata": {""}, "superblocks and catalog": {"superblock", "catalog"}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				expected := c.removeMetadataOfSoleNode(lostPrefixes...)
				c.promoteSecondary()
				c.waitUntil(recoveryTimeout, "promoted at the witness", func() bool { return c.Witness.GetSnapshot().Record.IsForced })
				c.start(c.primary)
				c.RunFor(time.Duration(c.Random.IntN(300)) * time.Millisecond)
				c.cutPower(c.primary)
				c.start(c.primary)
				c.RunFor(20 * time.Second)
				actual := c.Hosts[c.primary].Disk.GetCurrentBlock(getImagePath(coldVolume), 0)
				require(bytes.Equal(expected, actual), "node %s was overwritten without a rejoin", c.primary)
				c.requireProblems(c.primary, "rejoin --discard-local-writes")
				c.discardLocalWrites(c.primary)
				c.awaitInSync()
				c.requireIdentical(coldVolume, 0, 1)
			})
		})
	}
}
