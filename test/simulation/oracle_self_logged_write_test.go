package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// The second write starts before the exclusion, and is acknowledged from the log alone. The peer's copy equals the last content of the image, but lacks that write.
func TestOracleRequiresLoggedWriteThatStartedBeforeExclusion(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.enablePayloads()
		r.isIdle = true
		r.RunFor(settleTime)
		b := r.drawColdBlock()
		r.Hosts[r.secondary].Disk.HoldWrites(getImagePath(b.volume))
		r.startWrite(b, 0, block.Size/2)
		r.startWrite(b, block.Size/2, block.Size/2)
		r.RunFor(commitTime)
		first, second := b.writes[len(b.writes)-2], b.writes[len(b.writes)-1]
		r.crash(r.secondary)
		r.Hosts[r.secondary].Disk.HoldWrites("")
		r.Hosts[r.secondary].Disk.SetBlock(getImagePath(b.volume), b.index, r.oracle.getCopy(r.primary, b))
		require(r.RunUntil(5*time.Second, func() bool { return second.isAcknowledged }), "the second write was not acknowledged")
		require(second.isOnlyLogged && !second.isDegraded && b.holdsWrite(first, b.newest), "the second write is %+v", second)
		r.cutPower(r.primary)
		r.restoreImage(r.primary, b.volume, r.backups[r.primary][0])
		r.flipBit(r.primary, b)
		require(bytes.Equal(r.oracle.getCopy(r.secondary, b), b.newest), "node %s lacks the first write", r.secondary)
		require(!r.oracle.isValid(b, b.newest), "the oracle allows the loss of an acknowledged write that the log of node %s holds", r.primary)
	})
}

// This is an open bug. A power loss before the payload's write-back leaves the same files and the same witness.
func TestOracleAllowsUnnoticedReplayOverRepeatedContent(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.enablePayloads()
		r.isIdle = true
		r.degrade()
		b := r.oracle.getBlock(volumeNames[0], largeAreaIndex)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, largeAreaBlocks))
		repeatedStamp := r.lastStamp
		r.RunFor(time.Second)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		payload, saved := b.writes[len(b.writes)-1], r.takeBackup(r.primary)
		r.RunFor(time.Second)
		r.lastStamp = repeatedStamp - 1
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, largeAreaBlocks))
		r.lastStamp = payload.stamp
		r.RunFor(2 * commitTime)
		r.cutPower(r.primary)
		r.restoreMetadata(r.primary, saved)
		r.Witness.Wipe()
		r.start(nodeA)
		r.start(nodeB)
		r.waitUntil(recoveryTimeout, "in sync", func() bool { r.confirmLostRecord(); return r.isInSync() })
		r.waitUntil(recoveryTimeout, "replayed", func() bool { return b.holdsWrite(payload, r.oracle.getCopy(r.primary, b)) })
	})
}
