package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// In these histories a node could take a block or an image for good without evidence.

func (r *checkedRun) readBlock(b *blockState) error {
	return r.execute(b.volume, &block.Request{Op: block.OpRead, Offset: b.index * block.Size, Length: block.Size})
}

// awaitExport waits until the primary offers the volumes.
func (r *checkedRun) awaitExport() {
	r.waitUntil(recoveryTimeout, "served", func() bool { return r.getStatus(r.record.Primary).Serving })
}

// The peer's later writes explain every recent difference, so only a full read finds the old cold blocks.
func TestImageRestoredAfterPowerLossIsRepairedBeforeItCountsAsChecked(t *testing.T) {
	runVariants(t, 4, map[string]script{
		"secondary": func(*checkedRun) {},
		"primary":   func(r *checkedRun) { r.primary, r.secondary = r.secondary, r.primary },
	}, func(r *checkedRun) {
		hotBlocks := listSpacedBlocks(60, 20_000)
		r.oracle.trackBlocks(hotBlocks)
		r.writeAndFlush(hotBlocks...)
		r.startBurst()
		r.cutPower(r.secondary)
		r.awaitSoleServer(r.primary, 10*time.Second)
		r.writeAndFlush(append(hotBlocks, r.warmBlocks...)...)
		r.restoreImage(r.secondary, drawElement(r.simulation, volumeNames), r.backups[r.secondary][0])
		r.requireValidCopiesOnceChecked()
		r.crash(r.primary)
		r.awaitSoleServer(r.secondary, 10*time.Second)
		require(len(r.readAllBlocks()) == 0, "the checked node lacks blocks")
	})
}

// The damaged block is long flushed, and lies in a marked region.
func TestColdDamageIsNotServedAfterOutage(t *testing.T) {
	for name, restart := range map[string]func(r *checkedRun, b *blockState){
		"empty peer": func(r *checkedRun, _ *blockState) {
			r.wipeStore(r.secondary, true)
			r.recoverPair()
		},
		"forced promotion": func(r *checkedRun, _ *blockState) { r.promoteAndRead(r.primary) },
		"peer is lost during the comparison": func(r *checkedRun, _ *blockState) {
			r.delayDisk(r.secondary, 50*time.Millisecond)
			r.start(nodeA)
			r.start(nodeB)
			r.awaitInSync()
			r.crash(r.secondary)
			r.awaitSoleRole(r.primary, 10*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runChecked(t, 4, func(r *checkedRun) {
				b := r.drawColdBlock()
				r.cutBothPower()
				r.flipBit(r.primary, b)
				restart(r, b)
				_ = r.readBlock(b) // The oracle decides whether it may fail.
			})
		})
	}
}

func TestEqualDamageAfterOutageIsNotServed(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		b := r.drawColdBlock()
		r.cutBothPower()
		r.flipBit(nodeA, b)
		r.Hosts[nodeB].Disk.SetBlock(getImagePath(b.volume), b.index, r.oracle.getCopy(nodeA, b))
		r.oracle.recordDamage(nodeB)
		r.endFaults()
		require(r.readBlock(b) != nil, "the damaged block %d of %s was served", b.index, b.volume)
		r.RunFor(time.Second)
		require(isReported(r.listReports(), b, divergence.NoGoodCopy), "block %d of %s is not reported as no-good-copy", b.index, b.volume)
	})
}

// The secondary's disk returns to the version before a write whose flush was never answered.
func TestOlderCopyNeverReplacesUnreadableCopyOfSyncedWrite(t *testing.T) {
	useBasePath(t)
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		r.RunFor(settleTime)
		b := r.drawColdBlock()
		path, older := getImagePath(b.volume), slices.Clone(r.oracle.getCopy(r.secondary, b))
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		written := slices.Clone(r.oracle.getCopy(r.primary, b))
		r.Hosts[r.secondary].Disk.SetHung(true)
		a := r.nodes[r.primary].attachments[b.volume]
		a.Executor.Post(func() { r.submit(a, &block.Request{Op: block.OpFlush}, func() {}) })
		r.RunFor(2 * commitTime)
		r.cutBothPower()
		r.heal(r.secondary)
		r.replaceImage(r.secondary, b.volume, func(disk *world.Disk, path string) { disk.SetBlock(path, b.index, older) })
		r.failReads(r.primary, path, 1, 20*time.Second)
		r.start(nodeA)
		r.start(nodeB)
		r.RunFor(21 * time.Second)
		r.endFaults()
		requireNoError(r.readBlock(b))
		require(slices.Equal(r.oracle.getCopy(r.secondary, b), written), "the write to block %d of %s was undone", b.index, b.volume)
	})
}

// The secondary holds later, unacknowledged writes, and may fail to read them a second time.
func TestReadOfGoodCopySurvivesFailedFetchOfLaterOne(t *testing.T) {
	runChecked(t, 16, func(r *checkedRun) {
		r.isIdle = true
		r.RunFor(settleTime)
		r.writeAndFlush(r.coldBlocks...) // That marks their regions.
		r.Hosts[r.primary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", ExtraDelay: world.Delay{Min: time.Minute, Max: time.Minute}}
		a := r.nodes[r.primary].attachments[volumeNames[0]]
		for _, index := range r.coldBlocks {
			a.Executor.Post(func() {
				r.submit(a, &block.Request{Op: block.OpWrite, Offset: index * block.Size, Length: block.Size}, func() {})
			})
		}
		r.RunFor(commitTime)
		r.crash(r.primary)
		r.heal(r.primary)
		r.failReads(r.secondary, ".img", 0.05, 2*time.Second)
		r.start(r.primary)
		require(r.RunUntil(recoveryTimeout, func() bool { return len(r.nodes[r.primary].attachments) == len(volumeNames) }), "the primary does not serve")
		r.executeAll(block.OpRead, r.listMainBlocks(r.coldBlocks...), func(_ *blockState, err error) { requireNoError(err) })
	})
}

func TestDamageNeverReplacesCopyThatIsUnreadableForLong(t *testing.T) {
	runVariants(t, 4, map[string]script{
		"damaged primary":   func(*checkedRun) {},
		"damaged secondary": func(r *checkedRun) { r.primary, r.secondary = r.secondary, r.primary },
	}, func(r *checkedRun) {
		const errorDuration = 40 * time.Second
		b := r.drawColdBlock()
		r.cutBothPower()
		r.flipBit(r.primary, b)
		r.start(nodeA)
		r.start(nodeB)
		r.RunUntil(time.Second, func() bool { return r.isUp(r.secondary) })
		r.failReads(r.secondary, getImagePath(b.volume), 1, errorDuration)
		r.awaitExport()
		for deadline := r.Now() + errorDuration; r.Now() < deadline; r.RunFor(3 * time.Second) {
			_ = r.readBlock(b)
		}
		r.endFaults()
		requireNoError(r.readBlock(b))
	})
}

// The write is recorded, but reaches neither image.
func TestInterruptedWriteReleasesNoRejectedBlock(t *testing.T) {
	runVariants(t, 8, map[string]script{"in sync": func(*checkedRun) {}, "degraded": (*checkedRun).degrade}, func(r *checkedRun) {
		r.isIdle = true
		b := r.drawColdBlock()
		r.flipBit(nodeA, b)
		r.flipBit(nodeB, b)
		require(r.readBlock(b) != nil, "the damaged block %d of %s was served", b.index, b.volume)
		r.RunFor(time.Second)
		require(r.readBlock(b) != nil, "the damaged block %d of %s was served", b.index, b.volume)
		r.RunFor(time.Second)
		a := r.nodes[r.primary].attachments[b.volume]
		a.Executor.Post(func() {
			r.submit(a, &block.Request{Op: block.OpWrite, Offset: b.index * block.Size, Length: block.Size}, func() {})
		})
		r.RunFor(time.Duration(r.Random.Int64N(int64(time.Millisecond))))
		r.crashBoth()
	})
}

// The node loses power before it has committed the end of the write, which it has acknowledged.
func TestExcludedCopyNeverUndoesLargeDegradedWrite(t *testing.T) {
	runChecked(t, 8, func(r *checkedRun) {
		r.isIdle = true
		r.degrade()
		r.RunFor(time.Second)
		requireNoError(r.writeBlocks(r.primary, volumeNames[0], largeAreaIndex, largeAreaBlocks))
		r.cutPower(r.primary)
		r.flipBit(r.primary, r.oracle.getBlock(volumeNames[0], largeAreaIndex))
	})
}

// The old image matches the old table, so only the log or the peer's table shows that it is old.
func TestImageRestoredWithItsChecksumsServesNoOldBlock(t *testing.T) {
	runVariants(t, 4, map[string]script{
		"primary":   func(*checkedRun) {},
		"secondary": func(r *checkedRun) { r.primary, r.secondary = r.secondary, r.primary },
	}, func(r *checkedRun) {
		r.stopBoth()
		r.backups[r.primary] = []backup{r.takeBackup(r.primary)}
		r.startBothAndAwaitSync()
		r.awaitExport()
		r.writeAndFlush(r.listWrittenColdBlocks()...)
		r.RunFor(settleTime)
		r.stopBoth()
		isOtherFile := func(path string) bool { return !strings.Contains(path, ".checksums") }
		r.damageFiles(r.primary, staleFile, slices.DeleteFunc(r.listMetadataPaths(r.primary), isOtherFile)...)
		r.restoreImage(r.primary, volumeNames[0], r.backups[r.primary][0])
	})
}

// Nothing exposes the restore, so the pair continues from the excluded node. The oracle requires the overwritten bytes in the quarantine.
func TestWritesThatOnlyTheImageRemembersAreKept(t *testing.T) {
	runChecked(t, 8, func(r *checkedRun) {
		r.isIdle = true
		r.RunFor(settleTime)
		b := r.takeBackup(r.primary)
		r.crash(r.secondary)
		r.awaitSoleServer(r.primary, 2*time.Second)
		r.writeAndFlush(r.listWrittenColdBlocks()...)
		r.RunFor(settleTime)
		r.cutPower(r.primary)
		r.restoreMetadata(r.primary, b)
		r.Witness.Wipe()
	})
}

func TestImageAdoptedBySoleNodeGetsChecksumsAtOnce(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 24 * time.Hour }
		r := startDegradedAdoption(s)
		b := r.drawColdBlock()
		r.flipBit(r.primary, b)
		require(r.readBlock(b) != nil, "the damaged block %d of %s was served", b.index, b.volume)
		r.requireCorrectOutcome()
	})
}

// No checksum is known until the first comparison, so only the origin of the adoption may be its source.
func TestInterruptedAdoptionKeepsOriginsContent(t *testing.T) {
	forEachSeed(t, 40, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		for index := range int64(coldBlockCount) {
			c.Hosts[c.primary].Disk.SetBlock(coldPath, index, []byte{1})
			c.Hosts[c.secondary].Disk.SetBlock(coldPath, index, []byte{byte(index % 3)})
		}
		c.acceptImage(c.secondary, coldPath) // That node may miss the whole command.
		n := c.nodes[c.primary]
		spec := admin.VolumeSpec{Name: coldVolume, Provisioning: admin.Adopted, Paths: [2]string{coldPath, coldPath}}
		n.run(func(t *task.Task) error { return n.pair.CreateVolume(t, spec, admin.Operation{}) }, func(error) {})
		c.RunFor(time.Duration(c.Random.Int64N(int64(100 * time.Millisecond))))
		for _, id := range bothNodes {
			drawElement(s, []fault{c.crash, c.cutPower, c.restart})(id)
		}
		c.endFaults()
		c.waitUntil(recoveryTimeout, "checked", c.isChecked)
		isReady := slices.ContainsFunc(c.getStatus(c.record.Primary).Volumes, func(v admin.Volume) bool { return v.Name == coldVolume && v.ReadySize > 0 })
		for index := range int64(coldBlockCount) {
			require(c.Hosts[c.primary].Disk.GetCurrentBlock(coldPath, index)[0] == 1, "block %d of the origin was overwritten", index)
		}
		if isReady {
			c.requireIdentical(coldVolume, 0, coldBlockCount)
		}
	})
}

// The disks are too slow to compare the marked regions before the node is lost.
func TestPairSurvivesLossOfNodeSoonAfterOutage(t *testing.T) {
	runVariants(t, 4, map[string]script{
		"secondary": func(*checkedRun) {},
		"primary":   func(r *checkedRun) { r.primary, r.secondary = r.secondary, r.primary },
	}, func(r *checkedRun) {
		r.isIdle = true
		bulkBlocks := listSpacedBlocks(500, 5000)
		r.oracle.trackBlocks(bulkBlocks)
		r.writeAndFlush(bulkBlocks...)
		r.RunFor(settleTime)
		r.cutBothPower()
		var readCount int
		r.Hosts[r.secondary].Disk.OnApply = func(path string, op *store.Op) {
			if op.Kind == store.Read && path == getImagePath(volumeNames[0]) && op.Offset >= bulkBlocks[0]*block.Size {
				readCount++
			}
		}
		for _, host := range r.Hosts {
			host.Disk.Faults.ExtraDelay = world.Delay{Min: 50 * time.Millisecond, Max: 100 * time.Millisecond}
			r.start(host.Node)
		}
		r.awaitExport()
		r.waitUntil(10*time.Second, "able to lose a node", r.isInSync)
		require(readCount < len(bulkBlocks), "the pair was in sync only after %d reads of its marked regions", readCount)
		r.cutPower(r.secondary)
		r.healAll(nodeA)
		r.awaitSoleServer(r.primary, 10*time.Second)
		require(len(r.readAllBlocks()) == 0, "reads fail, although no block is damaged")
	})
}

// Failed writes and syncs affect no acknowledged write of a sole node, so the oracle lets no read fail.
func TestSoleNodeWithFailingDiskServesUndamagedBlocks(t *testing.T) {
	runVariants(t, 8, map[string]script{
		"writes": func(r *checkedRun) { r.degrade(); r.Hosts[r.primary].Disk.Faults.WriteErrorRate = 0.1 },
		"syncs":  func(r *checkedRun) { r.degrade(); r.Hosts[r.primary].Disk.Faults.SyncErrorRate = 0.1 },
	}, func(r *checkedRun) {
		for range 30 {
			r.startBurst()
			r.RunFor(200 * time.Millisecond)
		}
	})
}
