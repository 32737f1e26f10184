package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// The secondary has lost the result of its sync, and cannot read its copy. The primary's restore then equals a power loss before the flush.
func TestOracleUndoesFlushThatOnlyRestoredNodeKnew(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		saved := r.takeBackup(r.primary)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		requireNoError(r.execute(b.volume, &block.Request{Op: block.OpFlush}))
		r.cutPower(r.secondary)
		r.RunFor(2 * commitTime)
		r.cutPower(r.primary)
		r.restoreStore(r.primary, saved)
		r.failReads(r.secondary, ".img", 1, 5*time.Second)
		r.startBothAndAwaitSync()
		r.requireCorrectOutcome()
	})
}

// The new disk has received every block, but the witness has yet to list it.
func TestOracleAllowsUnlistedWriteAfterOutageBeforeRejoin(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		b := r.oracle.getBlock(volumeNames[0], r.warmBlocks[0])
		r.inject(r.cutPower, r.secondary)
		r.Witness.SetReachable(r.primary, false)
		r.wipeStore(r.secondary, true)
		r.start(r.secondary)
		r.RunFor(15 * time.Second)
		r.cutBothPower()
		r.flipBit(nodeA, b)
		r.flipBit(nodeB, b)
	})
}
