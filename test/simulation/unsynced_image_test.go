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
