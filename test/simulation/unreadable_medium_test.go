package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// A read error says nothing about an image's identity, and `volume accept-image` would give up its bytes.
func TestUnreadableImageIsNotTakenForForeignOne(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		for _, host := range s.Hosts {
			host.Disk.HasSeparateImages = true
		}
		r := startCheckedRun(s)
		blocks := listSpacedBlocks(300, 4000)
		r.oracle.trackBlocks(blocks)
		r.writeAndFlush(blocks...)
		r.cutBothPower()
		r.failReads(r.secondary, ".img", 1, 5*time.Second)
		r.start(r.secondary)
		r.RunFor(3 * time.Second)
		message := fmt.Sprint(r.nodes[r.secondary].startErr)
		require(!strings.Contains(message, "accept-image"), "the start has failed with: %s", message)
		r.requireCorrectOutcome()
	})
}
