package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// In these histories a node returns to a backup after a request that the nodes have not finished together.

// startRequest submits request to the primary, and does not wait for the reply.
func (r *checkedRun) startRequest(volume string, request *block.Request) {
	a := r.nodes[r.primary].attachments[volume]
	a.Executor.Post(func() { r.submit(a, request, func() {}) })
}

// Under inherent limit 3 the exclusion has never happened, so the secondary is listed and has a record of an unfinished write.
func TestWriteInFlightAtUndoneExclusionMayBeTorn(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		r.RunFor(settleTime)
		b := r.drawColdBlock()
		r.writeAndFlush(b.index)
		r.RunFor(commitTime)
		backup := r.takeBackup(r.primary)
		r.Hosts[r.secondary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", WriteDelay: time.Minute}
		r.startRequest(b.volume, &block.Request{Op: block.OpWrite, Offset: b.index * block.Size, Length: block.Size})
		r.RunFor(commitTime)
		r.crash(r.secondary)
		r.awaitSoleServer(r.primary, 5*time.Second)
		r.writeAndFlush(b.index)
		r.RunFor(commitTime)
		r.cutPower(r.primary)
		r.restoreMetadata(r.primary, backup)
		r.Witness.Wipe()
		r.flipBit(r.secondary, b)
		damaged := r.oracle.getCopy(r.secondary, b) // The oracle has seen the write end, and does not know that the restore has undone that.
		b.allowCause(divergence.Unverified, nodeA, nodeB)
		b.copies[r.secondary].damage.isAccepted = true
		r.histories[b.volume].addContent(b.index, damaged, r.Now()).isDamage = true
		r.recoverPair()
		requireNoError(r.readBlock(b))
		r.RunFor(time.Second)
		require(isReported(r.listReports(), b, divergence.Unverified), "block %d of %s is not reported as unverified", b.index, b.volume)
	})
}

// The secondary never learns that the primary has synced the write, so it later copies that like any missed one.
func TestFlushOfSoleNodeProvesNoSyncOfItsPeer(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		r.RunFor(settleTime)
		b, backup := r.drawColdBlock(), r.takeBackup(r.primary)
		r.stopWitness()
		r.RunFor(settleTime)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.RunFor(commitTime)
		r.startRequest(b.volume, &block.Request{Op: block.OpFlush})
		r.RunFor(500 * time.Microsecond) // The flush has left, but not the primary's result.
		r.Network.CutFrom(r.primary)
		r.RunFor(30 * time.Millisecond)
		r.crash(r.secondary)
		r.RunFor(time.Second)
		r.crash(r.primary)
		r.restoreStore(r.primary, backup)
		r.heal(r.primary)
		r.start(r.secondary)
		r.awaitSoleServer(r.secondary, 3*membership.WitnessLeaseDuration)
		r.writeAndFlush(r.warmBlocks...)
		r.RunFor(2 * commitTime)
	})
}
