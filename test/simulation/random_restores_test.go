package simulation

import (
	"testing"

	"twindisk/internal/base/block"
)

// Both nodes have backups of several ages, and return to two of them.
func TestRandomRestoresOfBothNodes(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		r := startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
		backUp := func(id block.NodeID) { r.takeBackup(id) }
		wipeWitness := func(block.NodeID) { r.Witness.Wipe() }
		faults := []fault{backUp, backUp, backUp, r.crash, r.cutPower, r.restart, r.restartAll, r.restartAll, r.switchOver}
		steps := r.drawSteps(faults)[:8]
		r.runSteps(append(steps, func(id block.NodeID) {
			if r.DrawBool(0.3) {
				r.endProcess(id.Peer())
				r.replaceRandomStore(id)
			} else {
				r.restoreBothStores(id)
			}
			if r.DrawBool(0.8) {
				r.inject(wipeWitness, id)
			}
		}))
	})
}
