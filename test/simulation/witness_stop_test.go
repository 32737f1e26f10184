package simulation

import (
	"testing"
	"time"
)

// The primary sees its peer stop, possibly just after its latest read of the witness.
func TestPairThatStopsJustAfterWitnessResumesWithoutIt(t *testing.T) {
	forEachSeed(t, rareScenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.RunFor(time.Duration(c.Random.Int64N(int64(time.Second))))
		c.Witness.SetDown(true)
		c.RunFor(10 * time.Millisecond)
		c.stop(c.secondary)
		c.RunFor(time.Duration(c.Random.Int64N(int64(200 * time.Millisecond))))
		c.stopAndWait(c.primary, c.secondary)
		c.startBothNodes()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.requireRecovery()
	})
}
