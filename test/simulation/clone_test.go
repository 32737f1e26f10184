package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
)

// A copy takes over from a paused sole node, and gets in sync with the peer. That pair needs no witness.
func TestReplacedOriginalNeverServesBesideCloneAndPeer(t *testing.T) {
	for name, isEmptied := range map[string]bool{"restored": false, "emptied": true} {
		t.Run(name, func(t *testing.T) {
			runDegraded(t, func(c *scenario, id block.NodeID) {
				// The original runs on a further host, because only the node's own host reaches the peer.
				c.isIdle = true
				c.stopAndWait(id)
				c.Hosts[id].PowerOff()
				onExport := c.onExport
				c.Witness.IsReachableFromClones, c.onExport = true, func(*attachment) {}
				original := c.startOn(c.Hosts[id].Clone())
				isOriginalServing := func() bool { return original.isStarted && original.pair.GetStatus().Serving }
				require(c.RunUntil(2*membership.WitnessLeaseDuration, isOriginalServing), "the original did not acquire the lease")
				c.RunFor(time.Duration(c.Random.Int64N(int64(3 * time.Second))))
				original.process.Pause()
				c.RunFor(time.Second)
				backup := c.Witness.GetSnapshot()
				if isEmptied {
					backup = membership.Snapshot{}
				}

				c.Hosts[id].Disk.Restore(original.process.Host.Disk.TakeSnapshot())
				c.isIdle, c.onExport = false, onExport
				c.startBothNodes()
				c.Witness.SetReachable(nodeA, false)
				c.Witness.SetReachable(nodeB, false)
				c.Witness.Restore(backup)
				original.process.Resume()
				c.RunFor(time.Second) // Its status dates from before the pause.
				require(!c.RunUntil(3*membership.WitnessLeaseDuration, isOriginalServing), "the original serves beside its copy")
				requireNoError(c.writeBlocks(id, volumeNames[0], 0, areaBlocks))

				c.requireRecovery(divergence.ForcedPromotion) // The original reports its own blocks with that cause.
				c.waitUntil(3*time.Second, "diverged", func() bool { return original.pair.GetStatus().Replica == membership.Diverged })
			})
		})
	}
}
