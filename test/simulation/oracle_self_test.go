package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// Each case makes a healthy run look as if the product had broken one rule, which the oracle must name.
func TestOracleFindsEachViolation(t *testing.T) {
	addReport := func(r *checkedRun, b *blockState, cause divergence.Cause) {
		r.reports = append(r.reports, divergence.Report{
			Volume: b.volume, Offset: b.index * block.Size, Length: block.Size, FirstBlock: b.index, BlockCount: 1, Cause: cause, DamagedNode: new(nodeA),
		})
	}
	overwrite := func(r *checkedRun, id block.NodeID, b *blockState, content []byte) {
		r.Hosts[id].Disk.SetBlock(getImagePath(b.volume), b.index, content)
		r.oracle.observeOperation(id, getImagePath(b.volume), &store.Op{Kind: store.Write, Offset: b.index * block.Size, Data: content})
	}
	for expected, misbehave := range map[string]func(r *checkedRun, b *blockState){
		"bytes to block": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			overwrite(r, nodeB, b, r.oracle.getCopy(nodeA, b))
		},
		"last intact copy": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			overwrite(r, nodeB, b, zeroContent)
		},
		"without keeping them": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			overwrite(r, nodeA, b, r.oracle.getCopy(nodeB, b))
		},
		"no record explains": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			r.inject(r.crash, nodeB)
			overwrite(r, nodeA, b, r.oracle.getCopy(nodeB, b))
		},
		"although an intact copy was": func(r *checkedRun, b *blockState) {
			for _, host := range r.Hosts {
				host.Disk.MarkUnreadable(getImagePath(b.volume), b.index)
			}
		},
		"was not reported": func(r *checkedRun, b *blockState) {
			r.markUnreadable(nodeA, b)
			overwrite(r, nodeA, b, r.oracle.getCopy(nodeB, b))
		},
		"false report of unverified": func(r *checkedRun, b *blockState) {
			r.cutBothPower()
			r.flipBit(nodeA, b)
			addReport(r, b, divergence.Unverified)
		},
		"false report of no-good-copy": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeA, b)
			addReport(r, b, divergence.NoGoodCopy)
		},
		"false report of checksum-mismatch": func(r *checkedRun, b *blockState) {
			r.flipBit(nodeB, b)
			addReport(r, b, divergence.ChecksumMismatch)
		},
	} {
		_, err := runSeed(1, func(s *simulation) {
			r := startCheckedRun(s)
			r.RunFor(settleTime)
			r.isIdle = true
			misbehave(r, r.drawColdBlock())
			r.requireCorrectOutcome()
		})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got the error %v, expected one with %q", err, expected)
		}
	}
}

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

// The second damage falls between the repair's read of the copy and its write.
func TestOracleAllowsOverwriteOfDamageDuringRepair(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r := startCheckedRun(s)
		r.isIdle = true
		r.RunFor(settleTime)
		b, disk := r.drawColdBlock(), r.Hosts[r.primary].Disk
		r.flipBit(r.primary, b)
		firstContent := r.oracle.getCopy(r.primary, b)
		var flipOnceKept func()
		flipOnceKept = func() {
			if disk.ContainsBytes(quarantineDirectory, firstContent) {
				r.flipBit(r.primary, b)
			} else {
				r.After(50*time.Microsecond, flipOnceKept)
			}
		}
		flipOnceKept()
		r.requireReadable(b.volume, b.index*block.Size, block.Size)
		r.requireCorrectOutcome()
	})
}

// In these tests a restore leaves no later state, so the oracle must not rely on what has happened after the backup.

// startRunForRestore returns an idle pair, and a block that guests have written, and whose region is marked.
func startRunForRestore(s *simulation) (*checkedRun, *blockState) {
	s.configure = func(options *pair.Options) { options.VerifyPeriod = 24 * time.Hour }
	r := startCheckedRun(s)
	r.isIdle = true
	r.RunFor(time.Second)
	return r, r.oracle.getBlock(volumeNames[0], r.warmBlocks[0])
}

// restoreUnnoticed returns the primary's metadata to the state of b, and erases every later state.
func (r *checkedRun) restoreUnnoticed(b backup) {
	r.inject(r.cutPower, r.primary)
	r.Witness.Wipe()
	r.restoreMetadata(r.primary, b)
}

// The secondary's log lists a write that it has never completed, so its damaged copy stands as a torn write.
func TestOracleUndoesAcknowledgementAfterBackup(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		saved := r.takeBackup(r.primary)
		r.Hosts[r.secondary].Disk.SetHung(true)
		r.After(10*time.Millisecond, func() { r.inject(r.crash, r.secondary) })
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.RunFor(commitTime)
		r.restoreUnnoticed(saved)
		r.flipBit(r.secondary, b)
		r.requireCorrectOutcome()
	})
}

// A write shortly before the readmission is not yet durable on the secondary. Only a flush after the backup covers it.
func TestOracleUndoesFlushAfterBackup(t *testing.T) {
	forEachSeed(t, rareScenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		r.inject(r.crash, r.secondary)
		r.awaitSoleRole(r.primary, 5*time.Second)
		r.start(r.secondary)
		r.Witness.SetDown(true)
		r.RunFor(2 * time.Second)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.Witness.SetDown(false)
		r.awaitInSync()
		r.RunFor(2 * closeInterval)
		saved := r.takeBackup(r.primary)
		r.inject(r.cutPower, r.secondary)
		requireNoError(r.execute(b.volume, &block.Request{Op: block.OpFlush}))
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.RunFor(commitTime)
		r.restoreUnnoticed(saved)
		r.requireCorrectOutcome()
	})
}

// The secondary has lost the result of its sync, and cannot read its copy. The primary's restore then equals a power loss before the flush.
func TestOracleUndoesFlushThatOnlyRestoredNodeKnew(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		saved := r.takeBackup(r.primary)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		requireNoError(r.execute(b.volume, &block.Request{Op: block.OpFlush}))
		r.cutPower(r.secondary)
		r.RunFor(2 * commitTime)
		r.cutPower(r.primary)
		r.restoreStore(r.primary, saved)
		r.failReads(r.secondary, ".img", 1, 5*time.Second)
		r.startBothAndAwaitSync()
		r.requireCorrectOutcome()
	})
}

// The new disk has received every block, but the witness has yet to list it.
func TestOracleAllowsUnlistedWriteAfterOutageBeforeRejoin(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		b := r.oracle.getBlock(volumeNames[0], r.warmBlocks[0])
		r.inject(r.cutPower, r.secondary)
		r.Witness.SetReachable(r.primary, false)
		r.wipeStore(r.secondary, true)
		r.start(r.secondary)
		r.RunFor(15 * time.Second)
		r.cutBothPower()
		r.flipBit(nodeA, b)
		r.flipBit(nodeB, b)
	})
}

// In these tests a node returns to a degraded period in which it was listed alone, and no later state remains.

func (r *checkedRun) excludeSecondary() {
	r.inject(r.crash, r.secondary)
	r.awaitSoleRole(r.primary, 5*time.Second)
	r.RunFor(2 * time.Second)
}

func TestOracleAllowsUnnoticedRestoreOfExcludedNode(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		r.excludeSecondary()
		saved := r.takeBackup(r.primary)
		r.start(r.secondary)
		for range 2 { // Each confirmation raises the term by more than the restored node will.
			r.awaitInSync()
			r.cutBothPower()
			r.Witness.Restart()
			r.restartAll(r.primary)
		}
		r.awaitInSync()
		r.inject(r.cutPower, r.primary)
		r.awaitSoleRole(r.secondary, 10*time.Second)
		requireNoError(r.writeBlocks(r.secondary, b.volume, b.index, 1))
		r.inject(r.cutPower, r.secondary)
		r.Witness.Wipe()
		r.restoreStore(r.primary, saved)
		r.wipeStore(r.secondary, true)
		r.requireCorrectOutcome()
	})
}

// The damage hits the same file twice, but only bytes that the node does not need.
func TestOracleKeepsRestoreAfterHarmlessDamage(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r, b := startRunForRestore(s)
		r.excludeSecondary()
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		saved := r.takeBackup(r.primary)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.RunFor(commitTime)
		r.inject(r.crash, r.primary)
		r.Witness.Wipe()
		r.restoreMetadata(r.primary, saved)
		r.oracle.noteMetadataDamage(r.primary, 0, listSuperblockPaths()...)
		r.inject(r.cutPower, r.primary)
		r.requireCorrectOutcome()
	})
}
