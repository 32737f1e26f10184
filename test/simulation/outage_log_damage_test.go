package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// The witness loses power with the nodes. The node whose log is damaged may have served alone, so the pair may need an operator.
func TestRackOutageWithOneDamagedLogFile(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		r := startCheckedRun(s)
		r.runRandomDelay()
		r.startBurst()
		r.RunFor(r.DrawDelay(world.Delay{Max: 3 * closeInterval}))
		if r.DrawBool(0.5) {
			r.isIdle = true
			r.RunFor(2 * commitTime)
		}
		r.cutBothPower()
		r.Witness.Restart()
		id := drawElement(s, bothNodes)
		r.damageFiles(id, drawElement(s, []fileDamage{zeroedFile, missingFile, staleFile, truncatedFile}), logPath)
		r.requireCorrectOutcome()
	})
}

// Only the log has the flushed write's record, and the peer is empty. Its zeros must not pass for the required version.
func TestLossOfLogIsNoticed(t *testing.T) {
	runChecked(t, 16, func(r *checkedRun) {
		r.isIdle = true
		indexes := []int64{r.drawColdBlock().index}
		r.executeAll(block.OpZero, r.listMainBlocks(indexes...), func(_ *blockState, err error) { requireNoError(err) })
		r.writeAndFlush()
		r.crash(r.secondary)
		r.requireRecovery()
		r.isIdle = true
		r.RunFor(time.Second)
		r.writeAndFlush(indexes...)
		r.RunFor(commitTime)
		r.cutBothPower()
		kind := drawElement(r.simulation, []fileDamage{zeroedFile, truncatedFile, flippedFile, staleFile})
		r.damageFiles(r.secondary, kind, logPath)
		r.wipeStore(r.primary, true)
	})
}

// The restored peer's older copy matches the checksum in the damaged log.
func TestRollbackOfLogIsNoticed(t *testing.T) {
	runChecked(t, scenarioSeedCount, func(r *checkedRun) {
		r.isIdle = true
		r.crash(r.secondary)
		r.requireRecovery()
		r.isIdle = true
		r.RunFor(2 * settleTime)
		saved := r.takeBackup(r.primary)
		r.writeAndFlush(r.warmBlocks[0])
		r.RunFor(settleTime)
		r.cutBothPower()
		kind := drawElement(r.simulation, []fileDamage{truncatedFile, flippedFile, staleFile})
		r.damageFiles(r.secondary, kind, logPath)
		r.restoreStore(r.primary, saved)
	})
}
