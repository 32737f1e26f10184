package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// The witness loses power with the nodes. One damaged log file then needs an operator only if it alone held the last records.
func TestRackOutageWithOneDamagedLogFile(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		r := startCheckedRun(s)
		r.runRandomDelay()
		r.startBurst()
		r.RunFor(r.DrawDelay(world.Delay{Max: 3 * commitInterval}))
		isCommitted := r.DrawBool(0.5)
		if isCommitted {
			r.isIdle = true
			r.RunFor(2 * commitTime)
		}
		r.cutBothPower()
		r.Witness.Restart()
		id := drawElement(s, bothNodes)
		paths := slices.DeleteFunc(r.listMetadataPaths(id), func(path string) bool { return !strings.HasSuffix(path, ".log") })
		r.damageFiles(id, drawElement(s, []fileDamage{zeroedFile, missingFile, staleFile, truncatedFile}), drawElement(s, paths))
		r.requireCorrectOutcome()
		require(!isCommitted || !r.oracle.hasForcedPromotion, "the pair needed an operator, although the group log had every record")
	})
}

// Only the first files have the flushed write's record, and the peer is empty. Its zeros must not pass for the required version.
func TestLossOfBothFirstLogFilesIsNoticed(t *testing.T) {
	runChecked(t, 16, func(r *checkedRun) {
		r.isIdle = true
		indexes := []int64{r.drawColdBlock().index}
		r.executeAll(block.OpZero, indexes, func(_ string, request *block.Request) { requireNoError(request.Err) })
		r.writeAndFlush()
		r.crash(r.secondary)
		r.requireRecovery()
		r.isIdle = true
		r.RunFor(time.Second)
		r.writeAndFlush(indexes...)
		r.RunFor(commitTime)
		r.cutBothPower()
		kind := drawElement(r.simulation, []fileDamage{zeroedFile, truncatedFile, flippedFile, staleFile})
		for _, path := range r.listMetadataPaths(r.secondary) {
			if isLog(path) {
				r.damageFiles(r.secondary, kind, path)
			}
		}
		r.wipeStore(r.primary, true)
	})
}

// The superblock bounds what both first files have committed. Otherwise the restored peer's older copy would match the required checksum.
func TestRollbackOfBothFirstLogFilesIsNoticed(t *testing.T) {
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
		r.damageFiles(r.secondary, kind, slices.DeleteFunc(r.listMetadataPaths(r.secondary), func(path string) bool { return !isLog(path) })...)
		r.restoreStore(r.primary, saved)
	})
}
