package simulation

import (
	"bytes"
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
				expected, disk := c.removeMetadataOfSoleNode(test.lostPrefix), c.Hosts[c.primary].Disk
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
