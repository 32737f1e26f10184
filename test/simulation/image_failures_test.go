package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// In each test here the image of failedVolume fails, and healthyVolume must stay served.
var failedVolume, healthyVolume = volumeNames[0], volumeNames[1]

var imageFailures = map[string]world.DiskFaults{
	"write errors": {WriteErrorRate: 1},
	"all errors":   {WriteErrorRate: 1, SyncErrorRate: 1, ReadErrorRate: 1},
	"sync errors":  {SyncErrorRate: 1},
	"full":         {IsFull: true},
}

// submitWriteTo starts a write of the block at index of volume on the primary, and does not wait for it.
func (c *scenario) submitWriteTo(volume string, index int64, done func(error)) {
	a := c.nodes[c.record.Primary].attachments[volume]
	request := &block.Request{Op: block.OpWrite, Offset: index * block.Size, Length: block.Size}
	a.Executor.Post(func() { c.submit(a, request, func() { done(request.Err) }) })
}

func (c *scenario) submitWrite(index int64, done func(error)) {
	c.submitWriteTo(failedVolume, index, done)
}

// onNextExport runs action on the loop of failedVolume when a node next offers it.
func (c *scenario) onNextExport(action func(a *attachment)) {
	startGuest := c.onExport
	c.onExport = func(a *attachment) {
		if a.Name == failedVolume {
			c.onExport = startGuest
			action(a)
		}
		startGuest(a)
	}
}

func (c *scenario) setImageFaults(id block.NodeID, faults world.DiskFaults) {
	faults.PathSuffix = getImagePath(failedVolume)
	c.Hosts[id].Disk.Faults = faults
}

// failImage gives the image of failedVolume on id the faults. It returns once the peer alone has written the block areaBlocks.
func (c *scenario) failImage(id block.NodeID, faults world.DiskFaults) {
	c.setImageFaults(id, faults)
	c.submitWrite(areaBlocks, func(error) {})
	c.awaitSoleServer(id.Peer(), 3*time.Second)
	requireNoError(c.writeBlocks(id.Peer(), failedVolume, areaBlocks, 1))
}

func (c *scenario) readMissedBlock() error {
	return c.execute(failedVolume, &block.Request{Op: block.OpRead, Offset: areaBlocks * block.Size, Length: block.Size})
}

func (c *scenario) requireMissedBlockIsCopied(causes ...divergence.Cause) {
	c.requireRecovery(causes...)
	requireNoError(c.readMissedBlock())
	c.requireIdentical(failedVolume, areaBlocks, 1)
}

func (c *scenario) isReportedOn(id block.NodeID, index int64, cause divergence.Cause) bool {
	return slices.ContainsFunc(c.listReports(), func(r divergence.Report) bool {
		isBlock := r.Volume == failedVolume && r.FirstBlock <= index && index < r.FirstBlock+r.BlockCount
		return isBlock && r.Cause == cause && r.DamagedNode != nil && *r.DamagedNode == id
	})
}

// requireReadableAfterFailover ends the faults, and reads the block at index from id alone.
func (c *scenario) requireReadableAfterFailover(id block.NodeID, index int64) {
	c.endFaults()
	c.cutPower(id.Peer())
	c.awaitSoleServer(id, recoveryTimeout)
	c.requireReadable(failedVolume, index*block.Size, block.Size)
}

func TestFailedImageExcludesItsNode(t *testing.T) {
	for name, faults := range imageFailures {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.failImage(faultyNode, faults)
				c.RunFor(time.Second) // The guests of a primary have no forwarding here.
				errorCount := c.errorCount
				require(faultyNode == c.primary || errorCount == 0, "%d requests failed", errorCount)
				c.RunFor(5 * time.Second)
				requireNoError(c.readMissedBlock())
				require(c.errorCount == errorCount && c.isExcluded(faultyNode), "%d requests failed, and the record is %+v", c.errorCount, c.record)
				cause := map[bool]string{false: "has failed", true: "disk is full"}[faults.IsFull]
				c.requireProblems(faultyNode, getImagePath(failedVolume), cause)
				c.requireProblems(faultyNode.Peer(), cause)
				c.requireMissedBlockIsCopied(divergence.ReadError)
				c.requireReadableAfterFailover(faultyNode, areaBlocks)
			})
		})
	}
}

func TestExclusionOfFailedImageOutlastsRestarts(t *testing.T) {
	for name, interrupt := range map[string]func(c *scenario, faultyNode block.NodeID){
		"its node crashes": func(c *scenario, id block.NodeID) { c.crashAndRestart(id) },
		"its peer crashes": func(c *scenario, id block.NodeID) { c.crashAndRestart(id.Peer()) },
		"outage":           func(c *scenario, _ block.NodeID) { c.cutPowerOfBoth() },
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.failImage(faultyNode, imageFailures["write errors"])
				c.startBurst()
				interrupt(c, faultyNode)
				c.start(nodeA)
				c.start(nodeB)
				c.RunFor(time.Second)
				c.awaitSoleServer(faultyNode.Peer(), recoveryTimeout)
				requireNoError(c.readMissedBlock())
				requireNoError(c.writeBlocks(faultyNode.Peer(), failedVolume, 0, areaBlocks))
				c.requireMissedBlockIsCopied(divergence.Unverified)
			})
		})
	}
}

// Each history leaves the node with the failed image running, and its peer without power.
func TestNodeThatHasMissedWriteNeverServes(t *testing.T) {
	for name, change := range map[string]func(c *scenario, id block.NodeID, backup world.DiskSnapshot){
		"restart":               func(*scenario, block.NodeID, world.DiskSnapshot) {},
		"restored volume state": (*scenario).restoreStates,
		"restored disk": func(c *scenario, id block.NodeID, backup world.DiskSnapshot) {
			c.cutPower(id)
			c.Hosts[id].Disk.Restore(backup)
		},
		"truncated image beside an empty peer": func(c *scenario, id block.NodeID, _ world.DiskSnapshot) {
			c.Hosts[id].Disk.TruncateFile(getImagePath(failedVolume), areaBlocks*block.Size)
			c.Hosts[id.Peer()].Disk.Wipe()
			c.start(id.Peer())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.isIdle = true
				c.RunFor(time.Second)
				backup := c.Hosts[faultyNode].Disk.TakeSnapshot()
				c.failImage(faultyNode, imageFailures["full"])
				c.crash(faultyNode)
				c.cutPower(faultyNode.Peer())
				c.Hosts[faultyNode].Disk.Faults = world.DiskFaults{}
				change(c, faultyNode, backup)
				c.start(faultyNode)
				isServing := func() bool { return c.getStatus(nodeA).Serving || c.getStatus(nodeB).Serving }
				require(!c.RunUntil(20*time.Second, isServing), "a node serves without the missed write")
				if !c.isRunning(faultyNode.Peer()) {
					c.requireMissedBlockIsCopied(divergence.ChecksumMismatch)
				}
			})
		})
	}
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

// The restored state is from the time of the exclusion, and the node has since been readmitted, and has written alone.
func TestStaleStateMakesNoExcludedPeerTheSource(t *testing.T) {
	runForEachRole(t, func(c *scenario, id block.NodeID) {
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(id, imageFailures["full"])
		backup := c.Hosts[id].Disk.TakeSnapshot()
		c.endFaults()
		c.crash(id.Peer())
		c.awaitSoleServer(id, recoveryTimeout)
		requireNoError(c.writeBlocks(id, failedVolume, areaBlocks, 1))
		written := bytes.Clone(c.Hosts[id].Disk.GetDurableBlock(getImagePath(failedVolume), areaBlocks))
		c.restoreStates(id, backup)
		c.start(nodeA)
		c.start(nodeB)
		c.RunFor(10 * time.Second)
		require(bytes.Equal(written, c.Hosts[id].Disk.GetDurableBlock(getImagePath(failedVolume), areaBlocks)), "the excluded node was the source")
		if c.getStatus(id).Serving {
			requireNoError(c.readMissedBlock())
		}
	})
}

// The image fails at each write of the superblock after a connection. The last of those precedes the end of the resync.
func TestEndOfResyncDoesNotListFailedImage(t *testing.T) {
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
						c.setImageFaults(c.secondary, imageFailures["full"])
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
			require(!c.RunUntil(3*time.Second, func() bool { return !c.isExcluded(c.secondary) }), "the node is listed without the write")
			disk.GetExtraDelay = nil
			c.endFaults()
			c.requireIdentical(failedVolume, areaBlocks+step, 1)
		}
	})
}

// Verify lists the block as a hole on both nodes, while the image of one fails a write to it.
func TestListedHoleDoesNotHideFailedWrite(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		const index = areaBlocks + 1
		c.isIdle = true
		c.RunFor(time.Second)
		isSubmitted, isDone := false, false
		c.setImageFaults(faultyNode, imageFailures["full"])
		isListing := func(name string, op *store.Op) bool {
			return name == getImagePath(failedVolume) && op.Kind == store.ListExtents
		}
		c.Hosts[faultyNode].Disk.GetExtraDelay = func(name string, op *store.Op) time.Duration {
			return map[bool]time.Duration{true: 200 * time.Millisecond}[isListing(name, op)]
		}
		c.Hosts[faultyNode.Peer()].Disk.OnApply = func(name string, op *store.Op) {
			if isListing(name, op) && op.Offset <= index*block.Size && index*block.Size < op.Offset+op.Length && !isSubmitted {
				isSubmitted = true
				c.submitWrite(index, func(error) { isDone = true })
			}
		}
		require(c.RunUntil(recoveryTimeout, func() bool { return isDone }), "the block was never listed")
		c.awaitSoleServer(faultyNode.Peer(), recoveryTimeout)
		c.requireReadable(failedVolume, index*block.Size, block.Size)
		c.Hosts[faultyNode].Disk.GetExtraDelay = nil
		c.requireRecovery()
		c.requireIdentical(failedVolume, index, 1)
		c.requireReadableAfterFailover(faultyNode, index)
	})
}

// Under an open record, the damage would pass as a torn write.
func TestWriteWithOneCopyIsClosedBeforeItsAcknowledgement(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.isIdle = true
		c.failImage(faultyNode, imageFailures["full"])
		c.cutPowerOfBoth()
		c.Hosts[faultyNode.Peer()].Disk.SetBlock(getImagePath(failedVolume), areaBlocks, bytes.Repeat([]byte{0x5a}, block.Size))
		c.start(nodeA)
		c.start(nodeB)
		c.awaitSoleServer(faultyNode.Peer(), recoveryTimeout)
		require(c.readMissedBlock() != nil, "the damaged block was served")
	})
}

// The node whose image fails first is excluded, unless the same write fails on both.
func TestTwoFailedImagesFailOnlyTheirVolume(t *testing.T) {
	for name, isSimultaneous := range map[string]bool{"at once": true, "in turn": false} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, first block.NodeID) {
				firstTerm := c.record.Term
				if !isSimultaneous {
					c.failImage(first, imageFailures["write errors"])
				}
				for _, id := range bothNodes {
					c.setImageFaults(id, imageFailures["write errors"])
				}
				for range 20 { // The repair of a failed write changes one image, and may exclude its node.
					c.burst(16)
					c.RunFor(100 * time.Millisecond)
				}
				primary, term := c.record.Primary, c.record.Term
				for range 20 {
					c.burst(16)
					require(c.writeBlocks(primary, failedVolume, areaBlocks, 1) != nil, "a write has succeeded without an image")
					requireNoError(c.writeBlocks(primary, healthyVolume, 0, 1))
					c.RunFor(200 * time.Millisecond)
				}
				require(c.record.Term == term && term <= firstTerm+1, "the record changed from term %d to %+v", firstTerm, c.record)
				for _, id := range bothNodes {
					problems := c.getStatus(id).Problems
					require(containsPhrase(problems, getImagePath(failedVolume)), "node %s has the problems %q", id, problems)
				}
				c.requireRecovery(divergence.Unverified, divergence.ChecksumMismatch, divergence.NoGoodCopy, divergence.Unverifiable)
			})
		})
	}
}

// Both nodes are listed and have rebooted, so neither may exclude the other before a resync has ended.
func TestImageThatFailsAfterOutageExcludesItsNode(t *testing.T) {
	for name, faults := range imageFailures {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.Hosts[faultyNode].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
					return map[bool]time.Duration{true: time.Minute}[path == getImagePath(failedVolume) && op.Kind == store.Write]
				}
				c.submitWrite(areaBlocks, func(error) {})
				c.RunFor(200 * time.Millisecond)
				c.cutPowerOfBoth()
				c.Hosts[faultyNode].Disk.GetExtraDelay = nil
				c.setImageFaults(faultyNode, faults)
				c.onNextExport(func(a *attachment) { // The guest writes before the resync has begun.
					c.submit(a, &block.Request{Op: block.OpWrite, Offset: areaBlocks * block.Size, Length: 16 * block.Size}, func() {})
				})
				c.start(nodeA)
				c.start(nodeB)
				c.awaitSoleServer(faultyNode.Peer(), 30*time.Second)
				requireNoError(c.readMissedBlock())
				c.requireMissedBlockIsCopied(divergence.Unverified, divergence.ReadError)
			})
		})
	}
}

// The link ends while the write's first block is read, and its second block is one that the primary's restored replica lacks.
func TestTargetPrimaryMergesNoStaleBlockAfterLinkLoss(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(time.Second)
		backup := c.Hosts[c.primary].Disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, failedVolume, areaBlocks-1, 2))
		c.RunFor(time.Second)
		c.stopAndWait(c.primary)
		c.isExempt[c.primary] = true
		for _, path := range c.Hosts[c.primary].Disk.ListPaths() {
			if strings.Contains(path, fmt.Sprintf("%016x", c.volumeIDs[failedVolume])) || path == getImagePath(failedVolume) {
				c.Hosts[c.primary].Disk.RestoreFile(backup, path)
			}
		}
		disk := c.Hosts[c.primary].Disk
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if path != getImagePath(failedVolume) {
				return 0
			}
			return map[store.Kind]time.Duration{store.ListExtents: time.Second, store.Read: 20 * time.Millisecond}[op.Kind]
		}
		c.start(c.primary)
		c.awaitExport()
		c.requireReadable(failedVolume, (areaBlocks-1)*block.Size, block.Size)
		a := c.nodes[c.primary].attachments[failedVolume]
		write := &block.Request{Op: block.OpWrite, Offset: areaBlocks*block.Size - block.SectorSize, Length: 2 * block.SectorSize}
		a.Executor.Post(func() { c.submit(a, write, func() {}) })
		c.RunFor(time.Millisecond)
		c.crashAndRestart(c.secondary)
		c.RunFor(2 * time.Second)
		disk.GetExtraDelay = nil
		c.requireMissedBlockIsCopied(divergence.ChecksumMismatch)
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

// A read decides the secondary's open record, and its link ends while the primary's image takes the copy.
func TestReadOutlastsItsLink(t *testing.T) {
	useBasePath(t)
	runScenario(t, func(c *scenario) {
		const index = 2 * areaBlocks
		c.isIdle = true
		c.RunFor(time.Second)
		disk, resetCount := c.Hosts[c.primary].Disk, 0
		isWriteOfBlock := func(path string, op *store.Op) bool {
			return path == getImagePath(failedVolume) && op.Kind == store.Write && op.Offset == index*block.Size
		}
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			return map[bool]time.Duration{true: time.Minute}[isWriteOfBlock(path, op)]
		}
		c.submitWrite(index, func(error) {})
		c.RunFor(200 * time.Millisecond)
		c.cutPowerOfBoth()
		disk.SetBlock(getImagePath(failedVolume), index, nil)
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if !isWriteOfBlock(path, op) || resetCount == 3 {
				return 0
			}
			resetCount++
			c.After(0, func() { c.crashAndRestart(c.secondary) })
			return 20 * time.Millisecond
		}
		isDone := false
		c.onNextExport(func(a *attachment) {
			read := &block.Request{Op: block.OpRead, Offset: index * block.Size, Length: block.Size}
			c.submit(a, read, func() { requireNoError(read.Err); isDone = true })
		})
		c.start(nodeA)
		c.start(nodeB)
		require(c.RunUntil(recoveryTimeout, func() bool { return isDone }) && resetCount > 0, "%d copies were interrupted", resetCount)
	})
}

// The copy of one node is torn. The other has the write, but cannot sync it.
func TestUnsyncedCopyIsNotOverwrittenByTornOne(t *testing.T) {
	runForEachRole(t, func(c *scenario, id block.NodeID) {
		const index = 2 * areaBlocks
		c.isIdle = true
		c.RunFor(time.Second)
		path, tornDisk := getImagePath(failedVolume), c.Hosts[id.Peer()].Disk
		tornDisk.GetExtraDelay = func(changedPath string, op *store.Op) time.Duration {
			return map[bool]time.Duration{true: time.Minute}[changedPath == path && op.Kind == store.Write]
		}
		c.submitWrite(index, func(error) {})
		c.RunFor(200 * time.Millisecond)
		written := bytes.Clone(c.Hosts[id].Disk.GetDurableBlock(path, index))
		c.cutPowerOfBoth()
		tornDisk.GetExtraDelay = nil
		tornDisk.DamageBlock(path, index)
		c.setImageFaults(id, imageFailures["sync errors"])
		c.start(nodeA)
		c.start(nodeB)
		c.RunFor(20 * time.Second)
		c.requireReadable(failedVolume, index*block.Size, block.Size)
		require(bytes.Equal(written, tornDisk.GetDurableBlock(path, index)), "the healthy node lacks the write")
		c.requireRecovery()
		c.requireIdentical(failedVolume, index, 1)
	})
}

// No guest's write waits for the primary's disk, whose other files keep working.
func TestPrimaryWithHungImageNeverExcludesItsPeer(t *testing.T) {
	for name, test := range map[string]struct {
		request       block.Request
		isWitnessDown bool
	}{
		"write-back":                     {request: block.Request{Op: block.OpWrite, Length: block.Size}},
		"read":                           {request: block.Request{Op: block.OpRead, Length: block.Size}},
		"write-back without the witness": {request: block.Request{Op: block.OpWrite, Length: block.Size}, isWitnessDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.isIdle = true
				requireNoError(c.writeBlocks(c.primary, failedVolume, 0, 16))
				c.RunFor(time.Second)
				c.Witness.SetDown(test.isWitnessDown)
				disk, a, request := c.Hosts[c.primary].Disk, c.nodes[c.primary].attachments[failedVolume], test.request
				disk.GetExtraDelay = func(path string, _ *store.Op) time.Duration {
					return map[bool]time.Duration{true: 45 * time.Second}[path == getImagePath(failedVolume)]
				}
				a.Executor.Post(func() { c.submit(a, &request, func() {}) })
				c.After(8*time.Second, func() { c.Witness.SetDown(false) })
				require(c.RunUntil(40*time.Second, func() bool { return c.record.Degraded }) && c.isExcluded(c.primary), "the record is %+v", c.record)
				c.awaitSoleServer(c.secondary, time.Second)
				disk.GetExtraDelay = nil
				c.RunFor(45 * time.Second)
				c.requireRecovery(divergence.Unverifiable)
			})
		})
	}
}

// The guest's writes keep failing on the sole node, also on blocks that its peer lacks, while that peer is resynced.
func TestFailingWritesDoNotDelayReadmission(t *testing.T) {
	for _, name := range []string{"write errors", "full"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				const firstIndex, blockCount = 2 * areaBlocks, 256
				c.isIdle = true
				c.excludeSecondary()
				requireNoError(c.writeBlocks(c.primary, failedVolume, firstIndex, 16))
				c.setImageFaults(c.primary, imageFailures[name])
				c.start(c.secondary)
				for deadline := c.Now() + 5*time.Second; c.record.Primary == c.primary; c.RunFor(200 * time.Microsecond) {
					require(c.Now() < deadline, "the peer has not taken over: %q", c.getStatus(c.primary).Problems)
					if c.getStatus(c.primary).PoolUsedBytes < 16*block.Size {
						c.submitWrite(firstIndex+c.Random.Int64N(blockCount), func(error) {})
					}
				}
				c.awaitSoleServer(c.secondary, time.Second)
				for index := int64(firstIndex); index < firstIndex+blockCount; index += 16 {
					c.requireReadable(failedVolume, index*block.Size, 16*block.Size)
				}
				c.requireRecovery(divergence.Unverified)
				c.requireIdentical(failedVolume, firstIndex, blockCount)
			})
		})
	}
}

// The peer loses power just before the hung write-back would have excluded the node.
func TestNodeWithHungImageOutlastsItsPeer(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		disk := c.Hosts[c.secondary].Disk
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			return map[bool]time.Duration{true: 45 * time.Second}[path == coldPath && op.Kind == store.Write]
		}
		c.logColdBlock(0)
		c.RunFor(4500 * time.Millisecond)
		c.cutPower(c.primary)
		c.awaitSoleServer(c.secondary, 15*time.Second)
		requireNoError(c.writeBlocks(c.secondary, healthyVolume, 0, 1))
		disk.GetExtraDelay = nil
		c.RunFor(45 * time.Second)
		requireNoError(c.readColdBlock(0))
		c.requireRecovery(divergence.Unverifiable)
	})
}
