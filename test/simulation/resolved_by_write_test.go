package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/pair"
)

// A write ends the last unreadable block after an outage. Damage after the next one must not pass as a tear.
func TestWriteToUnreadableBlockOutlivesCrash(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 24 * time.Hour }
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
