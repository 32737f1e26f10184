package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// Each case differs from an excused history in one condition, so the oracle must name the violation.
func TestOracleLimitsExcusesToTheirReasons(t *testing.T) {
	requireUnverified := func(r *checkedRun, volume string, index int64) {
		r.oracle.requireNoFalseReport([]divergence.Report{{
			Volume: volume, Offset: index * block.Size, Length: block.Size, FirstBlock: index, BlockCount: 1, Cause: divergence.Unverified, DamagedNode: &r.primary,
		}})
	}
	repairWithoutKeeping := func(r *checkedRun, b *blockState) {
		content := r.oracle.getCopy(r.secondary, b)
		r.Hosts[r.primary].Disk.SetBlock(getImagePath(b.volume), b.index, content)
		r.oracle.observeOperation(r.primary, getImagePath(b.volume), &store.Op{Kind: store.Write, Offset: b.index * block.Size, Data: content})
	}
	observeRead := func(r *checkedRun, b *blockState, blockCount int, err error) {
		r.oracle.observeOperation(r.primary, getImagePath(b.volume), &store.Op{Kind: store.Read, Offset: b.index * block.Size, Data: make([]byte, blockCount*block.Size), Err: err})
	}
	writeAlone := func(r *checkedRun, b *blockState) {
		r.degrade()
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.RunFor(2 * time.Second)
	}
	for name, test := range map[string]struct {
		expected  string
		misbehave func(r *checkedRun, b *blockState)
	}{
		"a later read has succeeded": {"without keeping them", func(r *checkedRun, b *blockState) {
			r.flipBit(r.primary, b)
			observeRead(r, b, 1, block.ErrIO)
			observeRead(r, b, 1, nil)
			repairWithoutKeeping(r, b)
		}},
		"only a longer read has failed": {"without keeping them", func(r *checkedRun, b *blockState) {
			r.flipBit(r.primary, b)
			observeRead(r, b, 2, block.ErrIO)
			repairWithoutKeeping(r, b)
		}},
		"a clone has run": {"false report of unverified", func(r *checkedRun, b *blockState) {
			writeAlone(r, b)
			r.runClone(r.primary, func() {})
			requireUnverified(r, b.volume, b.index)
		}},
		"the write was closed before the backup": {"false report of unverified", func(r *checkedRun, b *blockState) {
			writeAlone(r, b)
			r.start(r.secondary)
			r.awaitInSync()
			r.writeAndFlush(b.index)
			r.RunFor(settleTime)
			saved := r.takeBackup(r.primary)
			r.crash(r.primary)
			r.restoreStore(r.primary, saved)
			requireUnverified(r, b.volume, b.index)
		}},
		"another volume has lost its checksums": {"false report of unverified", func(r *checkedRun, _ *blockState) {
			r.degrade()
			r.crash(r.primary)
			path := r.oracle.statePaths[volumeNames[0]] + ".checksums"
			r.damageFiles(r.primary, zeroedFile, path, getTwinPath(path))
			requireUnverified(r, volumeNames[1], unwrittenBlock+1)
		}},
		"the promoted node has an older copy of the volume": {"no guest has sent", func(r *checkedRun, b *blockState) {
			r.degrade()
			requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
			r.stopAndWait(r.primary)
			r.restoreMetadata(r.primary, r.backups[r.primary][0])
			r.restoreMetadata(r.secondary, r.backups[r.secondary][0])
			r.flipBit(r.primary, b)
			r.start(r.secondary)
			r.RunFor(time.Second)
			r.promote(r.secondary)
			r.oracle.requireSafeOverwrite(r.secondary, b, r.oracle.getCopy(r.primary, b))
		}},
	} {
		_, err := runSeed(1, func(s *simulation) {
			r := startCheckedRun(s)
			r.isIdle = true
			r.RunFor(settleTime)
			test.misbehave(r, r.drawColdBlock())
		})
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: got the error %v, expected one with %q", name, err, test.expected)
		}
	}
}
