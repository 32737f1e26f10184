package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

func TestFailoverIsUnsafeWhileSecondaryHasUnrepairedBlock(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.writeColdVolume()
		failReadsOfFaultyBlock(c.Hosts[faultyNode].Disk)
		c.runVerify()
		c.RunFor(time.Minute)
		for _, id := range bothNodes {
			status := c.getStatus(id)
			require(status.UnrepairedDivergences > 0 && status.WouldTakeOver, "node %s has the status %+v", id, status)
			require(status.CanFailOver == (faultyNode == c.primary), "node %s has the status %+v", id, status)
		}
		c.Hosts[faultyNode].Disk.OnApply = nil
		c.runVerify()
		c.awaitSafeFailover()
	})
}

func TestFailoverIsSafeBesideBlockThatIsLostOnBothNodes(t *testing.T) {
	runChecked(t, 2, func(r *checkedRun) {
		b := r.drawColdBlock()
		r.flipBit(nodeA, b)
		r.flipBit(nodeB, b)
		require(r.readBlock(b) != nil, "the damaged block %d of %s was served", b.index, b.volume)
		require(r.RunUntil(time.Minute, func() bool {
			status := r.getStatus(r.primary)
			return status.UnrepairedDivergences > 0 && status.CanFailOver
		}), "the primary has the status %+v", r.getStatus(r.primary))
	})
}

// readmitWithoutWrite returns once the secondary is listed again, without the write to faultyBlock that the primary cannot read.
func (c *scenario) readmitWithoutWrite(beforeReturn func()) {
	c.writeColdVolume()
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 5*time.Second)
	requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
	c.RunFor(settleDuration)
	failReadsOfFaultyBlock(c.Hosts[c.primary].Disk)
	beforeReturn()
	c.start(c.secondary)
	c.waitUntil(recoveryTimeout, "readmitted", func() bool { return !c.record.Degraded })
	c.runVerify()
}

func TestMissedWriteBesideReadErrorIsNoDamage(t *testing.T) {
	for name, interrupt := range map[string]func(c *scenario){
		"one connection": func(*scenario) {},
		"outage":         func(c *scenario) { c.cutPowerOfBoth(); c.startBothNodes(); c.RunFor(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.readmitWithoutWrite(func() {})
				interrupt(c)
				c.requireLostWriteIsCopied(c.primary)
				c.requireCauses(divergence.ReadError)
			})
		})
	}
}

func TestDamageBesideMissedWriteAndReadErrorIsReported(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.readmitWithoutWrite(func() { c.Hosts[c.secondary].Disk.DamageBlock(coldPath, faultyBlock) })
		require(hasUnrepairedReport(c.reports, c.secondary, divergence.ChecksumMismatch), "the reports are %+v", c.reports)
	})
}

func TestDamageBesideUnreadableCopyIsReported(t *testing.T) {
	runForEachRole(t, func(c *scenario, damagedNode block.NodeID) {
		c.writeColdVolume()
		c.Hosts[damagedNode].Disk.DamageBlock(coldPath, faultyBlock)
		failReadsOfFaultyBlock(c.Hosts[damagedNode.Peer()].Disk)
		reports := c.runVerify().Divergences
		require(hasUnrepairedReport(reports, damagedNode, divergence.ChecksumMismatch) && hasUnrepairedReport(reports, damagedNode.Peer(), divergence.ReadError),
			"`verify run` reports %+v", reports)
		c.Hosts[damagedNode.Peer()].Disk.OnApply = nil
		c.awaitRepairs()
	})
}

// The stored reports merge, so their number stays the same.
func TestEachBadSectorRaisesCounters(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.writeColdVolume()
		for _, index := range []int64{faultyBlock, faultyBlock + 1, faultyBlock} {
			before := c.getStatus(faultyNode).Counters
			c.Hosts[faultyNode].Disk.MarkUnreadable(coldPath, index)
			c.runVerify()
			c.RunFor(time.Second)
			after := c.getStatus(faultyNode).Counters
			require(after.DiskErrors > before.DiskErrors && after.DivergenceReports > before.DivergenceReports, "block %d has changed the counters from %+v to %+v", index, before, after)
		}
		before := c.getStatus(faultyNode).Counters
		c.runVerify()
		require(c.getStatus(faultyNode).Counters == before, "a scan of good copies has changed the counters")
	})
}

// A write ends the last unreadable block after an outage. Damage after the next one must not pass as a tear.
func TestWriteToUnreadableBlockOutlivesCrash(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 24 * time.Hour }
		r := startCheckedRun(s)
		r.isIdle = true
		r.RunFor(settleTime)
		r.cutBothPower()
		unreadable, b := r.oracle.getBlock(volumeNames[0], r.warmBlocks[0]), r.oracle.getBlock(volumeNames[0], r.coldBlocks[0])
		r.markUnreadable(nodeA, unreadable)
		r.markUnreadable(nodeB, unreadable)
		r.startBothAndAwaitSync()
		r.RunFor(20 * time.Second)
		r.writeAndFlush(unreadable.index)
		r.waitUntil(recoveryTimeout, "checked", r.isChecked)
		r.RunFor(settleTime)
		r.noteRecovery()
		r.crash(r.record.Primary)
		r.cutPower(r.record.Primary.Peer())
		r.flipBit(nodeA, b)
		r.flipBit(nodeB, b)
		r.requireCorrectOutcome()
	})
}

func TestSoleNodeReportsDamagedBlockOnce(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const index = 2 * areaBlocks
		c.isIdle = true
		c.degrade(c.primary)
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], index, 1))
		c.Hosts[c.primary].Disk.DamageBlock(getImagePath(volumeNames[0]), index)
		for range 2 {
			err := c.execute(volumeNames[0], &block.Request{Op: block.OpRead, Offset: index * block.Size, Length: block.Size})
			require(err != nil, "the damaged block was served")
		}
		c.RunFor(time.Second)
		reports := c.nodes[c.primary].pair.ListDivergences()
		require(len(reports) == 1 && c.isReportedOn(c.primary, index, divergence.NoGoodCopy), "the reports are %+v", reports)
	})
}
