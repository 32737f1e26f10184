package simulation

import (
	"testing"

	"twindisk/internal/block"
)

// The mirror lacks the last flush, so the peer's knowledge of it makes the log look restored.
func TestPromotionAfterDamagedLogAndWitnessRestartLosesNoWrite(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		b := r.drawColdBlock()
		r.writeAndFlush(b.index)
		r.RunFor(commitTime)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		requireNoError(r.execute(b.volume, &block.Request{Op: block.OpFlush}))
		r.cutPower(r.secondary)
		r.crash(r.primary)
		r.Witness.Restore(r.Witness.GetSnapshot())
		for _, path := range r.listMetadataPaths(r.secondary) {
			if isLog(path) && path != groupLogPath {
				r.damageFiles(r.secondary, missingFile, path)
			}
		}
	})
}
