package simulation

import (
	"bytes"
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
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

// The cases of damage that need a simulated disk. test/verify has the others, on real processes.

var damagedPath = getImagePath("vm00")

// startWithIdleGuests returns a pair in which the first area of vm00 is written and durable. Only `verify run` scans it.
func startWithIdleGuests(s *simulation) *guests {
	configure := s.configure
	s.configure = func(options *pair.Options) {
		options.VerifyPeriod = 24 * time.Hour
		configure(options)
	}
	g := startGuests(s)
	g.isStopped = true
	g.writeFirstArea()
	s.RunFor(3 * time.Second)
	return g
}

func (g *guests) writeFirstArea() {
	requireNoError(g.execute("vm00", &block.Request{Op: block.OpWrite, Length: areaBlocks * block.Size}))
	requireNoError(g.execute("vm00", &block.Request{Op: block.OpFlush}))
}

// requireBlockReport requires that reports has exactly the block at index, with the given attributes.
func requireBlockReport(reports []divergence.Report, index int64, cause divergence.Cause, id block.NodeID, isRepaired bool) {
	require(slices.ContainsFunc(reports, func(report divergence.Report) bool {
		return report.FirstBlock == index && report.BlockCount == 1 && report.Cause == cause &&
			report.DamagedNode != nil && *report.DamagedNode == id && report.Repaired == isRepaired
	}), "block %d on node %s is not reported as %s, repaired: %t, in %+v", index, id, cause, isRepaired, reports)
}

func (g *guests) cutPowerOfBoth() {
	for _, host := range g.Hosts {
		host.PowerOff()
	}
}

func (g *guests) startBothAndAwaitSync() {
	g.start(nodeA)
	g.start(nodeB)
	g.awaitInSync()
}

func TestDamageUnreadableBlocks(t *testing.T) {
	forEachSeed(t, 50, func(s *simulation) {
		g := startWithIdleGuests(s)
		s.Hosts[nodeA].Disk.MarkUnreadable(damagedPath, 1)
		s.Hosts[nodeB].Disk.MarkUnreadable(damagedPath, 3)
		g.requireReadable("vm00", 0, 2*block.Size)
		requireBlockReport(s.runVerify().Divergences, 3, divergence.ReadError, nodeB, true)
		requireBlockReport(s.reports, 1, divergence.ReadError, nodeA, true)

		for _, host := range s.Hosts {
			host.Disk.MarkUnreadable(damagedPath, 2)
		}
		require(g.execute("vm00", &block.Request{Op: block.OpRead, Offset: 2 * block.Size, Length: block.Size}) != nil, "a block without a readable copy was read")
		g.writeFirstArea()
		g.checkFinalState()
	})
}

// The guests check every reply, so a repair that undoes a write fails the run.
func TestDamageRepairRacesWithWrites(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		g := startGuests(s)
		faultyNode := block.NodeID(s.Random.IntN(2))
		for range 20 {
			g.isStopped = true
			s.RunFor(200 * time.Millisecond) // The guests inspect the disks at each acknowledgement.
			index := s.Random.Int64N(areaBlocks)
			s.Hosts[faultyNode].Disk.MarkUnreadable(damagedPath, index)
			g.isStopped = false
			g.burst(4)
			s.runVerify()
			require(len(s.runVerify().Divergences) == 0, "block %d was not repaired", index)
		}
		g.checkFinalState()
		g.requireCauses(divergence.ReadError)
	})
}

func TestDamageFailedRepairKeepsTheBlockChecked(t *testing.T) {
	forEachSeed(t, 50, func(s *simulation) {
		g := startWithIdleGuests(s)
		disk := s.Hosts[nodeA].Disk
		disk.DamageBlock(damagedPath, 1)
		s.Hosts[nodeB].Disk.DamageBlock(damagedPath, 4)
		disk.Faults = world.DiskFaults{PathSuffix: damagedPath, WriteErrorRate: 1}
		reports := s.runVerify().Divergences
		requireBlockReport(reports, 1, divergence.ChecksumMismatch, nodeA, false)
		requireBlockReport(reports, 4, divergence.ChecksumMismatch, nodeB, true)

		// Alone, the node must still know that its copy is wrong, unless the failed write has landed.
		s.Hosts[nodeB].Process().Crash()
		s.waitUntil(recoveryTimeout, "degraded", func() bool { return s.record.Degraded && s.getStatus(nodeA).Serving })
		_ = g.execute("vm00", &block.Request{Op: block.OpRead, Offset: block.Size, Length: block.Size}) // The guest checks a success.
		disk.Faults = world.DiskFaults{}
		g.startBothAndAwaitSync()
		g.requireReadable("vm00", 0, areaBlocks*block.Size)
		g.checkFinalState()
	})
}

func TestDamageAfterBothLosePower(t *testing.T) {
	forEachSeed(t, 200, func(s *simulation) {
		g := startWithIdleGuests(s)
		old := s.Hosts[nodeA].Disk.GetCurrentBlock(damagedPath, 2)
		g.isStopped = false
		g.burst(4)
		s.RunFor(time.Duration(s.Random.Int64N(int64(2 * time.Millisecond))))
		g.isStopped = true
		g.writeFirstArea()
		g.cutPowerOfBoth()
		s.Hosts[nodeB].Disk.MarkUnreadable(damagedPath, 1)
		g.startBothAndAwaitSync()
		s.runVerify() // The marked regions may still await their comparison.
		isUnrepaired := func(report divergence.Report) bool { return !report.Repaired && report.Cause != divergence.Unverified }
		// The image check may still be reading a repaired block back.
		s.waitUntil(time.Second, "repaired", func() bool { return !slices.ContainsFunc(s.nodes[nodeA].pair.ListDivergences(), isUnrepaired) })

		// The checksums from before the power loss must not make the old content look right.
		faultyNode := block.NodeID(s.Random.IntN(2))
		s.awaitWriteBack("vm00", 2)
		s.Hosts[faultyNode].Disk.SetBlock(damagedPath, 2, old)
		s.runVerify()
		requireBlockReport(s.reports, 2, divergence.ChecksumMismatch, faultyNode, true)
		require(!bytes.Equal(s.Hosts[faultyNode].Disk.GetCurrentBlock(damagedPath, 2), old), "the old content is back")
		g.checkFinalState()
	})
}

func TestDamageIsListedAfterTheClockIsSetBack(t *testing.T) {
	forEachSeed(t, 10, func(s *simulation) {
		var clockError time.Duration
		s.configure = func(options *pair.Options) {
			readClock := options.WallClock
			options.WallClock = func() time.Time { return readClock().Add(clockError) }
		}
		g := startWithIdleGuests(s)
		s.Hosts[nodeA].Disk.DamageBlock(damagedPath, 1)
		s.runVerify()
		s.RunFor(time.Second) // The image check that follows must not read one copy before the next fault, and the other after it.
		clockError = -time.Hour
		for _, host := range s.Hosts {
			host.Disk.MarkUnreadable(damagedPath, 1)
		}
		for _, expected := range []int{1, 0} {
			s.runVerify()
			s.RunFor(time.Second)
			for _, host := range s.Hosts {
				count := s.getStatus(host.Node).UnrepairedDivergences
				require(count == expected, "node %s lists %d unrepaired reports, expected %d", host.Node, count, expected)
			}
			g.writeFirstArea()
		}
	})
}

// The sync that follows an Extend can stall every write to the disk.
func TestVerifyOfIntactImageDoesNotExtendIt(t *testing.T) {
	runScenario(t, func(c *scenario) {
		countByKind := map[store.Kind]int{}
		for _, host := range c.Hosts {
			host.Disk.OnApply = func(_ string, op *store.Op) { countByKind[op.Kind]++ }
		}
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			_, err := p.RunVerify(t, admin.Scope{}, admin.Operation{})
			return err
		}))
		require(countByKind[store.ListExtents] > 0 && countByKind[store.Extend] == 0, "the operations by kind were %v", countByKind)
	})
}

// Most limits of the design concern damage to blocks with recent writes, which TestRandomFaults rarely combines with an outage of both nodes.
func TestOutageWithDamageToRecentWrites(t *testing.T) { forEachSeed(t, 100, runOutageWithDamage) }

func runOutageWithDamage(s *simulation) {
	r := startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
	r.runRandomDelay()
	r.noteRecovery()
	if s.DrawBool(0.3) {
		r.inject(r.endProcess, drawElement(s, bothNodes))
		r.RunFor(3 * time.Second)
		r.runRandomDelay()
	}
	if s.DrawBool(0.2) {
		r.inject(r.failDisk, drawElement(s, bothNodes))
	}
	r.burst(4)
	r.RunFor(time.Duration(r.Random.Int64N(int64(drawElement(s, []time.Duration{time.Millisecond, 20 * time.Millisecond})))))
	r.inject(r.failBothNodes, drawElement(s, bothNodes))
	if s.DrawBool(0.6) {
		r.inject(r.damageRandomLog, drawElement(s, bothNodes))
	}
	for range 1 + s.Random.IntN(3) {
		b := drawElement(s, r.oracle.blocks[drawElement(s, volumeNames)])
		drawElement(s, []func(block.NodeID, *blockState){r.flipBit, r.markUnreadable})(drawElement(s, bothNodes), b)
	}
	if s.DrawBool(0.5) {
		r.inject(r.restart, drawElement(s, bothNodes))
		r.runRandomDelay()
	}
	if id := drawElement(s, bothNodes); s.DrawBool(0.2) {
		r.promoteAndRead(id)
	}
	r.requireCorrectOutcome()
}

// promoteAndRead serves every block from id alone, by `promote --force` if that is necessary, and then lets its peer rejoin.
func (r *checkedRun) promoteAndRead(id block.NodeID) {
	r.healAll(id)
	r.stopAndWait(id.Peer())
	r.restart(id)
	r.RunFor(operatorDelay)
	if !r.getStatus(id).Serving {
		r.promote(id)
	}
	r.awaitSoleRole(id, operatorDelay)
	r.executeAll(block.OpRead, r.oracle.allBlocks, func(*blockState, error) {})
	r.rejoinDivergedNode(id.Peer())
}

// damageRandomLog damages the log of the stopped node id.
func (r *checkedRun) damageRandomLog(id block.NodeID) {
	r.damageFiles(id, drawElement(r.simulation, []fileDamage{flippedFile, truncatedFile, zeroedFile, missingFile, staleFile}), logPath)
}

// A log that is cut short or old must not pass for the current one, since the excluded peer would then undo acknowledged writes.
func TestSurvivorLosesPowerAndTwoOfItsFilesGoBack(t *testing.T) {
	runChecked(t, 40, func(r *checkedRun) {
		r.degrade()
		r.burst(8)
		r.runRandomDelay()
		r.backups[r.primary] = []backup{r.takeBackup(r.primary)}
		r.burst(8)
		r.runRandomDelay()
		r.cutPower(r.primary)
		paths := r.listMetadataPaths(r.primary)
		path := drawElement(r.simulation, slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !slices.Contains(paths, getTwinPath(path)) }))
		r.damageFiles(r.primary, drawElement(r.simulation, []fileDamage{truncatedFile, staleFile}), path, getTwinPath(path))
	})
}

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
