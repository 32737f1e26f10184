package simulation

import (
	"bytes"
	"strings"
	"testing"
	"time"
)

func TestNodeWithoutSuperblocksKeepsDataUntilRejoin(t *testing.T) {
	for name, test := range map[string]struct {
		lostPrefix            string
		startsBeforePromotion bool
	}{
		"start before the promotion":                      {"superblock", true},
		"start after the promotion":                       {"superblock", false},
		"start before the promotion without any metadata": {"", true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.createColdVolume()
				c.excludeSecondary()
				requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
				c.RunFor(writeBackTime)
				c.isIdle = true
				c.cutPower(c.primary)
				disk := c.Hosts[c.primary].Disk
				expected := bytes.Clone(disk.GetCurrentBlock(getImagePath(coldVolume), 0))
				for _, path := range disk.ListPaths() {
					if strings.HasPrefix(path, metadataDirectory+test.lostPrefix) {
						disk.RemoveFile(path)
					}
				}
				if test.startsBeforePromotion {
					c.start(c.primary)
				}
				c.start(c.secondary)
				c.RunFor(time.Second)
				c.forcePromotion(c.secondary)
				if !test.startsBeforePromotion {
					c.RunFor(5 * time.Second)
					c.start(c.primary)
				}
				c.RunFor(20 * time.Second)
				require(bytes.Equal(expected, disk.GetCurrentBlock(getImagePath(coldVolume), 0)), "node %s was overwritten without a rejoin", c.primary)
				c.requireProblems(c.primary, "rejoin --discard-local-writes")
				c.discardLocalWrites(c.primary)
				c.awaitInSync()
				c.requireIdentical(coldVolume, 0, 1)
			})
		})
	}
}
