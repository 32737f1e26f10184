package simulation

import (
	"testing"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// durableRequests lists the requests whose success promises that a sole node's image holds the logged blocks.
var durableRequests = map[string]block.Request{
	"flush":     {Op: block.OpFlush},
	"FUA write": {Op: block.OpWrite, Length: loggedBlockCount * block.Size, FUA: true},
}

func TestSoleImageHoldsWriteWhenFlushEnds(t *testing.T) {
	for name, request := range durableRequests {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.logColdWrite(world.DiskFaults{})
				requireNoError(c.execute(coldVolume, new(request)))
				c.requireColdWriteInImage()
			})
		})
	}
}

func TestSoleFlushFailsUntilImageHoldsWrite(t *testing.T) {
	for name, faults := range imageFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.logColdWrite(faults)
				for range 2 {
					require(c.execute(coldVolume, &block.Request{Op: block.OpFlush}) != nil, "the flush has succeeded, although the image lacks a write")
				}
				c.requireColdWriteReadable()
				c.Hosts[c.primary].Disk.Faults = world.DiskFaults{}
				requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
				c.requireColdWriteInImage()
			})
		})
	}
}

// A failed flush that ended the connection would keep the resync from ending.
func TestPeerTakesOverFromSoleNodeWhoseFlushesFail(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(imageFaults["failed writes"])
		c.start(c.secondary)
		for deadline := c.Now() + recoveryTimeout; c.record.Degraded && c.record.Primary == c.primary; {
			require(c.Now() < deadline, "the peer was not readmitted")
			require(c.executeOn(c.primary, coldVolume, &block.Request{Op: block.OpFlush}) != nil, "the flush has succeeded, although the image lacks a write")
		}
		c.awaitSoleServer(c.secondary, recoveryTimeout)
		c.requireOnDisk("a logged write", c.secondary, coldVolume, 0, loggedBlockCount*block.Size, true, anyWrite)
	})
}
