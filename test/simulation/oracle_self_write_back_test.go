package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// The oracle still counts the survivor's metadata as restored. Its image gets an older payload while a zeroing, which matches the image, is in flight.
func TestOracleAllowsWriteBackOnRestoredSurvivor(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		r.degrade()
		r.crash(r.primary)
		r.restoreMetadata(r.primary, r.takeBackup(r.primary))
		r.start(r.primary)
		r.awaitSoleServer(r.primary, 5*time.Second)
		b := r.oracle.getBlock(volumeNames[0], r.warmBlocks[0])
		zero := func() *block.Request {
			return &block.Request{Op: block.OpZero, Offset: b.index * block.Size, Length: block.Size}
		}
		requireNoError(r.execute(b.volume, zero()))
		r.Hosts[r.primary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", WriteDelay: time.Second}
		for range 2 {
			requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
			r.RunFor(200 * time.Millisecond)
		}
		requireNoError(r.execute(b.volume, zero()))
	})
}
