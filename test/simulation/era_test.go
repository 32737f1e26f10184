package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/storage/format4/writelog"
)

// skipToEndOfEra leaves remainingCount positions in the era of each volume that node id exports, as billions of writes would.
func (s *simulation) skipToEndOfEra(id block.NodeID, remainingCount writelog.Position) {
	if !s.isUp(id) {
		return
	}
	for _, name := range volumeNames {
		if a := s.nodes[id].attachments[name]; a != nil {
			a.Executor.Post(func() {
				local := a.Device.(*replication.Volume).Replica
				if position := local.GetPosition().GetNextEra() - remainingCount; position > local.GetPosition() && local.HasRoom() {
					local.Reach(position)
				}
			})
		}
	}
}

func TestConnectionIsRenewedBeforeItsEraEnds(t *testing.T) {
	runScenario(t, func(c *scenario) {
		volume := c.nodes[c.primary].attachments[volumeNames[0]].Device.(*replication.Volume)
		linkCount, term := volume.CountLinks(), c.record.Term
		c.skipToEndOfEra(c.primary, 40)
		for range 50 {
			requireNoError(c.execute(volumeNames[0], &block.Request{Op: block.OpWrite, Length: block.Size}))
		}
		require(volume.CountLinks() > linkCount, "the writes of one connection are in two eras")
		c.awaitInSync()
		require(c.record.Term == term && c.errorCount == 0, "the term went from %d to %d, with %d failed requests", term, c.record.Term, c.errorCount)
		c.requireRecovery()
	})
}

func TestRandomFaultsAtTheEndOfAnEra(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		r := startCheckedRun(s)
		var steps []fault
		for _, step := range r.drawSteps([]fault{
			r.crash, r.crashAndRestart, r.cutPower, r.stop, r.failBothNodes, r.restart, r.restart, r.healAll,
			func(block.NodeID) { r.Network.ResetRandomConnection() },
		}) {
			steps = append(steps, func(id block.NodeID) {
				remainingCount := writelog.Position(1 + r.Random.IntN(8))
				if !r.record.Degraded || r.isRunning(r.record.Primary.Peer()) {
					remainingCount += writelog.EraReserve // Only the writes of a sole node reach the reserve.
				}
				r.skipToEndOfEra(r.record.Primary, remainingCount)
				r.burst(4)
				r.RunFor(time.Duration(r.Random.Int64N(int64(2 * time.Millisecond))))
				step(id)
			})
		}
		r.runSteps(steps)
	})
}
