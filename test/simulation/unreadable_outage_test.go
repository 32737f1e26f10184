package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// After an outage under load, one node may have lost records or metadata, and cannot read its images for longer than the resync waits.
func TestRandomReadErrorsAfterOutage(t *testing.T) {
	forEachSeed(t, 40, func(s *simulation) {
		s.repeatRate = drawElement(s, []float64{0, 0, 0.5})
		r := startCheckedRun(s)
		id := drawElement(s, bothNodes)
		r.RunFor(settleTime / 2)
		r.noteRecovery()
		r.backups[id] = []backup{r.takeBackup(id)}
		r.startBurst()
		r.cutBothPower()
		r.inject(drawElement(s, []fault{
			func(block.NodeID) {},
			func(block.NodeID) { r.damageFiles(id, staleFile, logPath) },
			func(block.NodeID) { r.damageFiles(id, missingFile, logPath, getTwinPath(logPath)) },
			func(block.NodeID) { r.restoreMetadata(id, r.backups[id][0]) },
		}), id)
		r.restart(id)
		r.RunFor(100 * time.Millisecond) // The start reads a sample of each image.
		r.failReads(id, ".img", 1, time.Duration(r.Random.Int64N(int64(30*time.Second))))
		r.restart(id.Peer())
		r.runUntilInSync(15 * time.Second)
		r.runSteps(r.drawSteps([]fault{r.crash, r.cutPower, r.stop, r.restart, r.restart, r.switchOver})[:3])
	})
}
