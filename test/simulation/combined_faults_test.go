package simulation

import (
	"testing"
	"time"

	"twindisk/internal/block"
	"twindisk/test/simulation/world"
)

// Each test is a combination of faults that TestRandomFaults draws too rarely for its default number of seeds.

func TestPowerLossOfBothNodesAndWitnessNeedsNoOperator(t *testing.T) {
	runChecked(t, 20, func(r *checkedRun) {
		r.startBurst()
		r.cutBothPower()
		r.Witness.Restart()
	})
}

func TestWriteThatOutlivesFailedSyncMatchesItsChecksumAfterCrash(t *testing.T) {
	runChecked(t, 12, func(r *checkedRun) {
		r.isIdle = true
		b := r.drawColdBlock()
		r.Hosts[r.secondary].Disk.Faults = world.DiskFaults{PathSuffix: getImagePath(b.volume), SyncErrorRate: 1}
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		require(r.RunUntil(settleTime, func() bool { return r.oracle.syncFailedAt > 0 }), "the secondary did not sync")
		r.endFaults()
		r.crashBoth()
		r.start(r.secondary)
		r.awaitSoleServer(r.secondary, 10*time.Second)
		r.requireReadable(b.volume, b.index*block.Size, block.Size)
	})
}

func TestBlocksWithoutGoodCopyAreNotTakenForRollback(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		r.writeAndFlush(r.warmBlocks...)
		for _, index := range r.warmBlocks {
			for _, id := range bothNodes {
				r.flipBit(id, r.oracle.getBlock(volumeNames[0], index))
			}
		}
		r.runVerify()
		r.crashAndRestart(r.secondary)
		r.endFaults()
		resyncBytes := r.getStatus(r.record.Primary).Resync.TotalBytes
		require(resyncBytes < regionBlocks*block.Size, "the resync covered %d bytes", resyncBytes)
	})
}

// The node may refuse to start while the errors last, but must not conclude that it has lost its metadata.
func TestTransientReadErrorsOfMetadataNeedNoOperator(t *testing.T) {
	runChecked(t, 60, func(r *checkedRun) {
		r.degrade()
		r.writeAndFlush(r.warmBlocks...)
		r.RunFor(time.Second)
		r.cutPower(r.primary)
		for range 5 {
			r.failReads(r.primary, "", 0.35, 100*time.Millisecond)
			r.start(r.primary)
			r.RunFor(100 * time.Millisecond)
			r.cutPower(r.primary)
		}
	})
}
