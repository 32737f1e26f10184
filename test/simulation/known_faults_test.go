package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/test/simulation/world"
)

// Each test is one way in which release 0.2.1 lost data or gave a wrong answer. journal/design/simulator.md lists them.

// settleTime covers the checkpoints after which no write is unsynced.
const settleTime = 6 * time.Second

type script = func(r *checkedRun)

// runChecked runs body on a pair in which only `verify run` finds damage. vm01 has named images.
func runChecked(t *testing.T, defaultSeedCount uint64, body script) {
	forEachSeed(t, defaultSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 24 * time.Hour }
		r := startCheckedRun(s, volumeNames[1])
		r.RunFor(settleTime)
		r.noteRecovery()
		body(r)
		r.requireCorrectOutcome()
	})
}

// runVariants runs body after each of the scripts in variants.
func runVariants(t *testing.T, defaultSeedCount uint64, variants map[string]script, body script) {
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) { runChecked(t, defaultSeedCount, func(r *checkedRun) { variant(r); body(r) }) })
	}
}

func (r *checkedRun) drawColdBlock() *blockState {
	return r.oracle.getBlock(drawElement(r.simulation, volumeNames), drawElement(r.simulation, r.listWrittenColdBlocks()))
}

// degrade stops the secondary, and waits until the primary serves alone.
func (r *checkedRun) degrade() {
	r.stopAndWait(r.secondary)
	r.awaitSoleServer(r.primary, 5*time.Second)
}

func (r *checkedRun) crashBoth() {
	r.crash(nodeA)
	r.crash(nodeB)
}

func (r *checkedRun) cutBothPower() {
	r.cutPower(nodeA)
	r.cutPower(nodeB)
}

func (r *checkedRun) stopBoth() {
	r.stop(r.secondary)
	r.stopAndWait(r.primary)
	r.stopAndWait(r.secondary)
}

// primaryEndings leave the primary stopped.
var primaryEndings = map[string]script{
	"crashed survivor": func(r *checkedRun) { r.degrade(); r.crash(r.primary) },
	"survivor without power": func(r *checkedRun) {
		r.degrade()
		r.cutPower(r.primary)
	},
	"crashed pair":       (*checkedRun).crashBoth,
	"pair without power": (*checkedRun).cutBothPower,
}

func TestL01DamageOnCrashedPrimaryIsRepairedFromPeer(t *testing.T) {
	runVariants(t, 4, primaryEndings, func(r *checkedRun) { r.flipBit(r.primary, r.drawColdBlock()) })
}

func TestL02UnreadableBlockOnCrashedPrimaryIsRepairedFromPeer(t *testing.T) {
	runVariants(t, 4, primaryEndings, func(r *checkedRun) { r.markUnreadable(r.primary, r.drawColdBlock()) })
}

func TestL03TransientReadErrorsDuringResyncLoseNoBlock(t *testing.T) {
	runVariants(t, 4, map[string]script{
		"peer with data": (*checkedRun).degrade,
		"empty peer":     func(r *checkedRun) { r.degrade(); r.wipeStore(r.secondary, true) },
	}, func(r *checkedRun) {
		r.writeAndFlush(r.listWrittenColdBlocks()...)
		r.failReads(r.primary, ".img", 1, 900*time.Millisecond)
		r.start(r.secondary)
		r.RunFor(time.Second)
	})
}

// damageOneFile damages one metadata file of the stopped node id.
func (r *checkedRun) damageOneFile(id block.NodeID, kind fileDamage) {
	existing := r.listMetadataPaths(id)
	paths := []string{drawElement(r.simulation, existing)}
	if kind == exchangedFile {
		paths = append(paths, r.drawExchangePartner(existing, paths[0]))
	}
	r.damageFiles(id, kind, paths...)
}

func TestL04DamagedMetadataFileAndDataBlockLeavePeersCopy(t *testing.T) {
	runVariants(t, 40, map[string]script{
		"primary":   (*checkedRun).stopBoth,
		"secondary": func(r *checkedRun) { r.degrade(); r.primary, r.secondary = r.secondary, r.primary },
		"survivor":  func(r *checkedRun) { r.degrade(); r.endProcess(r.primary) },
	}, func(r *checkedRun) {
		r.damageOneFile(r.primary, drawElement(r.simulation, fileDamages))
		for _, name := range volumeNames {
			r.flipBit(r.primary, r.oracle.getBlock(name, r.drawColdBlock().index))
		}
	})
}

func TestL05StaleMetadataFileOfSurvivorRevertsNoWrite(t *testing.T) {
	runChecked(t, 60, func(r *checkedRun) {
		r.stopBoth()
		r.backups[r.primary] = []backup{r.takeBackup(r.primary)}
		r.startBothAndAwaitSync()
		r.primary, r.secondary = r.record.Primary, r.record.Primary.Peer()
		r.degrade()
		r.writeAndFlush(r.listWrittenColdBlocks()...)
		r.endProcess(r.primary)
		r.damageOneFile(r.primary, staleFile)
	})
}

func TestL06StaleCatalogUndoesNoChange(t *testing.T) {
	const catalog = metadataDirectory + "catalog"
	changeVolume := func(r *checkedRun, size int64) {
		name, exists := getExtraName(0), r.extraVolumes[0].minSize > 0
		requireNoError(r.runCommand(r.primary, func(t *task.Task, p *pair.Pair) error {
			if exists {
				return p.ResizeVolume(t, name, size, admin.Operation{})
			}
			return p.CreateVolume(t, admin.VolumeSpec{Name: name, Size: size, Provisioning: admin.Sparse}, admin.Operation{})
		}))
		r.extraVolumes[0].minSize = size
	}
	runVariants(t, 8, map[string]script{
		"creation": func(*checkedRun) {},
		"resize":   func(r *checkedRun) { changeVolume(r, 1<<20) },
	}, func(r *checkedRun) {
		r.backups[r.primary] = []backup{r.takeBackup(r.primary)}
		changeVolume(r, 2<<20)
		r.RunFor(settleTime)
		r.stopBoth()
		paths := []string{catalog}
		if slices.Contains(r.listMetadataPaths(r.primary), getTwinPath(catalog)) && r.DrawBool(0.5) {
			paths = append(paths, getTwinPath(catalog))
		}
		r.damageFiles(r.primary, staleFile, paths...)
	})
}

// requireValidCopiesOnceChecked starts both nodes, and requires every write on both disks as soon as no image is unchecked.
func (r *checkedRun) requireValidCopiesOnceChecked() {
	r.start(nodeA)
	r.start(nodeB)
	require(r.RunUntil(recoveryTimeout, r.isChecked), "the pair is not in sync and checked")
	for b := range r.oracle.iterateBlocks() {
		for _, id := range bothNodes {
			require(r.oracle.isValid(b, r.oracle.getReplayedCopy(id, b)), "the pair is in sync, but node %s lacks block %d of %s", id, b.index, b.volume)
		}
	}
}

func TestL07RestoredImageIsUncheckedUntilRepaired(t *testing.T) {
	variants := map[string]script{
		"crashed secondary": func(r *checkedRun) {
			r.crash(r.secondary)
			r.awaitSoleServer(r.primary, 5*time.Second)
			r.primary, r.secondary = r.secondary, r.primary
		},
		"crashed pair":       (*checkedRun).crashBoth,
		"pair without power": (*checkedRun).cutBothPower,
		"stopped pair":       (*checkedRun).stopBoth,
	}
	runVariants(t, 6, variants, func(r *checkedRun) {
		r.restoreImage(r.primary, drawElement(r.simulation, volumeNames), r.backups[r.primary][0])
		r.requireValidCopiesOnceChecked()
	})
}

// The node may refuse the images, or follow them by their identities. No operator but the one who corrects the names is allowed.
func TestL08ExchangedImagesAreNeverTakenForEachOther(t *testing.T) {
	runVariants(t, 4, primaryEndings, func(r *checkedRun) {
		r.exchangeImages(r.primary)
		r.start(r.primary)
		if r.DrawBool(0.5) {
			r.start(r.secondary)
		}
		r.RunFor(15 * time.Second)
	})
}

func TestL09EmptyPeerOfFullSurvivorStaysInconsistent(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) {
			options.LogSize, options.VerifyPeriod = smallLogSize, 24*time.Hour
		}
		r := startCheckedRun(s)
		r.isIdle = true
		// The resync of this many ranges outlasts the crash.
		var bulkBlocks []int64
		for index := range int64(300) {
			bulkBlocks = append(bulkBlocks, 10_000+index*70)
		}
		r.oracle.trackBlocks(bulkBlocks)
		r.writeAndFlush(bulkBlocks...)
		r.RunFor(settleTime)
		r.degrade()
		r.wipeStore(r.secondary, true)
		source, target := r.Hosts[r.primary].Disk, r.Hosts[r.secondary].Disk
		source.Faults.IsFull = true
		r.start(r.secondary)
		// A survivor may also refuse the resync until it has space.
		r.RunUntil(10*time.Second, func() bool { return r.getStatus(r.primary).Resync.Running })
		target.Faults.ExtraDelay = world.Delay{Min: 100 * time.Millisecond, Max: 200 * time.Millisecond}
		r.RunFor(2*time.Second + time.Duration(r.Random.Int64N(int64(4*time.Second))))
		r.crash(r.primary)
		r.healAll(r.primary)
		r.requireValidCopiesOnceChecked()
		r.requireCorrectOutcome()
	})
}

func TestL10CloneOfSurvivorIsRefused(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.degrade()
		r.runClone(r.primary, func() {
			r.RunFor(25 * time.Second)
			r.awaitSoleServer(r.primary, 0)
		})
	})
}

func TestL11ExcludedNodeNeverServesAfterWitnessRestore(t *testing.T) {
	runVariants(t, 4, map[string]script{
		"stale secondary": func(*checkedRun) {},
		"stale primary":   func(r *checkedRun) { r.primary, r.secondary = r.secondary, r.primary },
	}, func(r *checkedRun) {
		survivor, staleNode := r.primary, r.secondary
		r.Witness.SetReachable(staleNode, false)
		witnessBackup := r.Witness.GetSnapshot()
		r.Network.Cut()
		r.awaitSoleServer(survivor, 10*time.Second)
		r.writeAndFlush(r.listWrittenColdBlocks()...)
		drawElement(r.simulation, []fault{r.isolate, r.crash, r.cutPower})(survivor)
		r.Witness.Restore(witnessBackup)
		r.Witness.SetReachable(staleNode, true)
		r.RunFor(time.Second)
		require(!r.RunUntil(25*time.Second, func() bool { return r.getStatus(staleNode).Serving }), "the excluded node %s serves", staleNode)
	})
}

func TestL12RestoredStoreCatchesUpBeforeItServes(t *testing.T) {
	restartAndWrite := func(r *checkedRun, ids ...block.NodeID) {
		r.backups[r.primary] = []backup{r.takeBackup(r.primary)}
		for _, id := range ids {
			r.start(id)
		}
		r.waitUntil(recoveryTimeout, "served", func() bool { return r.getStatus(r.record.Primary).Serving })
		r.writeAndFlush(r.listWrittenColdBlocks()...)
	}
	runVariants(t, 6, map[string]script{
		"backup of a stopped pair": func(r *checkedRun) {
			r.stopWitness()
			r.stopBoth()
			restartAndWrite(r, nodeA, nodeB)
			r.RunFor(settleTime)
			r.stopBoth()
			r.Witness.SetDown(false)
		},
		"backup of the last second": func(r *checkedRun) {
			restartAndWrite(r)
			drawElement(r.simulation, []func(){r.crashBoth, r.cutBothPower})()
		},
		"backup of a stopped survivor": func(r *checkedRun) {
			r.degrade()
			r.stopAndWait(r.primary)
			restartAndWrite(r, r.primary)
			r.stopAndWait(r.primary)
		},
	}, func(r *checkedRun) {
		r.restoreStore(r.primary, r.backups[r.primary][0])
		r.start(r.primary)
		if r.DrawBool(0.5) {
			r.start(r.secondary)
		}
		r.RunFor(15 * time.Second)
	})
}

func TestL13ForcedPromotionReportListsEveryDiscardedBlock(t *testing.T) {
	for name, isEmpty := range map[string]bool{"empty peer": true, "stale peer": false} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 4, func(s *simulation) {
				s.configure = func(options *pair.Options) { options.LogSize = smallLogSize }
				r := startCheckedRun(s)
				r.isIdle = true
				r.degrade()
				r.writeAndFlush(r.warmBlocks...)
				r.endProcess(r.primary)
				if isEmpty {
					r.wipeStore(r.secondary, true)
				}
				r.start(r.secondary)
				r.RunFor(operatorDelay)
				r.forcePromotion(r.secondary)
				r.start(r.primary)
				r.RunFor(10 * time.Second)
				reports, contents := r.nodes[r.primary].pair.ListDivergences(), map[*blockState][]byte{}
				for b := range r.oracle.iterateBlocks() {
					contents[b] = r.oracle.getCopy(r.primary, b)
				}
				r.discardLocalWrites(r.primary)
				r.awaitInSync()
				for b := range r.oracle.iterateBlocks() {
					isKept := bytes.Equal(contents[b], r.oracle.getCopy(r.primary, b))
					require(isKept || isReported(reports, b), "block %d of %s was discarded without a report", b.index, b.volume)
				}
			})
		})
	}
}

func TestL14DroppedWritesAreReportedDespiteCrash(t *testing.T) {
	for name, isFlushed := range map[string]bool{"flushed": true, "unflushed": false} {
		t.Run(name, func(t *testing.T) {
			runChecked(t, 12, func(r *checkedRun) {
				r.isIdle = true
				r.RunFor(100 * time.Millisecond)
				faultyNode, b := drawElement(r.simulation, bothNodes), r.drawColdBlock()
				r.redirectWrites(faultyNode, 1, false)
				requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
				if isFlushed {
					requireNoError(r.execute(b.volume, &block.Request{Op: block.OpFlush}))
				}
				if r.crash(faultyNode); r.DrawBool(0.5) {
					r.crash(faultyNode.Peer())
				}
				r.endFaults()
				r.runVerify()
				requireNoError(r.readBlock(b))
				// Until its close entry is durable, a dropped write equals one that the crash has interrupted.
				require(!isFlushed || isReported(r.listReports(), b), "the dropped write of block %d of %s was not reported", b.index, b.volume)
			})
		})
	}
}

// This history was that of seed 12254970.
func TestL16FailedSyncBesidePowerLossLeavesBlockReadable(t *testing.T) {
	runChecked(t, 60, func(r *checkedRun) {
		r.stopWitness()
		r.Hosts[r.primary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", SyncErrorRate: 0.4}
		for !r.hasFailedSync(r.primary) {
			r.startBurst()
			r.RunFor(10 * time.Millisecond)
		}
		r.RunFor(time.Duration(r.Random.Int64N(int64(time.Second))))
		r.cutPower(r.secondary)
		r.start(r.secondary)
		r.RunFor(5 * time.Second)
	})
}
