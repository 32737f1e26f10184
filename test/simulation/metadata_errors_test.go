package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

func TestWriteErrorOfEachMetadataFileIsCounted(t *testing.T) {
	for _, suffix := range []string{"/superblock", "/superblock.mirror", logPath, ".checksums"} {
		t.Run(suffix, func(t *testing.T) {
			forEachSeed(t, scenarioSeedCount, func(s *simulation) {
				// With a cache, these few checksums would never be written to their files.
				s.configure = func(options *pair.Options) { options.Checksums = checksum.NewCache(0) }
				c, faultyNode := startScenario(s), bothNodes[s.seed%2]
				getErrorCount := func(id block.NodeID) int64 { return c.getStatus(id).Counters.DiskErrors }
				require(getErrorCount(faultyNode) == 0, "a healthy disk has %d errors", getErrorCount(faultyNode))
				c.Hosts[faultyNode].Disk.Faults = world.DiskFaults{PathSuffix: suffix, WriteErrorRate: 1}
				c.waitUntil(time.Minute, "counted", func() bool { return getErrorCount(faultyNode) > 0 })
				require(getErrorCount(faultyNode.Peer()) == 0, "the healthy peer has %d errors", getErrorCount(faultyNode.Peer()))
			})
		})
	}
}
