package simulation

import (
	"testing"
	"time"
)

// A few unflushed writes repeat the contents of one block. One node or both lose power, and one then serves beside or without its peer's read errors.
func TestRandomRepeatedContentBeforePowerLoss(t *testing.T) {
	forEachSeed(t, 60, func(s *simulation) {
		r := startCheckedRun(s)
		r.isIdle = true
		r.RunFor(settleTime)
		id, b := drawElement(s, bothNodes), r.drawColdBlock()
		s.repeatRate = 0.8
		r.Witness.SetDown(true) // The peer cannot exclude id.
		for range 2 + s.Random.IntN(2) {
			requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		}
		r.inject(r.cutPower, id)
		if s.DrawBool(0.2) {
			r.inject(r.cutPower, id.Peer())
			r.restart(id.Peer())
			r.RunFor(100 * time.Millisecond)
		}
		r.failReads(id.Peer(), ".img", 1, 25*time.Second)
		r.restart(id)
		r.RunFor(2 * time.Second)
		r.Witness.SetDown(false)
		r.runUntilInSync(20 * time.Second)
		r.inject(r.crash, id.Peer())
		if r.RunUntil(10*time.Second, func() bool { return r.record.Degraded && r.nodes[id].attachments[b.volume] != nil }) {
			_ = r.readBlock(b) // The oracle decides whether it may fail.
		}
		r.requireCorrectOutcome()
	})
}
