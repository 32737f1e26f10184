package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// The disk hangs during a scan's read of one block, fails it, and recovers. That block is the only good copy.
func TestBlockIsReadAgainAfterOneSlowFailure(t *testing.T) {
	for name, isPrimary := range map[string]bool{"primary": true, "secondary": false} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2, func(s *simulation) {
				s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
				c := startScenario(s)
				c.writeColdVolume()
				requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
				c.RunFor(settleDuration)
				id := map[bool]block.NodeID{true: c.primary, false: c.secondary}[isPrimary]
				disk, isReading := c.Hosts[id].Disk, false
				disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
					if isReading || !coversFaultyBlock(path, op, store.Read) {
						return 0
					}
					isReading = true
					disk.Faults.ReadErrorRate, disk.Faults.PathSuffix = 1, coldPath
					return 4 * time.Second
				}
				n := c.nodes[c.primary]
				n.run(func(t *task.Task) error {
					scope := admin.Scope{Volume: coldVolume, Offset: faultyBlock * block.Size, Length: block.Size}
					_, err := n.pair.RunVerify(t, scope, admin.Operation{})
					return err
				}, func(error) {})
				require(c.RunUntil(2*time.Minute, func() bool { return isReading }), "no scan has read the block")
				c.RunFor(4100 * time.Millisecond)
				disk.Faults.ReadErrorRate = 0

				c.Hosts[id.Peer()].Disk.DamageBlock(coldPath, faultyBlock)
				requireBlockReport(c.runVerify().Divergences, faultyBlock, divergence.ChecksumMismatch, id.Peer(), true)
				c.requireRecovery(divergence.ChecksumMismatch, divergence.ReadError)
			})
		})
	}
}
