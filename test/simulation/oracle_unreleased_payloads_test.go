package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// A sole node whose write-back fails readmits its peer, which takes over. Its log then holds payloads that the peer no longer lacks.

// noteFailedWriteBack follows a failed change of the image of volume on id. A write-back releases all payloads of a volume, or none.
func (o *oracle) noteFailedWriteBack(id block.NodeID, volume string) {
	for _, b := range o.blocks[volume] {
		b.copies[id].mayHaveUnreleasedPayload = b.copies[id].mayHaveUnreleasedPayload || o.mayReplayPayload(id, b)
	}
}

// noteReleasedPayloads follows a status of in-sync from both nodes. Right after a readmission, a node whose write-back fails may show that too.
func (o *oracle) noteReleasedPayloads() {
	for _, id := range bothNodes {
		if o.isHealthySince(id, o.g.swappedAt) || o.g.swappedAt < o.g.Now()-commitTime {
			for b := range o.iterateBlocks() {
				b.copies[id].mayHaveUnreleasedPayload = false
			}
		}
	}
}

// mayReplayOverPeerWrite reports that id may hold an unreleased payload of b, and has missed a write of its peer, which may equal the content of its image.
func (b *blockState) mayReplayOverPeerWrite(id block.NodeID) bool {
	return b.copies[id].mayHaveUnreleasedPayload && b.hasOpenWrite(id, func(w *write, state writeState) bool { return state.mayBeMissing && w.process.Host.Node != id })
}

var failingImages = world.DiskFaults{PathSuffix: ".img", WriteErrorRate: 1}

// handOverUnreleasedPayload leaves the former primary excluded and stopped, with a payload of b that its image has refused. The new primary has flushed b.
// It returns the content of that payload.
func (r *checkedRun) handOverUnreleasedPayload(b *blockState, faults world.DiskFaults) []byte {
	r.enablePayloads()
	r.isIdle = true
	r.degrade()
	r.Hosts[r.primary].Disk.Faults = faults
	requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
	r.RunFor(writeBackTime)
	r.start(r.secondary)
	r.awaitSoleServer(r.secondary, 10*time.Second)
	content := slices.Clone(r.oracle.getCopy(r.secondary, b))
	r.crash(r.primary) // Otherwise it may record the next write, which supersedes the payload.
	r.RunFor(time.Second)
	r.writeAndFlush(b.index)
	r.RunFor(settleTime)
	return content
}

func TestOracleAllowsReplayConflictAfterHandover(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		b := r.drawColdBlock()
		content := r.handOverUnreleasedPayload(b, failingImages)
		r.cutPower(r.primary)
		r.Hosts[r.primary].Disk.Faults = world.DiskFaults{}
		r.Hosts[r.primary].Disk.SetBlock(getImagePath(b.volume), b.index, content) // Without a sector of the payload, the block could not be torn.
		r.flipBit(r.primary, b)
		damagedContent := r.oracle.getCopy(r.primary, b)
		r.endFaults()
		require(isReported(r.listReports(), b, divergence.Unverified), "the replay has not reported block %d", b.index)
		require(r.Hosts[r.primary].Disk.ContainsBytes(quarantineDirectory, damagedContent), "the quarantine lacks the overwritten content")
	})
}

// The promoted node's image equals the newest version, a zeroing that it has missed, only until the replay.
func TestOracleAllowsReplayAtPromotionAfterHandover(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		b := r.oracle.getBlock(volumeNames[0], unwrittenBlock)
		content := r.handOverUnreleasedPayload(b, world.DiskFaults{PathSuffix: ".img", IsFull: true})
		requireNoError(r.execute(b.volume, &block.Request{Op: block.OpZero, Offset: b.index * block.Size, Length: block.Size, FUA: true}))
		r.cutPower(r.primary)
		r.stopAndWait(r.secondary)
		r.Hosts[r.primary].Disk.Faults = world.DiskFaults{}
		r.Witness.SetDown(true)
		r.start(r.primary)
		r.preparePromotion(r.primary)
		require(bytes.Equal(r.oracle.getCopy(r.primary, b), zeroContent), "the replay has preceded the promotion")
		r.Witness.SetDown(false)
		r.runPromotion(r.primary)
		r.rejoinDivergedNode(r.secondary)
		r.awaitInSync()
		r.requireReadable(b.volume, b.index*block.Size, block.Size)
		require(bytes.Equal(r.oracle.getCopy(r.primary, b), content), "the promoted node lacks its own last write")
	})
}

// Each case differs from the history of TestOracleAllowsReplayConflictAfterHandover in one condition.
func TestOracleLimitsReplayConflictToUnreleasedPayload(t *testing.T) {
	for name, damageBlock := range map[string]func(r *checkedRun, b *blockState) *blockState{
		"the pair has been in sync since": func(r *checkedRun, b *blockState) *blockState {
			r.endFaults()
			r.RunFor(settleTime)
			r.noteRecovery()
			r.flipBit(r.primary, b)
			return b
		},
		"the block has no payload": func(r *checkedRun, b *blockState) *blockState {
			other := r.oracle.getBlock(b.volume, r.warmBlocks[0])
			r.flipBit(r.primary, other)
			return other
		},
	} {
		_, err := runSeed(1, func(s *simulation) {
			r := startCheckedRun(s)
			r.isIdle = true
			r.RunFor(settleTime)
			b := r.drawColdBlock()
			r.handOverUnreleasedPayload(b, failingImages)
			damaged := damageBlock(r, b)
			r.oracle.requireNoFalseReport([]divergence.Report{{Volume: b.volume, FirstBlock: damaged.index, BlockCount: 1, Cause: divergence.Unverified}})
		})
		if err == nil || !strings.Contains(err.Error(), "false report of unverified") {
			t.Errorf("%s: got the error %v, expected a false report", name, err)
		}
	}
}
