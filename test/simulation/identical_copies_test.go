package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// listStream returns consecutive writes of length bytes.
func listStream(offset, length int64, count int) (requests []*block.Request) {
	for index := range int64(count) {
		requests = append(requests, &block.Request{Op: block.OpWrite, Offset: offset + index*length, Length: length})
	}
	return requests
}

// executeTogether submits requests to the primary in one turn, and returns the time until the last reply.
func (g *guests) executeTogether(requests []*block.Request) time.Duration {
	a, remaining, startedAt := g.nodes[g.record.Primary].attachments[volumeNames[0]], len(requests), g.Now()
	a.Executor.Post(func() {
		for _, request := range requests {
			g.submit(a, request, func() { remaining-- })
		}
	})
	require(g.RunUntil(recoveryTimeout, func() bool { return remaining == 0 }), "%d requests were never answered", remaining)
	return g.Now() - startedAt
}

// submitRandomStream starts consecutive writes across a hot area, with random boundaries, gaps and FUA flags.
func (g *guests) submitRandomStream(a *attachment) {
	const areaSize = areaBlocks * block.Size
	area := areaOffsets[g.requestRandom.IntN(len(areaOffsets))]
	var submitFrom func(offset int64)
	submitFrom = func(offset int64) {
		for offset < areaSize && !a.isClosed && !g.isStopped && !g.isIdle {
			length := min(areaSize-offset, (1+g.requestRandom.Int64N(14))*block.SectorSize)
			request := &block.Request{Op: block.OpWrite, Offset: area + offset, Length: length, FUA: g.requestRandom.Float64() < 0.1}
			if !g.isReadOnly(a.Name, request) {
				g.submit(a, request, func() {})
			}
			if offset += length; g.requestRandom.Float64() < 0.2 {
				a.Executor.After(time.Duration(g.requestRandom.Int64N(int64(time.Millisecond))), func() { submitFrom(offset) })
				return
			} else if g.requestRandom.Float64() < 0.2 {
				g.submitRandom(a, func() {})
			}
		}
	}
	submitFrom(g.requestRandom.Int64N(8) * block.SectorSize)
}

func startIdleGuests(s *simulation) *guests {
	g := startGuests(s)
	g.isIdle = true
	g.RunFor(time.Second)
	return g
}

func TestMisalignedStreamRunsConcurrently(t *testing.T) {
	const depth, roundCount, offset = 32, 10, 1 << 20
	forEachSeed(t, 20, func(s *simulation) {
		g := startIdleGuests(s)
		var aligned, misaligned time.Duration
		for range roundCount {
			aligned += g.executeTogether(listStream(offset, block.Size, depth))
			misaligned += g.executeTogether(listStream(offset+block.SectorSize, block.Size, depth))
		}
		require(misaligned < 3*aligned, "misaligned writes took %s, and aligned ones %s", misaligned, aligned)
		g.requireReadable(volumeNames[0], offset, depth*block.Size)
		g.requireReadable(volumeNames[0], offset+depth*block.Size, block.Size)
	})
}

// The guests check each acknowledgement against both disks, and each read against the history.
func TestMisalignedStreamsBesideOtherRequests(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		g := startGuests(s)
		a := g.nodes[g.record.Primary].attachments[volumeNames[0]]
		for range 100 {
			a.Executor.Post(func() { g.submitRandomStream(a) })
			g.RunFor(time.Duration(g.Random.Int64N(int64(10 * time.Millisecond))))
		}
		g.checkFinalState()
		require(g.errorCount == 0, "%d requests failed", g.errorCount)
	})
}

func TestLostBlockFailsOnlyTheWriteThatTouchesIt(t *testing.T) {
	const writeCount = 4
	forEachSeed(t, 20, func(s *simulation) {
		g := startIdleGuests(s)
		const offset = 1 << 20
		g.executeTogether(listStream(offset, block.Size, writeCount+1))
		requireNoError(g.execute(volumeNames[0], &block.Request{Op: block.OpFlush}))
		for _, host := range g.Hosts {
			host.Disk.DamageBlock(getImagePath(volumeNames[0]), offset/block.Size+writeCount)
		}
		requests := listStream(offset+block.SectorSize, block.Size, writeCount)
		g.executeTogether(requests)
		for index, request := range requests {
			require((request.Err != nil) == (index == writeCount-1), "write %d of %d ends with %v", index, writeCount, request.Err)
		}
		g.requireReadable(volumeNames[0], offset, writeCount*block.Size)
	})
}

// The timeout is below the period of the background checkpoint, which would wake a forgotten waiter.
func TestConcurrentLargeDiscardsAreAnswered(t *testing.T) {
	const discardCount, roundCount, timeout = 4, 5, 500 * time.Millisecond
	runScenario(t, func(c *scenario) {
		c.createVolume("trimmed", discardCount*block.MaxZeroSize)
		for round := range roundCount {
			pendingCount := discardCount
			for index := range int64(discardCount) {
				request := &block.Request{Op: block.OpZero, Offset: index * block.MaxZeroSize, Length: block.MaxZeroSize}
				c.startUnchecked("trimmed", request, func() { pendingCount-- })
			}
			require(c.RunUntil(timeout, func() bool { return pendingCount == 0 }), "%d discards of round %d have no reply after %s", pendingCount, round, timeout)
		}
	})
}

func TestUnalignedDiscardNeedsNoSpace(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.createVolume("sparse", 16*block.Size)
		requireNoError(c.writeBlocks(c.primary, "sparse", 4, 4))
		c.RunFor(time.Second)
		for _, host := range c.Hosts {
			host.Disk.Faults.IsFull, host.Disk.Faults.PathSuffix = true, ".img"
		}
		// The edges are holes in the first two requests, and hold data in the last.
		for _, extent := range []block.Extent{{Offset: 512, Length: 512}, {Offset: 512, Length: 5 * block.Size}, {Offset: 6*block.Size + 512, Length: 9 * block.Size}} {
			requireNoError(c.executeOn(c.primary, "sparse", &block.Request{Op: block.OpZero, Offset: extent.Offset, Length: extent.Length}))
		}
		c.requireReadable("sparse", 0, 16*block.Size)
		c.requireIdentical("sparse", 0, 16)
		c.requireRecovery()
	})
}

func TestUnalignedDiscardsTakeTheirBuffersFromThePool(t *testing.T) {
	const discardCount, stride = 2000, 4 * block.Size
	forEachSeed(t, 1, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.createVolume("trimmed", discardCount*stride)
		c.RunFor(time.Second)
		pendingCount := discardCount
		for index := range int64(discardCount) {
			c.startUnchecked("trimmed", &block.Request{Op: block.OpZero, Offset: index*stride + 512, Length: 2 * block.Size}, func() { pendingCount-- })
		}
		require(c.RunUntil(time.Second, func() bool { return c.getStatus(c.primary).PoolUsedBytes > 0 }), "the pool is unused, and %d discards are pending", pendingCount)
		require(c.RunUntil(recoveryTimeout, func() bool { return pendingCount == 0 }), "%d discards have no reply", pendingCount)
		c.requireRecovery()
	})
}

func (c *scenario) discardColdBlocks(first, count int64) error {
	return c.execute(coldVolume, &block.Request{Op: block.OpZero, Offset: first * block.Size, Length: count * block.Size})
}

func TestFullSoleNodeDiscardsWrite(t *testing.T) {
	for name, test := range map[string]struct{ first, count int64 }{
		"whole volume": {0, coldBlockCount}, "written blocks": {0, loggedBlockCount}, "one written block": {1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeAloneBeforeFaults(imageFaults["full disk"])
				requireNoError(c.discardColdBlocks(test.first, test.count))
				c.requireColdWriteReadable()
				if c.Random.IntN(2) == 0 {
					requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
				}
				c.cutPower(c.primary)
				c.start(c.primary)
				c.awaitSoleServer(c.primary, recoveryTimeout)
				c.requireColdWriteReadable()
				c.requireRecovery()
			})
		})
	}
}

func TestDiscardFreesSpaceAfterManyFailedWrites(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeAloneBeforeFaults(world.DiskFaults{PathSuffix: ".img", IsFull: true})
		pendingCount := 0
		for range 2000 {
			pendingCount++
			a, request := c.nodes[c.primary].attachments[coldVolume], &block.Request{Op: block.OpWrite, Offset: int64(pendingCount%8) * 8 * block.Size, Length: 8 * block.Size}
			a.Executor.Post(func() { c.submit(a, request, func() { pendingCount-- }) })
		}
		c.waitUntil(recoveryTimeout, "answered", func() bool { return pendingCount == 0 })
		disk := c.Hosts[c.primary].Disk
		disk.OnApply = func(path string, op *store.Op) {
			if path == coldPath && op.Kind == store.Discard && op.Offset+op.Length == coldBlockCount*block.Size {
				disk.Faults.IsFull = false
			}
		}
		requireNoError(c.discardColdBlocks(0, coldBlockCount))
		c.requireColdWriteReadable()
		c.requireRecovery()
	})
}

func TestFullSoleNodeDiscardsPartOfWrite(t *testing.T) {
	for name, test := range map[string]struct {
		request     block.Request
		repeatCount int
	}{
		"FUA":       {block.Request{Offset: block.Size, Length: 3 * block.Size, FUA: true}, 1},
		"unaligned": {block.Request{Offset: block.SectorSize, Length: 3 * block.Size}, 1},
		"repeated":  {block.Request{Offset: block.Size, Length: 3 * block.Size}, 600},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeAloneBeforeFaults(imageFaults["full disk"])
				c.RunFor(commitTime)
				for range test.repeatCount {
					request := test.request
					request.Op = block.OpZero
					requireNoError(c.execute(coldVolume, &request))
				}
				c.requireColdWriteReadable()
				c.cutPower(c.primary)
				c.start(c.primary)
				c.awaitSoleServer(c.primary, recoveryTimeout)
				c.requireColdWriteReadable()
				c.requireRecovery()
			})
		})
	}
}

// maxRepeatDistance is how many of a sector's latest writes a write may repeat.
const maxRepeatDistance = 3

// File systems return blocks to earlier contents, so that a checksum does not identify a write.
func TestRandomFaultsWithRepeatedContent(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		s.repeatRate = drawElement(s, []float64{0.3, 0.7})
		runRandomFaults(s)
	})
}

// drawStamp returns the stamp of a write at offset: a new one, or at repeatRate that of a recent write there, which is 0 for zeros.
func (g *guests) drawStamp(volume string, offset int64) uint64 {
	if g.repeatRate > 0 && g.requestRandom.Float64() < g.repeatRate {
		writes := g.histories[volume].list(offset / block.SectorSize)
		return writes[len(writes)-1-g.requestRandom.IntN(min(len(writes), maxRepeatDistance))].stamp
	}
	g.lastStamp++
	return g.lastStamp
}

// A few unflushed writes repeat the contents of one block. One node or both lose power, and one then serves beside or without its peer's read errors.
func TestRandomRepeatedContentBeforePowerLoss(t *testing.T) {
	forEachSeed(t, 60, func(s *simulation) {
		r := startCheckedRun(s)
		r.isIdle = true
		r.RunFor(settleTime)
		id, b := drawElement(s, bothNodes), r.drawColdBlock()
		s.repeatRate = 0.8
		r.Witness.SetDown(true) // The peer cannot exclude id.
		for range 2 + s.Random.IntN(2) {
			requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		}
		r.inject(r.cutPower, id)
		if s.DrawBool(0.2) {
			r.inject(r.cutPower, id.Peer())
			r.restart(id.Peer())
			r.RunFor(100 * time.Millisecond)
		}
		r.failReads(id.Peer(), ".img", 1, 25*time.Second)
		r.restart(id)
		r.RunFor(2 * time.Second)
		r.Witness.SetDown(false)
		r.runUntilInSync(20 * time.Second)
		r.inject(r.crash, id.Peer())
		if r.RunUntil(10*time.Second, func() bool { return r.record.Degraded && r.nodes[id].attachments[b.volume] != nil }) {
			_ = r.readBlock(b) // The oracle decides whether it may fail.
		}
		r.requireCorrectOutcome()
	})
}
