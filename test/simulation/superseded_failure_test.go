package simulation

import (
	"testing"

	"twindisk/test/simulation/world"
)

// A replay of the log finds the failed write, but not the comparison that has followed it.
func TestSupersededFailedWriteExplainsNoDamage(t *testing.T) {
	for name, endProcesses := range map[string]script{
		"pair without power": (*checkedRun).cutBothPower,
		"restarted survivor": func(r *checkedRun) {
			r.crash(r.primary)
			r.cutPower(r.secondary)
			r.start(r.primary)
			r.awaitSoleRole(r.primary, operatorDelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runChecked(t, 4, func(r *checkedRun) {
				r.isIdle = true
				b := r.oracle.getBlock(drawElement(r.simulation, volumeNames), unwrittenBlock)
				r.writeAndFlush(r.coldBlocks[unwrittenBlock/regionBlocks]) // That marks the region of b.
				for _, host := range r.Hosts {
					host.Disk.Faults = world.DiskFaults{IsFull: true, PathSuffix: ".img"}
				}
				require(r.writeBlocks(r.primary, b.volume, b.index, 1) != nil, "a write that needs space has succeeded")
				r.heal(r.primary)
				r.writeAndFlush(b.index)
				r.RunFor(2 * commitTime)
				endProcesses(r)
				r.flipBit(r.secondary, b)
			})
		})
	}
}
