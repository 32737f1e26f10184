package simulation

import (
	"testing"
	"time"
)

// In these tests a node returns to a degraded period in which it was listed alone, and no later state remains.

func (r *checkedRun) excludeSecondary() {
	r.inject(r.crash, r.secondary)
	r.awaitSoleRole(r.primary, 5*time.Second)
	r.RunFor(2 * time.Second)
}

func TestOracleAllowsUnnoticedRestoreOfExcludedNode(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		r.excludeSecondary()
		saved := r.takeBackup(r.primary)
		r.start(r.secondary)
		for range 2 { // Each confirmation raises the term by more than the restored node will.
			r.awaitInSync()
			r.cutBothPower()
			r.Witness.Restart()
			r.restartAll(r.primary)
		}
		r.awaitInSync()
		r.inject(r.cutPower, r.primary)
		r.awaitSoleRole(r.secondary, 10*time.Second)
		requireNoError(r.writeBlocks(r.secondary, b.volume, b.index, 1))
		r.inject(r.cutPower, r.secondary)
		r.Witness.Wipe()
		r.restoreStore(r.primary, saved)
		r.wipeStore(r.secondary, true)
		r.requireCorrectOutcome()
	})
}

// The damage hits the same file twice, but only bytes that the node does not need.
func TestOracleKeepsRestoreAfterHarmlessDamage(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		r.excludeSecondary()
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		saved := r.takeBackup(r.primary)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.RunFor(commitTime)
		r.inject(r.crash, r.primary)
		r.Witness.Wipe()
		r.restoreMetadata(r.primary, saved)
		r.oracle.noteMetadataDamage(r.primary, 0, listSuperblockPaths()...)
		r.inject(r.cutPower, r.primary)
		r.requireCorrectOutcome()
	})
}
