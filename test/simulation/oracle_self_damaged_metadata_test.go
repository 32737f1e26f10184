package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// The superblock is still that of the backup, so the restore stays unnoticed.
func TestOracleKeepsBackupTimeAfterDamageToBothTables(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		saved := r.takeBackup(r.primary)
		r.inject(r.crash, r.secondary)
		r.awaitSoleRole(r.primary, 5*time.Second)
		r.writeAndFlush(b.index)
		r.RunFor(commitTime)
		r.crash(r.primary)
		r.restoreMetadata(r.primary, saved)
		r.Witness.Wipe()
		tables := slices.DeleteFunc(r.listMetadataPaths(r.primary), func(path string) bool { return !strings.Contains(path, ".checksums") })
		r.oracle.noteMetadataDamage(r.primary, 0, tables...) // Such as a flipped bit in an unused slot.
		r.cutPower(r.primary)
		r.requireCorrectOutcome()
	})
}

// The emptied node's run directory knows a flush that the other's damaged log lacks, so no node is known to be current.
func TestOracleAllowsPromotionOfDamagedLogBesideEmptyPeer(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.failBothNodesAfterFlush()
		r.damageFiles(r.secondary, missingFile, logPath)
		r.wipeStore(r.primary, true)
		r.RunFor(time.Second)
	})
}

func TestOracleKeepsWriteFromBeforeBackupAfterDamageToBothTwins(t *testing.T) {
	forEachSeed(t, 2, func(s *simulation) {
		r, b := startRunForRestore(s)
		saved := r.takeBackup(r.primary)
		r.inject(r.crash, r.secondary)
		r.awaitSoleRole(r.primary, 5*time.Second)
		r.restoreUnnoticed(saved)
		r.oracle.noteMetadataDamage(r.primary, 0, catalogPath, getTwinPath(catalogPath))
		require(!r.oracle.isValid(b, zeroContent), "the oracle has given up the flushed write to block %d of %s", b.index, b.volume)
		require(!r.canLoseMetadata(r.secondary, 0), "node %s may lose the only catalog", r.secondary)
	})
}
