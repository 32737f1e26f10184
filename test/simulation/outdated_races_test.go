package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// submitWrite starts a write of the block at index of failedVolume, and does not wait for it.
func (c *scenario) submitWrite(index int64, done func(error)) {
	a := c.nodes[c.record.Primary].attachments[failedVolume]
	request := &block.Request{Op: block.OpWrite, Offset: index * block.Size, Length: block.Size}
	a.Executor.Post(func() { c.submit(a, request, func() { done(request.Err) }) })
}

// The image fails at each write of the superblock after a connection. The last of those precedes the end of the
// resync, which then arrives while the secondary stores that its replica is outdated.
func TestEndOfResyncKeepsReplicaOutdated(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		disk := c.Hosts[c.secondary].Disk
		for step := range int64(6) {
			c.RunFor(time.Second)
			remainingCount, isDone := step, false
			disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
				switch {
				case op.Kind != store.Write:
				case strings.HasSuffix(path, "superblock"):
					if remainingCount--; remainingCount == -1 {
						disk.Faults = world.DiskFaults{PathSuffix: getImagePath(failedVolume), IsFull: true}
						c.submitWrite(areaBlocks+step, func(err error) { requireNoError(err); isDone = true })
						return 20 * time.Millisecond
					}
				case strings.HasSuffix(path, ".checkpoint") && remainingCount < 0:
					return 100 * time.Millisecond
				}
				return 0
			}
			c.crashAndRestart(c.secondary)
			require(c.RunUntil(recoveryTimeout, func() bool { return isDone }), "the write was never answered")
			c.awaitInSyncState()
			c.observeOutdated()
			require(c.isOutdated(c.secondary, failedVolume), "the replica is current without the write")
			disk.GetExtraDelay = nil
			c.endFaults()
		}
	})
}

func (c *scenario) isReportedOn(id block.NodeID, index int64, cause divergence.Cause) bool {
	return slices.ContainsFunc(c.listReports(), func(r divergence.Report) bool {
		isBlock := r.Volume == failedVolume && r.FirstBlock <= index && index < r.FirstBlock+r.BlockCount
		return isBlock && r.Cause == cause && r.DamagedNode != nil && *r.DamagedNode == id
	})
}

func TestBadSectorOfOutdatedPrimaryIsReported(t *testing.T) {
	for _, name := range []string{"full", "sync errors"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.isIdle = true
				requireNoError(c.writeBlocks(c.primary, failedVolume, areaBlocks+1, 1))
				c.RunFor(time.Second)
				c.failImage(c.primary, imageFailures[name])
				c.Hosts[c.primary].Disk.MarkUnreadable(getImagePath(failedVolume), areaBlocks+1)
				c.requireReadable(failedVolume, (areaBlocks+1)*block.Size, block.Size)
				c.requireMissedBlockIsCopied(divergence.ReadError)
				require(c.isReportedOn(c.primary, areaBlocks+1, divergence.ReadError), "the reports are %+v", c.reports)
			})
		})
	}
}

func TestDamageToOutdatedImageThatFailsSyncsIsReported(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, failedVolume, areaBlocks+1, 1))
		c.RunFor(time.Second)
		c.failImage(c.primary, imageFailures["sync errors"])
		c.crashAndRestart(c.primary) // The first read then follows a failed sync.
		c.Hosts[c.primary].Disk.DamageBlock(getImagePath(failedVolume), areaBlocks+1)
		c.RunFor(time.Second)
		c.awaitInSyncState()
		c.requireReadable(failedVolume, (areaBlocks+1)*block.Size, block.Size)
		c.requireMissedBlockIsCopied(divergence.ChecksumMismatch)
		require(c.isReportedOn(c.primary, areaBlocks+1, divergence.ChecksumMismatch), "the reports are %+v", c.reports)
	})
}

// The only current copy of a missed block is lost. The outdated image has only failed a write or a sync.
func TestMissedWriteIsNotReportedAsDamage(t *testing.T) {
	for _, name := range []string{"write errors", "sync errors"} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, id block.NodeID) {
				c.isIdle = true
				c.RunFor(time.Second)
				c.failImage(id, imageFailures[name])
				c.Hosts[id].Disk.DamageBlock(getImagePath(failedVolume), areaBlocks) // A failed write may leave anything.
				c.Hosts[id.Peer()].Disk.MarkUnreadable(getImagePath(failedVolume), areaBlocks)
				require(c.readMissedBlock() != nil, "the block was served without a copy")
				c.RunFor(time.Second)
				require(c.isReportedOn(id.Peer(), areaBlocks, divergence.ReadError), "the reports are %+v", c.reports)
				require(!c.isReportedOn(id, areaBlocks, divergence.ChecksumMismatch), "the reports are %+v", c.reports)
			})
		})
	}
}

// Each write ends with a flush on the secondary, which takes delay. With a flush of its own, the last would wait for all.
func TestWritesOfOutdatedPrimaryShareFlushes(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const writeCount, delay = 200, 5 * time.Millisecond
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(c.primary, imageFailures["full"])
		c.delayDisk(c.secondary, delay)
		startedAt, doneCount := c.Now(), 0
		for index := range int64(writeCount) {
			c.submitWrite(2*areaBlocks+index, func(err error) { requireNoError(err); doneCount++ })
		}
		require(c.RunUntil(recoveryTimeout, func() bool { return doneCount == writeCount }), "%d writes have ended", doneCount)
		require(c.Now()-startedAt < writeCount*delay/2, "the writes have taken %v", c.Now()-startedAt)
		c.requireMissedBlockIsCopied()
	})
}

// The power fails at the acknowledgement of a write that has ended while another write's flush was running. Under an
// open record, its damage would pass as a tear.
func TestSharedFlushCoversEachOfItsWrites(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(c.primary, imageFailures["full"])
		c.delayDisk(c.secondary, 2*time.Millisecond)
		var acknowledged []int64
		for index := int64(2 * areaBlocks); len(acknowledged) < 8; index++ {
			c.submitWrite(index, func(err error) { requireNoError(err); acknowledged = append(acknowledged, index) })
			c.RunUntil(300*time.Microsecond, func() bool { return len(acknowledged) >= 8 })
		}
		c.requireClosedOnSecondary(acknowledged...)
	})
}

// The peer closes records in the order of their positions, so a slow write keeps the record of a later one open.
func TestSharedFlushAwaitsEarlierWrite(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const slowIndex, index = 2 * areaBlocks, 2*areaBlocks + 1
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(c.primary, imageFailures["full"])
		c.Hosts[c.secondary].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if path == getImagePath(failedVolume) && op.Kind == store.Write && op.Offset == slowIndex*block.Size {
				return 100 * time.Millisecond
			}
			return 0
		}
		c.submitWrite(slowIndex, func(error) {})
		requireNoError(c.writeBlocks(c.primary, failedVolume, index, 1))
		c.requireClosedOnSecondary(index)
	})
}

// The primary's table has no checksum of a missed write, so only the secondary can check its copy.
func TestOutdatedPrimaryServesNoDamagedCopyOfMissedBlock(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(c.primary, imageFailures["full"])
		c.Hosts[c.secondary].Disk.DamageBlock(getImagePath(failedVolume), areaBlocks)
		require(c.readMissedBlock() != nil, "the damaged block was served")
	})
}

// The secondary restarts between its Done and the flush, so only table B can close its record.
func TestSharedFlushClosesRecordOfEarlierLink(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const index = 2 * areaBlocks
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(c.primary, imageFailures["full"])
		c.RunFor(100 * time.Millisecond)
		c.cutSecondaryPowerBeforeClose()
		isDone := false
		c.submitWrite(index, func(err error) { requireNoError(err); isDone = true })
		require(c.RunUntil(recoveryTimeout, func() bool { return isDone }), "the write was never answered")
		c.requireClosedOnSecondary(index)
	})
}

// A read decides the secondary's open record, and its link ends while the copy to the primary's image fails.
func TestReadOfOutdatedPrimaryOutlastsItsLink(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const index = 2 * areaBlocks
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(c.primary, imageFailures["full"])
		c.submitWrite(index, func(error) {})
		c.RunUntil(time.Second, func() bool {
			return !bytes.Equal(c.Hosts[c.secondary].Disk.GetDurableBlock(getImagePath(failedVolume), index), zeroContent)
		})
		c.crash(c.secondary)
		c.RunFor(10 * time.Millisecond)
		c.crashAndRestart(c.primary)
		resetCount := 0
		c.Hosts[c.primary].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if path != getImagePath(failedVolume) || op.Kind != store.Write || op.Offset != index*block.Size || resetCount == 3 {
				return 0
			}
			resetCount++
			c.After(0, func() { c.crashAndRestart(c.secondary) })
			return 20 * time.Millisecond
		}
		c.start(c.secondary)
		c.RunUntil(recoveryTimeout, func() bool { return c.nodes[c.primary].attachments[failedVolume] != nil })
		c.requireReadable(failedVolume, index*block.Size, block.Size)
		require(resetCount > 0, "no copy was interrupted")
	})
}

// requireClosedOnSecondary cuts the power, and damages the only copy of each block at indexes. None may be served.
func (c *scenario) requireClosedOnSecondary(indexes ...int64) {
	c.cutPowerOfBoth()
	for _, index := range indexes {
		c.Hosts[c.secondary].Disk.DamageBlock(getImagePath(failedVolume), index)
	}
	c.start(nodeA)
	c.start(nodeB)
	c.awaitInSyncState()
	for _, index := range indexes {
		read := &block.Request{Op: block.OpRead, Offset: index * block.Size, Length: block.Size}
		require(c.execute(failedVolume, read) != nil, "the damaged block %d was served", index)
	}
}

// The zeroing's part leaves an open record, which a flush could decide only under the zeroing's own lock.
func TestUnalignedZeroingOnOutdatedPrimaryOutlastsItsLink(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const index = 2 * areaBlocks
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, failedVolume, index, 1))
		c.RunFor(time.Second)
		c.failImage(c.primary, imageFailures["write errors"])
		c.RunFor(100 * time.Millisecond)
		c.cutSecondaryPowerBeforeClose()
		requireNoError(c.execute(failedVolume, &block.Request{Op: block.OpZero, Offset: index * block.Size, Length: block.SectorSize}))
		c.requireMissedBlockIsCopied()
	})
}

// cutSecondaryPowerBeforeClose reboots the secondary at the first write to its log after one to its image.
func (c *scenario) cutSecondaryPowerBeforeClose() {
	disk, isWritten := c.Hosts[c.secondary].Disk, false
	disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if path == logPath && isWritten {
			disk.GetExtraDelay = nil
			c.After(time.Millisecond, func() { c.cutPower(c.secondary); c.start(c.secondary) })
			return time.Second
		}
		isWritten = isWritten || path == getImagePath(failedVolume) && op.Kind == store.Write
		return 0
	}
}

// Neither fault suggests a restore, so the node need not ask the witness whether it has served alone.
func TestReplacedImageOfOutdatedReplicaNeedsNoOperator(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.failImage(faultyNode, imageFailures["full"])
		c.cutPowerOfBoth()
		c.Hosts[faultyNode].Disk.TruncateFile(getImagePath(failedVolume), areaBlocks*block.Size)
		c.Witness.Restart()
		c.requireMissedBlockIsCopied(divergence.ChecksumMismatch, divergence.SizeMismatch)
	})
}

// A failed zeroing leaves an open record, which the sole node cannot decide while its image fails every sync.
func TestReadmittedNodeHasBlockUnderUndecidedRecord(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, failedVolume, areaBlocks, 1))
		c.RunFor(time.Second)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		requireNoError(c.writeBlocks(c.primary, failedVolume, areaBlocks, 1))
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{PathSuffix: getImagePath(failedVolume), SyncErrorRate: 1}
		zeroing := &block.Request{Op: block.OpZero, Offset: areaBlocks * block.Size, Length: block.Size}
		require(c.execute(failedVolume, zeroing) != nil, "the zeroing has succeeded without a sync")
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return !c.record.Degraded }), "the node was not readmitted")
		c.RunFor(10 * time.Millisecond)
		c.cutPower(c.primary)
		c.awaitSoleServer(c.secondary, recoveryTimeout)
		requireNoError(c.readMissedBlock())
	})
}

// The log still reaches back to the restored state, and its replay gives every position, but no condition.
func TestStaleStateDoesNotUndoOutdating(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.isIdle = true
		c.RunFor(time.Second)
		disk := c.Hosts[faultyNode].Disk
		backup := disk.TakeSnapshot()
		c.failImage(faultyNode, imageFailures["full"])
		c.RunFor(100 * time.Millisecond)
		c.restoreStates(faultyNode, backup)
		c.cutPower(faultyNode.Peer())
		c.start(faultyNode)
		c.RunFor(10 * time.Second)
		if c.getStatus(faultyNode).Serving {
			require(c.readMissedBlock() != nil, "the block is served without its last write")
		}
		c.requireMissedBlockIsCopied(divergence.ChecksumMismatch)
	})
}

func TestExcludedPeerIsSourceOfOutdatedReplicaWithReplacedImage(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.loseCurrentReplica(faultyNode)
		c.crash(faultyNode)
		c.Hosts[faultyNode].Disk.TruncateFile(getImagePath(failedVolume), areaBlocks*block.Size)
		c.requireMissedBlockIsCopied(divergence.Unverified, divergence.ChecksumMismatch, divergence.SizeMismatch)
	})
}

// The write waits for the decision about an open record, while the log fails and the peer takes over.
func TestTakeoverAbortsWriteThatAwaitsDecision(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(time.Second)
		for _, host := range c.Hosts {
			host.Disk.Faults = world.DiskFaults{PathSuffix: getImagePath(failedVolume), WriteErrorRate: 1}
		}
		require(c.writeBlocks(c.primary, failedVolume, areaBlocks, 1) != nil, "a write has succeeded without an image")
		disk, isAnswered := c.Hosts[c.primary].Disk, false
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			return map[bool]time.Duration{true: 2 * time.Second}[path == getImagePath(failedVolume) && op.Kind == store.Read]
		}
		c.submitWrite(areaBlocks, func(error) { isAnswered = true })
		c.RunFor(time.Millisecond)
		c.Hosts[c.secondary].Disk.Faults, disk.Faults = world.DiskFaults{}, world.DiskFaults{PathSuffix: logPath, WriteErrorRate: 1}
		require(c.writeBlocks(c.primary, healthyVolume, 0, 1) != nil, "a write has succeeded without a log")
		require(c.RunUntil(recoveryTimeout, func() bool { return isAnswered }), "the write was never answered")
	})
}

// Verify lists the block as a hole on both nodes, while the primary misses a write to it and becomes outdated.
func TestListedHoleDoesNotHideMissedWrite(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const index = areaBlocks + 1
		c.isIdle = true
		c.RunFor(time.Second)
		path, isSubmitted, isDone := getImagePath(failedVolume), false, false
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{PathSuffix: path, IsFull: true}
		isListing := func(name string, op *store.Op) bool { return name == path && op.Kind == store.ListExtents }
		c.Hosts[c.primary].Disk.GetExtraDelay = func(name string, op *store.Op) time.Duration {
			return map[bool]time.Duration{true: 200 * time.Millisecond}[isListing(name, op)]
		}
		c.Hosts[c.secondary].Disk.OnApply = func(name string, op *store.Op) {
			if isListing(name, op) && op.Offset <= index*block.Size && index*block.Size < op.Offset+op.Length && !isSubmitted {
				isSubmitted = true
				c.submitWrite(index, func(err error) { requireNoError(err); isDone = true })
			}
		}
		require(c.RunUntil(recoveryTimeout, func() bool { return isDone }), "the block was never listed")
		c.RunFor(time.Second)
		c.requireReadable(failedVolume, index*block.Size, block.Size)
		c.Hosts[c.primary].Disk.GetExtraDelay = nil
		c.requireRecovery()
		c.requireIdentical(failedVolume, index, 1)
	})
}

// The source's dirty set has every block, and both tables have the checksum of zeros. Only the outdated replica's
// own dirty set explains its content.
func TestMissedWriteIsNotReportedBesideReplacedImage(t *testing.T) {
	runForEachRole(t, func(c *scenario, id block.NodeID) {
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(id, imageFailures["write errors"])
		requireNoError(c.execute(failedVolume, &block.Request{Op: block.OpZero, Offset: areaBlocks * block.Size, Length: block.Size}))
		c.crash(nodeA)
		c.crash(nodeB)
		c.Hosts[id].Disk.Faults = world.DiskFaults{}
		c.Hosts[id].Disk.DamageBlock(getImagePath(failedVolume), areaBlocks) // A failed write may leave anything.
		c.Hosts[id.Peer()].Disk.TruncateFile(getImagePath(failedVolume), c.volumeSize/2)
		c.start(nodeA)
		c.start(nodeB)
		c.awaitInSyncState()
		requireNoError(c.readMissedBlock())
		c.RunFor(time.Second)
		require(!c.isReportedOn(id, areaBlocks, divergence.ChecksumMismatch), "the reports are %+v", c.reports)
		c.requireIdentical(failedVolume, areaBlocks, 1)
	})
}

// The node has not restarted since it was outdated. It must treat a failed write like any other sole node does.
func TestAcceptedReplicaDecidesItsOpenRecords(t *testing.T) {
	runForEachRole(t, func(c *scenario, id block.NodeID) {
		const index = 2 * areaBlocks
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(id, imageFailures["write errors"])
		c.cutPower(id.Peer())
		c.Hosts[id].Disk.Faults = world.DiskFaults{}
		c.awaitSoleRole(id, recoveryTimeout)
		c.acceptLoss()
		c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: failedVolume}, Source: id, AcceptsLoss: true})
		c.Hosts[id].Disk.Faults = world.DiskFaults{PathSuffix: getImagePath(failedVolume), SyncErrorRate: 1}
		require(c.writeBlocks(id, failedVolume, index, 1) != nil, "the write has succeeded")
		read := func() error {
			return c.execute(failedVolume, &block.Request{Op: block.OpRead, Offset: index * block.Size, Length: block.Size})
		}
		require(read() != nil, "content that may not be durable was served")
		c.Hosts[id].Disk.Faults = world.DiskFaults{}
		requireNoError(read())
		c.RunFor(time.Second)
		isFalse := func(report divergence.Report) bool {
			return report.Cause == divergence.NoGoodCopy && report.FirstBlock == index
		}
		require(!slices.ContainsFunc(c.reports, isFalse), "the reports are %+v", c.reports)
	})
}

// restoreStates crashes id, and restores only the state files of its volumes.
func (c *scenario) restoreStates(id block.NodeID, backup world.DiskSnapshot) {
	c.crash(id)
	for _, path := range c.listMetadataPaths(id) {
		if strings.Contains(path, ".checkpoint") {
			c.Hosts[id].Disk.RestoreFile(backup, path)
		}
	}
}

// The restored state says that the replica is outdated, which would make the excluded peer its source.
func TestStaleStateDoesNotUndoReadmission(t *testing.T) {
	runForEachRole(t, func(c *scenario, id block.NodeID) {
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(id, imageFailures["full"])
		c.RunFor(100 * time.Millisecond)
		c.Hosts[id].Disk.Faults = world.DiskFaults{}
		backup := c.Hosts[id].Disk.TakeSnapshot()
		c.awaitInSync()
		c.crash(id.Peer())
		c.awaitSoleServer(id, recoveryTimeout)
		c.restoreStates(id, backup)
		c.start(nodeA)
		c.start(nodeB)
		c.RunFor(10 * time.Second)
		require(c.isExcluded(id.Peer()), "the excluded node was the source")
	})
}

// The node crashes between the checkpoint of its readmission and the entry that exposes earlier states, and a payload
// keeps its next start from retiring the log. It then only reads alone, while its peer has an unanswered write.
func TestStaleStateDoesNotUndoInterruptedReadmission(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		const index = 2 * areaBlocks
		id, disk := c.secondary, c.Hosts[c.secondary].Disk
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			return map[bool]time.Duration{true: time.Minute}[path == coldPath && op.Kind == store.Write]
		}
		c.logColdBlock(0)
		c.failImage(id, imageFailures["full"])
		c.RunFor(100 * time.Millisecond)
		disk.Faults = world.DiskFaults{}
		backup := disk.TakeSnapshot()

		statePrefix, syncCount := fmt.Sprintf("%016x.checkpoint", c.volumeIDs[failedVolume]), 0
		disk.OnApply = func(path string, op *store.Op) {
			if strings.Contains(path, statePrefix) && op.Kind == store.Sync && len(c.nodes[id].pair.ListOutdatedVolumes()) == 0 {
				syncCount++
			}
		}
		require(c.RunUntil(recoveryTimeout, func() bool { return syncCount > 0 }), "the readmission was not stored")
		require(c.getPayload(id, coldVolume, 0) != nil, "the payload was released")
		c.cutPower(id)
		disk.GetExtraDelay, disk.OnApply = nil, nil
		c.start(id)
		c.awaitInSync()

		c.Network.Cut()
		c.submitWrite(index, func(error) {})
		c.RunFor(100 * time.Millisecond)
		c.cutPower(c.primary)
		c.awaitSoleServer(id, recoveryTimeout)
		c.Network.Heal()
		c.requireReadable(failedVolume, index*block.Size, block.Size)
		getContent := func(id block.NodeID) []byte {
			return c.Hosts[id].Disk.GetDurableBlock(getImagePath(failedVolume), index)
		}
		served := bytes.Clone(getContent(id))
		require(!bytes.Equal(served, getContent(c.primary)), "both nodes have the same content")

		c.crash(id)
		for _, path := range c.listMetadataPaths(id) {
			if strings.Contains(path, statePrefix) {
				disk.RestoreFile(backup, path)
			}
		}
		c.start(nodeA)
		c.start(nodeB)
		c.RunFor(10 * time.Second)
		require(bytes.Equal(served, getContent(id)), "the unanswered write has replaced the content that a guest has read")
		require(c.isExcluded(c.primary), "the excluded node was the source")
	})
}

// The current replica's copy is torn. The other has the write, and becomes outdated because it cannot sync that.
func TestUnsyncedCopyOfOutdatedReplicaReplacesTornOne(t *testing.T) {
	runForEachRole(t, func(c *scenario, id block.NodeID) {
		const index = 2 * areaBlocks
		c.isIdle = true
		c.RunFor(time.Second)
		path, tornDisk := getImagePath(failedVolume), c.Hosts[id.Peer()].Disk
		tornDisk.GetExtraDelay = func(changedPath string, op *store.Op) time.Duration {
			if changedPath == path && op.Kind == store.Write {
				return time.Minute
			}
			return 0
		}
		c.submitWrite(index, func(error) {})
		c.RunFor(200 * time.Millisecond)
		written := bytes.Clone(c.Hosts[id].Disk.GetDurableBlock(path, index))
		c.cutPowerOfBoth()
		tornDisk.GetExtraDelay = nil
		tornDisk.DamageBlock(path, index)
		c.Hosts[id].Disk.Faults = world.DiskFaults{PathSuffix: path, SyncErrorRate: 1}
		c.start(nodeA)
		c.start(nodeB)
		c.awaitInSyncState()
		c.requireReadable(failedVolume, index*block.Size, block.Size)
		require(len(c.nodes[id].pair.ListOutdatedVolumes()) == 1, "the replica on node %s is not outdated", id)
		require(bytes.Equal(written, tornDisk.GetDurableBlock(path, index)), "the current replica lacks the write")
		c.Hosts[id].Disk.DamageBlock(path, index) // It was not durable, so no report may follow.
		c.requireRecovery()
		c.requireIdentical(failedVolume, index, 1)
	})
}
