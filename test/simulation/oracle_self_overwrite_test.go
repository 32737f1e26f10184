package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// The second damage falls between the repair's read of the copy and its write.
func TestOracleAllowsOverwriteOfDamageDuringRepair(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r := startCheckedRun(s)
		r.isIdle = true
		r.RunFor(settleTime)
		b, disk := r.drawColdBlock(), r.Hosts[r.primary].Disk
		r.flipBit(r.primary, b)
		firstContent := r.oracle.getCopy(r.primary, b)
		var flipOnceKept func()
		flipOnceKept = func() {
			if disk.ContainsBytes(quarantineDirectory, firstContent) {
				r.flipBit(r.primary, b)
			} else {
				r.After(50*time.Microsecond, flipOnceKept)
			}
		}
		flipOnceKept()
		r.requireReadable(b.volume, b.index*block.Size, block.Size)
		r.requireCorrectOutcome()
	})
}
