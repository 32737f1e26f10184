package replica

import (
	"testing"
	"time"

	"twindisk/test/simulation/world"
)

// One write at a time would take writeCount times writeDelay.
func TestWriteBackToSlowImageBecomesParallelAtItsDeadline(t *testing.T) {
	const writeCount, writeDelay = 8, 400 * time.Millisecond
	f := newSoleFixture(t)
	var stamps []uint64
	for index := range int64(writeCount) {
		stamps = append(stamps, f.writeAlone(getBlock(2*index)))
	}
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, ExtraDelay: world.Delay{Min: writeDelay, Max: writeDelay}}
	f.RunFor(writeCount / 2 * writeDelay)
	for index, stamp := range stamps {
		f.requireInImage(2*int64(index), stamp)
	}
}
