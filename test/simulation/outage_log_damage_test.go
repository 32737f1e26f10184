package simulation

import (
	"slices"
	"strings"
	"testing"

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
