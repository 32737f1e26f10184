package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
)

// In these tests a restore leaves no later state, so the oracle must not rely on what has happened after the backup.

// startRunForRestore returns an idle pair, and a block that guests have written, and whose region is marked.
func startRunForRestore(s *simulation) (*checkedRun, *blockState) {
	s.configure = func(options *pair.Options) { options.VerifyPeriod = 24 * time.Hour }
	r := startCheckedRun(s)
	r.isIdle = true
	r.RunFor(time.Second)
	return r, r.oracle.getBlock(volumeNames[0], r.warmBlocks[0])
}

// restoreUnnoticed returns the primary's metadata to the state of b, and erases every later state.
func (r *checkedRun) restoreUnnoticed(b backup) {
	r.inject(r.cutPower, r.primary)
	r.Witness.Wipe()
	r.restoreMetadata(r.primary, b)
}

// The secondary's log lists a write that it has never completed, so its damaged copy stands as a torn write.
func TestOracleUndoesAcknowledgementAfterBackup(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		saved := r.takeBackup(r.primary)
		r.Hosts[r.secondary].Disk.SetHung(true)
		r.After(10*time.Millisecond, func() { r.inject(r.crash, r.secondary) })
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.RunFor(commitTime)
		r.restoreUnnoticed(saved)
		r.flipBit(r.secondary, b)
		r.requireCorrectOutcome()
	})
}

// A write shortly before the readmission is not yet durable on the secondary. Only a flush after the backup covers it.
func TestOracleUndoesFlushAfterBackup(t *testing.T) {
	forEachSeed(t, rareScenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		r.inject(r.crash, r.secondary)
		r.awaitSoleRole(r.primary, 5*time.Second)
		r.start(r.secondary)
		r.Witness.SetDown(true)
		r.RunFor(2 * time.Second)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.Witness.SetDown(false)
		r.awaitInSync()
		r.RunFor(2 * closeInterval)
		saved := r.takeBackup(r.primary)
		r.inject(r.cutPower, r.secondary)
		requireNoError(r.execute(b.volume, &block.Request{Op: block.OpFlush}))
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.RunFor(commitTime)
		r.restoreUnnoticed(saved)
		r.requireCorrectOutcome()
	})
}
