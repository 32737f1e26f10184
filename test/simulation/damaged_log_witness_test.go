package simulation

import (
	"testing"

	"twindisk/internal/base/block"
)

// failBothNodesAfterFlush cuts the secondary's power and crashes the primary as soon as a flush has ended.
func (r *checkedRun) failBothNodesAfterFlush() {
	r.isIdle = true
	b := r.drawColdBlock()
	r.writeAndFlush(b.index)
	r.RunFor(commitTime)
	requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
	requireNoError(r.execute(b.volume, &block.Request{Op: block.OpFlush}))
	r.cutPower(r.secondary)
	r.crash(r.primary)
}

func TestPromotionAfterDamagedLogAndWitnessRestartLosesNoWrite(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.failBothNodesAfterFlush()
		r.Witness.Restore(r.Witness.GetSnapshot())
		r.damageFiles(r.secondary, missingFile, logPath)
	})
}
