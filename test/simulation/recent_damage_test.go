package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// Most limits of the design concern damage to blocks with recent writes, which TestRandomFaults rarely combines with an outage of both nodes.
func TestOutageWithDamageToRecentWrites(t *testing.T) { forEachSeed(t, 100, runOutageWithDamage) }

func runOutageWithDamage(s *simulation) {
	r := startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
	r.runRandomDelay()
	r.noteRecovery()
	if s.DrawBool(0.3) {
		r.inject(r.endProcess, drawElement(s, bothNodes))
		r.RunFor(3 * time.Second)
		r.runRandomDelay()
	}
	if s.DrawBool(0.2) {
		r.inject(r.failDisk, drawElement(s, bothNodes))
	}
	r.burst(4)
	r.RunFor(time.Duration(r.Random.Int64N(int64(drawElement(s, []time.Duration{time.Millisecond, 20 * time.Millisecond})))))
	r.inject(r.failBothNodes, drawElement(s, bothNodes))
	if s.DrawBool(0.6) {
		r.inject(r.damageRandomLog, drawElement(s, bothNodes))
	}
	for range 1 + s.Random.IntN(3) {
		b := drawElement(s, r.oracle.blocks[drawElement(s, volumeNames)])
		drawElement(s, []func(block.NodeID, *blockState){r.flipBit, r.markUnreadable})(drawElement(s, bothNodes), b)
	}
	if s.DrawBool(0.5) {
		r.inject(r.restart, drawElement(s, bothNodes))
		r.runRandomDelay()
	}
	if id := drawElement(s, bothNodes); s.DrawBool(0.2) {
		r.promoteAndRead(id)
	}
	r.requireCorrectOutcome()
}

// promoteAndRead serves every block from id alone, by `promote --force` if that is necessary, and then lets its peer rejoin.
func (r *checkedRun) promoteAndRead(id block.NodeID) {
	r.healAll(id)
	r.stopAndWait(id.Peer())
	r.restart(id)
	r.RunFor(operatorDelay)
	if !r.getStatus(id).Serving {
		r.promote(id)
	}
	r.awaitSoleRole(id, operatorDelay)
	r.executeAll(block.OpRead, r.oracle.allBlocks, func(*blockState, error) {})
	r.rejoinDivergedNode(id.Peer())
}

// damageRandomLog damages the log of the stopped node id.
func (r *checkedRun) damageRandomLog(id block.NodeID) {
	r.damageFiles(id, drawElement(r.simulation, []fileDamage{flippedFile, truncatedFile, zeroedFile, missingFile, staleFile}), logPath)
}

// A log that is cut short or old must not pass for the current one, since the excluded peer would then undo acknowledged writes.
func TestSurvivorLosesPowerAndTwoOfItsFilesGoBack(t *testing.T) {
	runChecked(t, 40, func(r *checkedRun) {
		r.degrade()
		r.burst(8)
		r.runRandomDelay()
		r.backups[r.primary] = []backup{r.takeBackup(r.primary)}
		r.burst(8)
		r.runRandomDelay()
		r.cutPower(r.primary)
		paths := r.listMetadataPaths(r.primary)
		path := drawElement(r.simulation, slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !slices.Contains(paths, getTwinPath(path)) }))
		r.damageFiles(r.primary, drawElement(r.simulation, []fileDamage{truncatedFile, staleFile}), path, getTwinPath(path))
	})
}
