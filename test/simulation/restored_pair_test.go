package simulation

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

// No checkpoint follows the backups, so only the log's tail on the node that keeps running exposes them.
func TestRunDirectoryExposesRestoreOfRebootedPeer(t *testing.T) {
	runChecked(t, 24, func(r *checkedRun) {
		r.isIdle = true
		backups := [2]backup{r.takeBackup(nodeA), r.takeBackup(nodeB)}
		b := r.oracle.getBlock(volumeNames[0], r.coldBlocks[0])
		write := &block.Request{Op: block.OpWrite, Offset: b.index * block.Size, Length: block.Size, FUA: r.DrawBool(0.5)}
		requireNoError(r.execute(b.volume, write))
		if !write.FUA {
			requireNoError(r.execute(b.volume, &block.Request{Op: block.OpFlush}))
		}
		r.RunFor(commitTime)
		rebooted := drawElement(r.simulation, bothNodes)
		r.crashBoth()
		r.cutPower(rebooted)
		r.restoreStore(rebooted, backups[rebooted])
		r.removeMetadata(rebooted.Peer())
		r.restoreImage(rebooted.Peer(), volumeNames[0], backups[rebooted.Peer()])
		r.start(nodeA)
		r.start(nodeB)
		require(!r.runUntilInSync(operatorDelay), "the pair is in sync without the write to block %d of %s", b.index, b.volume)
	})
}

// No catalog has the identity of the second node's images, because both are restored to the time before it joined.
func TestImageOfForgottenVolumeIsKeptBeforeItIsOverwritten(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		r := startDegradedAdoption(s)
		r.isIdle = true
		r.start(nodeB)
		r.awaitInSync()
		r.noteRecovery()
		r.writeAndFlush(r.warmBlocks...)
		r.RunFor(time.Second)
		r.cutBothPower()
		r.restoreStore(nodeA, r.backups[nodeA][0])
		r.restoreMetadata(nodeB, r.backups[nodeB][0])
		r.Witness.Wipe()
		r.oracle.noteFault()
		r.requireCorrectOutcome()
	})
}

// One read fails: that of the screen, the examination or the fetch.
func TestUnexplainedBytesOfPeerAreKeptAfterFailedRead(t *testing.T) {
	runChecked(t, 16, func(r *checkedRun) {
		r.isIdle = true
		b, disk := r.drawColdBlock(), r.Hosts[r.secondary].Disk
		r.flipBit(r.secondary, b)
		damaged := slices.Clone(r.oracle.getCopy(r.secondary, b))
		observe, readsUntilError := disk.Observer, 1+r.Random.IntN(3)
		disk.Observer = func(path string, op *store.Op) {
			offset := b.index * block.Size
			if op.Kind == store.Read && path == getImagePath(b.volume) && op.Offset <= offset && offset < op.Offset+int64(len(op.Data)) {
				readsUntilError--
			}
			if readsUntilError == 0 {
				op.Err, disk.Observer = unix.EIO, observe
			}
			observe(path, op)
		}
		r.runVerify()
		r.runVerify()
		require(r.Hosts[r.primary].Disk.ContainsBytes(quarantineDirectory, damaged), "block %d of %s was overwritten and not kept", b.index, b.volume)
	})
}
