package simulation

import (
	"testing"

	"twindisk/internal/block"
	"twindisk/test/simulation/world"
)

// The promoted node has missed a discard, and holds zeros only because its image was erased. Its checksums require the older version.
func TestOracleGivesUpMissedDiscardAtPromotion(t *testing.T) {
	forEachSeed(t, 2, func(s *simulation) {
		r, b := startRunForRestore(s)
		saved := r.takeBackup(r.primary)
		r.excludeSecondary()
		requireNoError(r.execute(b.volume, &block.Request{Op: block.OpZero, Offset: b.index * block.Size, Length: block.Size}))
		r.writeAndFlush()
		r.crash(r.primary)
		r.replaceImage(r.secondary, b.volume, (*world.Disk).ZeroFile)
		r.restoreStore(r.primary, saved)
		r.start(r.secondary)
		r.promote(r.secondary)
		r.rejoinDivergedNode(r.primary)
		r.requireCorrectOutcome()
	})
}
