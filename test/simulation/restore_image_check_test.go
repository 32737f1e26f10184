package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

const (
	spreadVolume = "spread"
	// The volume has one written block in each of spreadCount parts of 256 MiB.
	spreadCount, spreadBlocks = 64, 256 << 20 / block.Size
)

func (c *scenario) createSpreadVolume() {
	c.isIdle = true
	c.createVolume(spreadVolume, spreadCount*spreadBlocks*block.Size)
	for index := range int64(spreadCount) {
		requireNoError(c.writeBlocks(c.primary, spreadVolume, index*spreadBlocks, 1))
	}
	c.RunFor(settleDuration)
}

// getCheckedBytes returns the progress of the check of the images of id, as observer shows it, or -1 if they are checked.
func (c *scenario) getCheckedBytes(observer, id block.NodeID) int64 {
	for _, images := range c.getStatus(observer).Unchecked {
		if images.Node == id {
			return images.DoneBytes
		}
	}
	return -1
}

func (c *scenario) awaitCheckedImages(observer block.NodeID) {
	c.waitUntil(recoveryTimeout, "checked", func() bool { return c.isUp(observer) && !c.getStatus(observer).IsChecking() })
}

func TestImageCheckAllowsFailoverAndKeepsItsProgressAcrossReconnect(t *testing.T) {
	runForEachRole(t, func(c *scenario, restarted block.NodeID) {
		c.createSpreadVolume()
		c.crash(restarted)
		c.delayDisk(restarted, 40*time.Millisecond)
		c.start(restarted)
		c.waitUntil(recoveryTimeout, "partly checked", func() bool { return c.getCheckedBytes(restarted.Peer(), restarted) >= 6<<30 })
		for _, id := range []block.NodeID{nodeA, nodeB} {
			require(c.getStatus(id).WouldTakeOver && c.getCheckedBytes(id, restarted) > 0, "node %s has the status %+v", id, c.getStatus(id))
			require(c.getCheckedBytes(id, restarted.Peer()) < 0, "node %s shows the other node as unchecked", id)
		}
		getRemainingBytes := func() (remainingBytes int64) {
			for _, images := range c.getStatus(restarted).Unchecked {
				remainingBytes += images.TotalBytes - images.DoneBytes
			}
			return remainingBytes
		}
		before := getRemainingBytes()
		c.Network.Cut()
		c.RunFor(2 * time.Second)
		c.Network.Heal()
		c.awaitInSync()
		require(getRemainingBytes() <= before, "%d bytes are unchecked, expected at most %d", getRemainingBytes(), before)
		c.awaitCheckedImages(restarted)
		c.requireRecovery()
	})
}

func TestOneMismatchLeadsToRepairOfAllOthers(t *testing.T) {
	runForEachRole(t, func(c *scenario, damaged block.NodeID) {
		c.createSpreadVolume()
		path := getImagePath(spreadVolume)
		for index := range int64(spreadCount) {
			c.Hosts[damaged].Disk.DamageBlock(path, index*spreadBlocks)
		}
		c.waitUntil(recoveryTimeout, "unchecked", func() bool { return c.getCheckedBytes(damaged.Peer(), damaged) >= 0 })
		c.waitUntil(recoveryTimeout, "unable to fail over after a second mismatch", func() bool { return !c.getStatus(c.primary).WouldTakeOver })
		c.awaitCheckedImages(damaged.Peer())
		for index := range int64(spreadCount) {
			c.requireOnDisk("a checked image", damaged, spreadVolume, index*spreadBlocks*block.Size, block.Size, anyWrite)
		}
		c.requireRecovery(divergence.ChecksumMismatch)
	})
}

func TestIsolatedMismatchLeavesPairAbleToFailOver(t *testing.T) {
	runForEachRole(t, func(c *scenario, damaged block.NodeID) {
		c.createSpreadVolume()
		c.Hosts[damaged].Disk.DamageBlock(getImagePath(spreadVolume), spreadBlocks)
		c.waitUntil(recoveryTimeout, "unchecked", func() bool { return c.getCheckedBytes(c.primary, damaged) >= 0 })
		c.waitUntil(recoveryTimeout, "checked", func() bool {
			require(c.getStatus(c.primary).WouldTakeOver, "the problems are %q after one bad block", c.getStatus(c.primary).Problems)
			return c.getCheckedBytes(c.primary, damaged) < 0
		})
		c.requireRecovery(divergence.ChecksumMismatch)
	})
}

func TestBlockThatStaysBadCausesOneCheck(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createSpreadVolume()
		disk, path := c.Hosts[c.primary].Disk, getImagePath(spreadVolume)
		disk.DamageBlock(path, 0)
		disk.RedirectWrite = func(writtenPath string, index int64) int64 {
			if writtenPath == path && index == 0 {
				return world.DroppedWrite
			}
			return index
		}
		readBadBlock := func() { requireNoError(c.execute(spreadVolume, &block.Request{Op: block.OpRead, Length: block.Size})) }
		readBadBlock()
		require(c.getCheckedBytes(c.primary, c.primary) >= 0, "the mismatch has left the image checked")
		c.awaitCheckedImages(c.primary)
		for range 5 {
			readBadBlock()
			require(c.getCheckedBytes(c.primary, c.primary) < 0, "the same mismatch has started another check")
		}
	})
}

func TestSoleNodeChecksItsRestoredImage(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createSpreadVolume()
		disk := c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, spreadVolume, 40*spreadBlocks, 1))
		c.RunFor(settleDuration)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.stopAndWait(c.primary)
		disk.RestoreFile(backup, getImagePath(spreadVolume))
		c.start(c.primary)
		c.awaitCheckedImages(c.primary)
		c.requireReport(divergence.NoGoodCopy)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "repaired", func() bool { return c.isInSync() && c.getStatus(c.primary).UnrepairedDivergences == 0 })
		c.requireOnDisk("a repaired image", c.primary, spreadVolume, 40*spreadBlocks*block.Size, block.Size, anyWrite)
		c.requireRecovery(divergence.NoGoodCopy, divergence.ChecksumMismatch)
	})
}

// A rollback during the check may be seen only in a part that has yet to be read. The check begins with the newest writes, here at the end.
func TestMismatchAheadOfImageCheckRestartsIt(t *testing.T) {
	const spreadBytes, lastIndex = spreadCount * spreadBlocks * block.Size, spreadCount*spreadBlocks - 1
	runScenario(t, func(c *scenario) {
		c.createSpreadVolume()
		c.crash(c.primary)
		c.delayDisk(c.primary, 40*time.Millisecond)
		c.start(c.primary)
		c.waitUntil(recoveryTimeout, "partly checked", func() bool {
			return c.getUncheckedBytes(c.primary) > 0 && c.getUncheckedBytes(c.primary) < spreadBytes-2<<30
		})
		for _, index := range []int64{1, lastIndex} {
			requireNoError(c.writeBlocks(c.primary, spreadVolume, index, 1))
		}
		requireNoError(c.executeOn(c.primary, spreadVolume, &block.Request{Op: block.OpFlush}))
		for _, index := range []int64{1, lastIndex} {
			c.Hosts[c.primary].Disk.SetBlock(getImagePath(spreadVolume), index, zeroContent)
		}
		c.requireReadable(spreadVolume, block.Size, block.Size)
		c.RunFor(100 * time.Millisecond)
		require(c.getUncheckedBytes(c.primary) > spreadBytes-1<<30, "only %d bytes are unchecked after the mismatch", c.getUncheckedBytes(c.primary))
		c.awaitCheckedImages(c.primary)
		c.requireIdentical(spreadVolume, lastIndex, 1)
		c.requireRecovery(divergence.ChecksumMismatch)
	})
}

// The check has had several mismatches, so a further one in a part that it has yet to read does not restart it.
func TestRollbackDuringCheckOfDamagedImageIsRepaired(t *testing.T) {
	const spreadBytes, lastIndex = spreadCount * spreadBlocks * block.Size, (spreadCount - 1) * spreadBlocks
	for name, restarts := range map[string]bool{"running": false, "clean restart": true} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 4, func(s *simulation) {
				s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
				c := startScenario(s)
				c.createSpreadVolume()
				id, path := c.primary.Peer(), getImagePath(spreadVolume)
				requireNoError(c.writeBlocks(c.primary, spreadVolume, 1, 4))
				for index := range int64(40) { // The newest writes lie in the first slice, and stay intact.
					requireNoError(c.writeBlocks(c.primary, spreadVolume, 100+index, 1))
				}
				c.RunFor(settleDuration)
				c.crash(id)
				for index := range int64(3) {
					c.Hosts[id].Disk.SetBlock(path, 2+index, zeroContent)
				}
				c.delayDisk(id, 40*time.Millisecond)
				c.start(id)
				c.waitUntil(recoveryTimeout, "partly checked", func() bool {
					return c.getUncheckedBytes(id) > 0 && c.getUncheckedBytes(id) < spreadBytes-2<<30
				})
				for _, index := range []int64{1, 10 * spreadBlocks, lastIndex} {
					c.Hosts[id].Disk.SetBlock(path, index, zeroContent)
				}
				if restarts {
					c.waitUntil(recoveryTimeout, "half checked", func() bool { return c.getUncheckedBytes(id) < spreadBytes/2 })
					c.Hosts[id].Disk.SetBlock(path, lastIndex, c.Hosts[c.primary].Disk.GetCurrentBlock(path, lastIndex))
					c.stopAndWait(id)
					c.start(id)
					c.awaitInSync()
				}
				c.awaitCheckedImages(id)
				c.requireOnDisk("an image that was rolled back", id, spreadVolume, block.Size, block.Size, anyWrite)
				c.requireRecovery(divergence.ChecksumMismatch)
			})
		})
	}
}

func TestImageCheckResumesOnlyAfterCleanStopWithUnchangedImage(t *testing.T) {
	const minCheckedBytes, spreadBytes = 2 << 30, spreadCount * spreadBlocks * block.Size
	for name, test := range map[string]struct {
		interrupt     func(c *scenario, id block.NodeID)
		keepsProgress bool
	}{
		"clean stop": {func(c *scenario, id block.NodeID) { c.stopAndWait(id) }, true},
		"crash after a clean restart": {func(c *scenario, id block.NodeID) {
			c.stopAndWait(id)
			c.start(id)
			c.awaitInSync()
			requireNoError(c.writeBlocks(c.record.Primary, spreadVolume, 0, 1))
			c.crash(id)
		}, false},
		"changed image": {func(c *scenario, id block.NodeID) {
			disk := c.Hosts[id].Disk
			backup := disk.TakeSnapshot()
			c.stopAndWait(id)
			disk.RestoreFile(backup, getImagePath(spreadVolume))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, id block.NodeID) {
				c.createSpreadVolume()
				c.crash(id)
				c.delayDisk(id, 40*time.Millisecond)
				c.start(id)
				c.waitUntil(recoveryTimeout, "partly checked", func() bool {
					return c.getUncheckedBytes(id) > 0 && c.getUncheckedBytes(id) < spreadBytes-minCheckedBytes
				})
				before := c.getUncheckedBytes(id)
				test.interrupt(c, id)
				c.start(id)
				c.waitUntil(recoveryTimeout, "started", func() bool { return c.isUp(id) })
				after := c.getUncheckedBytes(id)
				require(after > 0 && (after <= before) == test.keepsProgress && (after >= spreadBytes) != test.keepsProgress, "%d bytes are unchecked, and %d before the restart", after, before)
				c.awaitCheckedImages(id)
			})
		})
	}
}

func (c *scenario) getUncheckedBytes(id block.NodeID) (uncheckedBytes int64) {
	if !c.isUp(id) {
		return 0
	}
	for _, images := range c.getStatus(id).Unchecked {
		if images.Node == id {
			uncheckedBytes += images.TotalBytes - images.DoneBytes
		}
	}
	return uncheckedBytes
}
