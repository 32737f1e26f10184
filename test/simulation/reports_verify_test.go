package simulation

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

// startUnchecked submits request to the primary without a record in the history, which is kept by sector.
func (c *scenario) startUnchecked(volume string, request *block.Request, done func()) {
	a := c.nodes[c.record.Primary].attachments[volume]
	request.OnDone = func() {
		requireNoError(request.Err)
		a.Device.Release(request)
		done()
	}
	request.OnAdmit = func() {
		if request.Op == block.OpWrite {
			fillStamp(request.Data, 1)
		}
		a.Device.Submit(request)
	}
	a.Executor.Post(func() {
		if a.Device.Admit(request) {
			request.OnAdmit()
		}
	})
}

func TestCrashAfterLargeTrimLeavesLittleToCompare(t *testing.T) {
	const size, requestSize, maxComparedBytes = 16 << 30, 128 << 20, 512 << 20
	runForEachRole(t, func(c *scenario, id block.NodeID) {
		c.createVolume("trimmed", size)
		pendingCount := 0
		for offset := int64(0); offset < size; offset += requestSize {
			pendingCount++
			c.startUnchecked("trimmed", &block.Request{Op: block.OpZero, Offset: offset, Length: requestSize}, func() { pendingCount-- })
		}
		require(c.RunUntil(5*time.Second, func() bool { return pendingCount == 0 }), "%d trims have not ended", pendingCount)
		c.crashAndRestart(id)
		c.requireRecovery()
		comparedBytes := c.getStatus(c.record.Primary).Resync.TotalBytes
		require(comparedBytes <= maxComparedBytes, "the resync covered %d bytes", comparedBytes)
	})
}

// fillVolume creates a volume, and writes and flushes all its blocks.
func (c *scenario) fillVolume(name string, blockCount int64) {
	const requestBlocks = block.MaxChunkSize / block.Size
	c.createVolume(name, blockCount*block.Size)
	for first := int64(0); first < blockCount; first += requestBlocks {
		requireNoError(c.writeBlocks(c.primary, name, first, min(requestBlocks, blockCount-first)))
	}
	requireNoError(c.execute(name, &block.Request{Op: block.OpFlush}))
}

func TestVerifyReadsEqualCopiesOnceInLargeRequests(t *testing.T) {
	const blockCount = 1000
	forEachSeed(t, 2, func(s *simulation) {
		c := &scenario{injector: &injector{guests: startWithIdleGuests(s)}, primary: nodeA}
		c.fillVolume("full", blockCount)
		var readCount, readBytes int
		s.Hosts[nodeB].Disk.OnApply = func(path string, op *store.Op) {
			if path == getImagePath("full") && op.Kind == store.Read {
				require(op.Process != nil, "the loop hashes a read of %d bytes", len(op.Data))
				readCount, readBytes = readCount+1, readBytes+len(op.Data)
			}
		}
		require(len(s.runVerify().Divergences) == 0, "verify reports a divergence")
		require(readCount == 4 && readBytes == blockCount*block.Size, "verify made %d reads of %d bytes", readCount, readBytes)
	})
}

// Equal digests say nothing about the table, and matching tables nothing about the other copy.
func TestVerifyFindsDamageThatOnlyOneCheckShows(t *testing.T) {
	const blockCount, equalIndex, collidingIndex = 300, 70, 299
	forEachSeed(t, 2, func(s *simulation) {
		c := &scenario{injector: &injector{guests: startWithIdleGuests(s)}, primary: nodeA}
		c.fillVolume("full", blockCount)
		path := getImagePath("full")
		for _, host := range s.Hosts {
			host.Disk.SetBlock(path, equalIndex, make([]byte, block.Size))
		}
		original, colliding := make([]byte, block.Size), make([]byte, block.Size)
		fillStamp(original, originalStamp)
		fillStamp(colliding, collidingStamp)
		c.lastStamp = originalStamp - 1
		requireNoError(c.writeBlocks(c.primary, "full", collidingIndex, 1))
		requireNoError(c.execute("full", &block.Request{Op: block.OpFlush}))
		c.awaitWriteBack("full", collidingIndex)
		require(slices.Equal(s.Hosts[nodeB].Disk.GetCurrentBlock(path, collidingIndex), original), "the write has another stamp")
		require(checksum.Compute(colliding) == checksum.Compute(original), "the checksums do not collide")
		s.Hosts[nodeB].Disk.SetBlock(path, collidingIndex, colliding)

		causes := map[int64]divergence.Cause{}
		for _, report := range s.runVerify().Divergences {
			causes[report.FirstBlock] = report.Cause
		}
		require(len(causes) == 2 && causes[equalIndex] == divergence.NoGoodCopy && causes[collidingIndex] == divergence.Undecided, "verify reports %v", causes)
	})
}

func TestVerifyYieldsToSlowedGuestsWithinAllowance(t *testing.T) {
	// A cycle is planned to take 7,200 s, and may pause for 14.4 s.
	const verifyPeriod, plannedCycle, allowance = 8640 * time.Second, 7200 * time.Second, 14400 * time.Millisecond
	const name, size, writtenSize = "vm00", 2 << 30, 32 << 20
	forEachSeed(t, 2, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = verifyPeriod }
		g := &guests{simulation: s, histories: map[string]history{name: {}}, unflushed: map[string][]*write{}}
		s.setUp(size, name)
		for offset := int64(0); offset < writtenSize; offset += wire.MaxBlockCount * block.Size {
			requireNoError(g.execute(name, &block.Request{Op: block.OpWrite, Offset: offset, Length: wire.MaxBlockCount * block.Size}))
		}
		a := s.nodes[s.record.Primary].attachments[name]
		// A chunk takes chunkTime, which is about half of the time that the plan has for it.
		const chunkTime = 200 * time.Millisecond
		s.Hosts[s.record.Primary.Peer()].Disk.Faults.ExtraDelay = world.Delay{Min: chunkTime, Max: chunkTime}
		disk, slowsGuests := s.Hosts[s.record.Primary].Disk, false
		usualDelay := world.Delay{Min: 40 * time.Millisecond, Max: 40 * time.Millisecond} // It hides the disk's random delays.
		disk.Faults.ExtraDelay = usualDelay
		disk.OnApply = func(path string, op *store.Op) {
			if slowsGuests && path == getImagePath(name) && len(op.Data) > block.Size {
				disk.Faults.ExtraDelay = world.Delay{Min: 2 * usualDelay.Min, Max: 2 * usualDelay.Max}
				s.After(chunkTime, func() { disk.Faults.ExtraDelay = usualDelay })
			}
		}
		// measureProgress keeps a guest reading, and returns the planned time of what verify covered meanwhile.
		measureProgress := func(duration time.Duration) time.Duration {
			before := s.getStatus(s.record.Primary).Verify.CycleDoneBytes
			for end := s.Now() + duration; s.Now() < end; s.RunFor(10 * time.Millisecond) {
				a.Executor.Post(func() {
					g.submit(a, &block.Request{Op: block.OpRead, Offset: size/2 + s.Random.Int64N(1000)*block.Size, Length: block.Size}, func() {})
				})
			}
			return time.Duration(float64(plannedCycle) / size * float64(s.getStatus(s.record.Primary).Verify.CycleDoneBytes-before))
		}

		measureProgress(10 * time.Second)
		progress := measureProgress(20 * time.Second)
		require(progress > 17*time.Second, "verify covered %s in 20 s beside guests that it does not slow", progress)
		slowsGuests = true
		progress = measureProgress(20 * time.Second)
		require(progress < 15*time.Second, "verify covered %s in 20 s although it slowed the guests", progress)
		progress += measureProgress(60 * time.Second)
		require(progress > 77*time.Second-allowance, "verify covered %s in 80 s, with an allowance of %s", progress, allowance)
	})
}

// One node's disk cannot list the extents of the first volume.
func TestVerifyContinuesAfterFailingVolume(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.createVolume("cold", 1<<20)
		requireNoError(c.writeBlocks(c.primary, "cold", 7, 2))
		disk := c.Hosts[block.NodeID(c.Random.IntN(2))].Disk
		previousOnApply := disk.OnApply
		disk.OnApply = func(path string, op *store.Op) {
			if op.Kind == store.ListExtents && path == getImagePath("vm00") {
				op.Err = unix.EIO
			} else if previousOnApply != nil {
				previousOnApply(path, op)
			}
		}
		isRepaired := func(reports []divergence.Report, index int64) bool {
			return slices.ContainsFunc(reports, func(report divergence.Report) bool {
				return report.Volume == "cold" && report.FirstBlock == index && report.Repaired
			})
		}
		period := time.Duration(c.getStatus(c.primary).Verify.PeriodSeconds * float64(time.Second))
		c.RunFor(period)
		disk.DamageBlock(getImagePath("cold"), 7)
		c.RunFor(period)
		require(isRepaired(c.reports, 7), "continuous verify did not reach the second volume within a period: %+v", c.reports)
		for _, node := range []block.NodeID{c.primary, c.secondary} {
			status := c.getStatus(node)
			require(len(status.Verify.Unverifiable) == 1 && status.Verify.Unverifiable[0].Volume == "vm00" && len(status.Warnings) > 0,
				"the status of node %s does not list the unverifiable volume: %+v", node, status)
		}

		disk.DamageBlock(getImagePath("cold"), 8)
		reports := c.runVerify().Divergences
		require(slices.ContainsFunc(reports, func(report divergence.Report) bool { return report.Cause == divergence.Unverifiable }), "`verify run` reports only %+v", reports)
		require(isRepaired(c.reports, 8), "`verify run` did not reach the second volume: %+v", reports)

		disk.OnApply = previousOnApply
		c.waitUntil(time.Minute, "verifiable", func() bool { return c.getStatus(c.secondary).UnrepairedDivergences == 0 })
	})
}

func TestVerifyRunReportsOfflineVolume(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeColdVolume()
		c.configure = func(options *pair.Options) { options.Files = deniedPathFileSystem{options.Files, coldPath} }
		c.stopAndWait(c.primary)
		c.start(c.primary)
		c.awaitInSync()
		require(containsPhrase(c.getStatus(c.primary).Problems, "is offline"), "the volume is not offline")
		startedAt := c.getStatus(c.primary).Verify.OldestUncompared
		for _, id := range bothNodes {
			var result admin.ScanResult
			requireNoError(c.runCommand(id, func(t *task.Task, p *pair.Pair) (err error) {
				result, err = p.RunVerify(t, admin.Scope{}, admin.Operation{})
				return err
			}))
			reports := result.Divergences
			require(len(reports) == 1 && reports[0].Volume == coldVolume && reports[0].BlockCount == coldBlockCount && reports[0].Cause == divergence.Unverifiable,
				"`verify run` on node %s reports %+v", id, reports)
		}
		age := c.getStatus(c.primary).Verify.OldestUncompared.Sub(startedAt)
		require(age < 2*time.Second, "`verify run` has advanced the oldest uncompared block by %v", age)
	})
}

func TestDeletionDuringScanLeavesNoUnrepairedReport(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		// Each chunk has several reports, of which the deletion interrupts only the later ones.
		for index := int64(0); index < coldBlockCount; index += 2 {
			c.Hosts[nodeA].Disk.SetBlock(coldPath, index, foreignContent)
			c.Hosts[nodeB].Disk.SetBlock(coldPath, index, foreignContent)
		}
		n := c.nodes[c.primary]
		n.run(func(t *task.Task) error {
			_, err := n.pair.RunVerify(t, admin.Scope{Volume: coldVolume}, admin.Operation{})
			return err
		}, func(error) {})
		c.RunFor(time.Duration(c.Random.Int64N(int64(20 * time.Millisecond))))
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.DeleteVolume(t, coldVolume, admin.Operation{}) }))
		c.RunFor(time.Second)
		for _, id := range bothNodes {
			reports := c.nodes[id].pair.ListDivergences()
			require(!slices.ContainsFunc(reports, func(report divergence.Report) bool { return !report.Repaired }), "node %s has the reports %+v", id, reports)
		}
	})
}
