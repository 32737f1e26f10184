package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/test/simulation/world"
)

// A sole node whose write-back fails readmits its peer, which takes over. Its log then holds payloads that the peer no longer lacks.

// noteFailedWriteBack follows a failed change of the image of volume on id. A write-back releases all payloads of a volume, or none.
func (o *oracle) noteFailedWriteBack(id membership.Node, volume string) {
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

// handOverUnreleasedPayload leaves the former primary excluded and stopped, with a payload of b that its image has refused. The new primary has flushed b.
// It returns the content of that payload.
func (r *checkedRun) handOverUnreleasedPayload(b *blockState) []byte {
	r.isIdle = true
	r.degrade()
	r.Hosts[r.primary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", WriteErrorRate: 1}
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
		content := r.handOverUnreleasedPayload(b)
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

// Each case differs from that history in one condition.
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
			r.handOverUnreleasedPayload(b)
			damaged := damageBlock(r, b)
			r.oracle.requireNoFalseReport([]divergence.Report{{Volume: b.volume, FirstBlock: damaged.index, BlockCount: 1, Cause: divergence.Unverified}})
		})
		if err == nil || !strings.Contains(err.Error(), "false report of unverified") {
			t.Errorf("%s: got the error %v, expected a false report", name, err)
		}
	}
}
