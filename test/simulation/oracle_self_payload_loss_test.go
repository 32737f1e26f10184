package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// The restore destroys the only copy of a write. A later failed write then makes the image's older content pass for a torn one.
func TestOracleCountsLostPayloadAsDamage(t *testing.T) {
	runChecked(t, 8, func(r *checkedRun) {
		r.enablePayloads()
		r.isIdle = true
		r.degrade()
		b, disk := r.drawColdBlock(), r.Hosts[r.primary].Disk
		r.RunFor(time.Second)
		saved := r.takeBackup(r.primary)
		disk.Faults = world.DiskFaults{PathSuffix: ".img", WriteDelay: time.Minute}
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.crash(r.primary)
		r.restoreMetadata(r.primary, saved)
		r.heal(r.primary)
		r.start(r.primary)
		require(r.RunUntil(operatorDelay, func() bool { return r.nodes[r.primary].isStarted }), "node %s has not started", r.primary)
		disk.Faults = world.DiskFaults{PathSuffix: ".img", ReadErrorRate: 1, WriteErrorRate: 1} // The scan reaches no verdict.
		r.awaitSoleRole(r.primary, 5*time.Second)
		require(r.execute(b.volume, &block.Request{Op: block.OpZero, Offset: b.index * block.Size, Length: block.Size}) != nil, "the zeroing has succeeded")
		r.heal(r.primary)
		_ = r.readBlock(b) // The oracle decides whether it may fail.
	})
}
