package simulation

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// Reads of the block fail, but table B will find the intact copy once an image can be synced.
func TestAcceptedLossSparesBlockWhoseImagesCannotBeSynced(t *testing.T) {
	useBasePath(t)
	runForEachRole(t, func(c *scenario, damagedNode block.NodeID) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.RunFor(settleTime)
		for _, host := range c.Hosts {
			host.Disk.Faults = world.DiskFaults{PathSuffix: coldPath, SyncErrorRate: 1}
		}
		require(c.writeBlocks(c.primary, coldVolume, 0, 1) != nil, "a write without a sync has succeeded")
		require(c.readColdBlock(0) != nil, "a block that may be volatile was served")
		c.Hosts[damagedNode].Disk.DamageBlock(coldPath, 0)
		intactDisk := c.Hosts[damagedNode.Peer()].Disk
		intact := intactDisk.GetCurrentBlock(coldPath, 0)

		spec := admin.RepairSpec{Scope: admin.Scope{Volume: coldVolume, Length: block.Size}, Source: damagedNode, AcceptsLoss: true}
		err := c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			_, err := p.Repair(t, spec, admin.Operation{})
			return err
		})
		require(bytes.Equal(intactDisk.GetCurrentBlock(coldPath, 0), intact), "the repair has overwritten the intact copy")
		requireErrorText(err, "cannot sync")
		c.endFaults()
		requireNoError(c.readColdBlock(0))
		c.requireIdentical(coldVolume, 0, 1)
	})
}

// The crash loses the write's close entry, so the block needs table B, while only the log has its content.
func TestSoleNodeServesLoggedWriteThatItsImageFails(t *testing.T) {
	for name, faults := range map[string]world.DiskFaults{
		"writes": {PathSuffix: coldPath, WriteErrorRate: 1},
		"syncs":  {PathSuffix: coldPath, SyncErrorRate: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.createColdVolume()
				requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
				c.RunFor(settleTime)
				c.Hosts[c.primary].Disk.Faults = faults
				requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
				require(c.getPayload(c.primary, coldVolume, 0) != nil, "the write was not logged")
				c.crash(c.secondary)
				for range 2 {
					c.crashAndRestart(c.primary)
					c.awaitSoleServer(c.primary, 20*time.Second)
					requireNoError(c.readColdBlock(0))
					requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
				}
				c.requireRecovery()
				c.requireIdentical(coldVolume, 0, 1)
			})
		})
	}
}

func TestFailedWritesOnFullDisksStopNoOtherVolume(t *testing.T) {
	const failedWriteCount = 6000
	for name, isAlone := range map[string]bool{"sole node": true, "both nodes": false} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2, func(s *simulation) {
				s.configure = func(options *pair.Options) { options.LogSize = smallLogSize }
				c := startScenario(s)
				c.isIdle = true
				c.createVolume(coldVolume, 2*failedWriteCount*block.Size)
				requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
				if isAlone {
					c.excludeSecondary()
				}
				c.RunFor(settleTime)
				for _, host := range c.Hosts {
					host.Disk.Faults.IsFull = true
				}
				a, startedCount, failedCount := c.nodes[c.primary].attachments[coldVolume], int64(0), 0
				var submitNext func()
				submitNext = func() {
					request := &block.Request{Op: block.OpWrite, Offset: 2 * startedCount * block.Size, Length: block.Size}
					if startedCount++; startedCount <= failedWriteCount {
						c.submit(a, request, func() {
							require(errors.Is(request.Err, block.ErrNoSpace), "a write to a hole ends with %v", request.Err)
							failedCount++
							a.Executor.Post(submitNext)
						})
					}
				}
				for range 32 {
					a.Executor.Post(submitNext)
				}
				require(c.RunUntil(recoveryTimeout, func() bool { return failedCount == failedWriteCount }), "only %d writes were answered", failedCount)
				for range 200 {
					requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
				}
				require(c.record.Degraded == isAlone, "the record has changed to %+v", c.record)
				c.requireRecovery()
			})
		})
	}
}

// The primary has yet to learn that the witness lists its peer again, and so still counts only its own copy.
func TestReadBesideFailedImageWaitsForReadmission(t *testing.T) {
	useBasePath(t)
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		c.Witness.ExtraDelay = 200 * time.Millisecond
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return !c.record.Degraded }), "the peer was not readmitted")
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{PathSuffix: coldPath, SyncErrorRate: 1}
		require(errors.Is(c.writeBlocks(c.primary, coldVolume, 0, 1), block.ErrIO), "the primary has already learned of the swap")
		err := c.executeOn(c.primary, coldVolume, &block.Request{Op: block.OpRead, Length: block.Size})
		require(errors.Is(err, block.ErrNotPrimary), "the read ends with %v, expected a takeover", err)
		c.awaitSoleServer(c.secondary, 10*time.Second)
		requireNoError(c.readColdBlock(0))
		c.requireRecovery()
	})
}

// Each write after the first must end a record whose block is unreadable.
func TestRepeatedFailedWritesKeepChecksumOfAcknowledgedOne(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeAloneBeforeFaults(world.DiskFaults{PathSuffix: coldPath, ReadErrorRate: 1, WriteErrorRate: 1})
		disk := c.Hosts[c.primary].Disk
		acknowledged := disk.GetDurableBlock(coldPath, 0)
		for range 3 {
			require(c.writeBlocks(c.primary, coldVolume, 0, 1) != nil, "a write without an image has succeeded")
		}
		disk.SetBlock(coldPath, 0, acknowledged) // No write has reached the device.
		disk.Faults = world.DiskFaults{}
		c.requireColdWriteReadable()
		c.requireRecovery(divergence.ReadError)
	})
}

var unusableColdImage = world.DiskFaults{PathSuffix: coldPath, ReadErrorRate: 1, WriteErrorRate: 1}

// writeColdBlockOnBothNodes returns the content of block 0, which both images then have.
func (c *scenario) writeColdBlockOnBothNodes() []byte {
	c.createColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
	c.RunFor(settleTime)
	return bytes.Clone(c.Hosts[c.primary].Disk.GetDurableBlock(coldPath, 0))
}

func (c *scenario) failColdWrite() {
	require(c.writeBlocks(c.primary, coldVolume, 0, 1) != nil, "a write without an image has succeeded")
}

func (c *scenario) requireColdContent(expected []byte) {
	requireNoError(c.readColdBlock(0))
	for id, host := range c.Hosts {
		require(bytes.Equal(host.Disk.GetDurableBlock(coldPath, 0), expected), "the image of host %d lacks the acknowledged write", id)
	}
}

// The second write makes the block bad, so its torn copy cannot stand. Only the peer has the acknowledged write.
func TestTornRepeatedWriteIsRepairedFromPeer(t *testing.T) {
	for name, beforeReturn := range map[string]func(*scenario){
		"decided by a read":       func(c *scenario) { require(c.readColdBlock(0) != nil, "a bad block was served") },
		"decided by the resync":   func(*scenario) {},
		"decided after a restart": func(c *scenario) { c.crash(c.primary); c.restartAlone() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				acknowledged, disk := c.writeColdBlockOnBothNodes(), c.Hosts[c.primary].Disk
				c.excludeSecondary()
				disk.Faults = unusableColdImage
				c.failColdWrite()
				c.failColdWrite()
				disk.Faults = world.DiskFaults{}
				disk.DamageBlock(coldPath, 0)
				beforeReturn(c)
				c.start(c.secondary)
				c.awaitInSync()
				c.requireColdContent(acknowledged)
				c.requireRecovery(divergence.ReadError, divergence.NoGoodCopy, divergence.ChecksumMismatch)
			})
		})
	}
}

// failWritesAroundRestart leaves content in block 0 of both images, and readable.
func (c *scenario) failWritesAroundRestart(content []byte, restart func()) {
	for _, host := range c.Hosts {
		host.Disk.Faults = unusableColdImage
	}
	c.failColdWrite()
	restart()
	c.failColdWrite()
	for _, host := range c.Hosts {
		host.Disk.SetBlock(coldPath, 0, content) // No write has reached the device.
		host.Disk.Faults = world.DiskFaults{}
	}
}

func TestRestartBetweenFailedWritesKeepsChecksumOfAcknowledgedOne(t *testing.T) {
	stopFunctions := map[string]func(*scenario, block.NodeID){"crash": (*scenario).crash, "stop": func(c *scenario, id block.NodeID) { c.stopAndWait(id) }}
	for name, stopNode := range stopFunctions {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				acknowledged := c.writeColdBlockOnBothNodes()
				c.excludeSecondary()
				c.failWritesAroundRestart(acknowledged, func() {
					stopNode(c, c.primary)
					c.restartAlone()
				})
				c.requireColdContent(acknowledged)
				c.requireRecovery(divergence.ReadError)
			})
		})
	}
}
