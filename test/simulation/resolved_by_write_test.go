package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/pair"
)

// A write, and no comparison, ends the last marked block. A replay must not reopen the regions, or damage would pass for an unlisted write.
func TestWriteThatEndsMarkedRegionsOutlivesCrash(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod, options.StateInterval = 24*time.Hour, time.Hour }
		r := startCheckedRun(s)
		r.isIdle = true
		r.RunFor(settleTime)
		r.cutBothPower()
		unreadable, b := r.oracle.getBlock(volumeNames[0], r.warmBlocks[0]), r.oracle.getBlock(volumeNames[0], r.coldBlocks[0])
		r.markUnreadable(nodeA, unreadable)
		r.markUnreadable(nodeB, unreadable)
		r.startBothAndAwaitSync()
		r.RunFor(20 * time.Second)
		r.writeAndFlush(unreadable.index)
		r.waitUntil(recoveryTimeout, "checked", r.isChecked)
		r.RunFor(settleTime)
		r.noteRecovery()
		r.crash(r.record.Primary)
		r.cutPower(r.record.Primary.Peer())
		r.flipBit(nodeA, b)
		r.flipBit(nodeB, b)
		r.requireCorrectOutcome()
	})
}
