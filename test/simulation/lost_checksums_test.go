package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/checksum"
)

// startRunWithoutChecksumCache returns a pair whose nodes read every checksum from their files.
func startRunWithoutChecksumCache(s *simulation) *checkedRun {
	s.configure = func(options *pair.Options) {
		options.VerifyPeriod, options.Checksums = 24*time.Hour, checksum.NewCache(0)
	}
	r := startCheckedRun(s, volumeNames[1])
	r.RunFor(settleTime)
	r.noteRecovery()
	return r
}

// The excluded copies are older, so only the unreadable checksums can prove the primary's.
func TestUnreadableChecksumsDuringResyncLoseNoBlock(t *testing.T) {
	forEachSeed(t, 8, func(s *simulation) {
		r := startRunWithoutChecksumCache(s)
		r.isIdle = true
		r.degrade()
		r.writeAndFlush(r.listWrittenColdBlocks()...)
		r.RunFor(settleTime)
		// The first files cannot be read for a while, and the mirrors are lost, which excuses nothing.
		r.stopAndWait(r.primary)
		isOtherFile := func(path string) bool { return !strings.HasSuffix(path, ".checksums"+mirrorSuffix) }
		r.damageFiles(r.primary, zeroedFile, slices.DeleteFunc(r.listMetadataPaths(r.primary), isOtherFile)...)
		r.failReads(r.primary, ".checksums", 1, drawElement(s, []time.Duration{time.Second, 20 * time.Second}))
		r.start(nodeA)
		r.start(nodeB)
		r.RunFor(20 * time.Second)
		r.requireCorrectOutcome()
	})
}

func TestRandomFaultsWithDamagedChecksumFiles(t *testing.T) {
	forEachSeed(t, 40, func(s *simulation) {
		r := startRunWithoutChecksumCache(s)
		damage := func(id block.NodeID) {
			paths := slices.DeleteFunc(r.listMetadataPaths(id), func(path string) bool { return !isChecksumFile(path) })
			r.damageStopped(id, func() {
				if len(paths) > 0 && r.canLoseMetadata(id, 0) {
					path := drawElement(s, paths)
					r.damageFiles(id, drawElement(s, []fileDamage{flippedFile, truncatedFile, zeroedFile, missingFile, staleFile}), path, getTwinPath(path))
				}
			})
		}
		failReads := func(id block.NodeID) { r.failReads(id, "", drawElement(s, []float64{0.3, 1}), 3*time.Second) }
		steps := r.drawSteps([]fault{r.crash, r.cutPower, r.stop, r.restart, r.restart, r.restartAll, r.switchOver})
		first := s.Random.IntN(len(steps))
		r.runSteps(slices.Insert(steps, first, drawElement(s, []fault{damage, failReads}), drawElement(s, r.listStorageFaults())))
	})
}

// The sole node's log shows which blocks its peer has not missed, and the peer's checksums of those are still valid.
func TestExcludedPeerReplacesLostChecksumsOfUnwrittenBlocks(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r := startRunWithoutChecksumCache(s)
		r.degrade()
		r.runRandomDelay()
		r.endProcess(r.primary)
		r.damageFiles(r.primary, zeroedFile, slices.DeleteFunc(r.listMetadataPaths(r.primary), func(path string) bool { return !isChecksumFile(path) })...)
		r.recoverPair()
		r.executeAll(block.OpRead, r.listMainBlocks(r.listWrittenColdBlocks()...), func(b *blockState, err error) {
			isMissed := slices.ContainsFunc(b.writes, func(w *write) bool { return w.getEndTime() > r.excludedAt })
			require(err == nil || isMissed, "block %d of %s is unreadable, although the peer has missed no write to it", b.index, b.volume)
		})
		r.requireCorrectOutcome()
	})
}
