package simulation

import (
	"slices"
	"strings"
	"testing"

	"twindisk/test/simulation/world"
)

// One damaged file needs no operator, also if the witness has lost power with the nodes.
func TestRackOutageWithOneDamagedLogFile(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		r := startCheckedRun(s)
		r.runRandomDelay()
		r.startBurst()
		r.RunFor(r.DrawDelay(world.Delay{Max: 3 * commitInterval}))
		r.cutBothPower()
		r.Witness.Restart()
		id := drawElement(s, bothNodes)
		paths := slices.DeleteFunc(r.listMetadataPaths(id), func(path string) bool { return !strings.HasSuffix(path, ".log") })
		r.damageFiles(id, drawElement(s, []fileDamage{zeroedFile, missingFile, staleFile, truncatedFile}), drawElement(s, paths))
		r.requireCorrectOutcome()
	})
}
