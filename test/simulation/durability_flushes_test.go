package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// TestSecondaryKeepsEpochOrder checks that no write overtakes an earlier flush.
// Guests keep 10,000 writes outstanding, with
// flushes among them, and the secondary loses power at a seeded point. Its disk keeps
// a random subset of the unsynced writes. Half of the runs use thick volumes, whose writes are logged.
func TestSecondaryKeepsEpochOrder(t *testing.T) {
	const volumeCount, outstandingCount, latestCrash = 4, 10_000, 1500
	const writesPerVolume = (outstandingCount + latestCrash) / volumeCount
	forEachSeed(t, 1000, func(s *simulation) {
		var names []string
		for index := range volumeCount {
			names = append(names, fmt.Sprintf("vm%02d", index))
		}
		s.setUp(0)
		spec := admin.VolumeSpec{Size: writesPerVolume * block.Size, Provisioning: admin.Sparse}
		if s.DrawBool(0.5) {
			spec.Provisioning = admin.Thick
		}
		for _, spec.Name = range names {
			requireNoError(s.runCommand(nodeA, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, admin.Operation{}) }))
		}
		// Write number i of a volume fills block i with its epoch's number.
		epochs := map[string][]uint64{}
		for _, name := range names {
			for epoch := uint64(1); len(epochs[name]) < writesPerVolume; {
				if epochs[name] = append(epochs[name], epoch); s.DrawBool(1.0 / 32) {
					epoch++
				}
			}
			a := s.nodes[nodeA].attachments[name]
			a.Executor.Post(func() { submitEpochs(a.Device, epochs[name]) })
		}
		secondary, remaining := s.Hosts[nodeB], 1+s.Random.IntN(latestCrash)
		secondary.Disk.OnApply = func(_ string, op *store.Op) {
			if op.Kind == store.Write {
				remaining -= max(1, len(op.Data)/block.Size)
			}
		}
		require(s.RunUntil(recoveryTimeout, func() bool { return remaining <= 0 }), "the writes stalled")
		secondary.PowerOff()
		for _, name := range names {
			var incompleteEpoch uint64
			for index, epoch := range epochs[name] {
				content := s.getPayload(nodeB, name, int64(index))
				if content == nil {
					content = secondary.Disk.GetCurrentBlock(getImagePath(name), int64(index))
				}
				isWhole, isPresent := true, false
				for sector := 0; sector < block.Size; sector += block.SectorSize {
					hasSector := binary.LittleEndian.Uint64(content[sector:]) == epoch
					isWhole, isPresent = isWhole && hasSector, isPresent || hasSector
				}
				if isPresent && incompleteEpoch != 0 && epoch > incompleteEpoch {
					require(false, "%s holds write %d of epoch %d, but not all of epoch %d", name, index, epoch, incompleteEpoch)
				}
				if !isWhole && incompleteEpoch == 0 {
					incompleteEpoch = epoch
				}
			}
		}
	})
}

// submitEpochs submits the writes, with a flush between epochs, as fast as the device admits them.
func submitEpochs(device block.Device, epochs []uint64) {
	index, flushedEpoch := 0, uint64(0)
	var submitQueued func()
	submitQueued = func() {
		for index < len(epochs) {
			epoch := epochs[index]
			request := &block.Request{Op: block.OpWrite, Offset: int64(index) * block.Size, Length: block.Size}
			if epoch-1 > flushedEpoch {
				request, flushedEpoch = &block.Request{Op: block.OpFlush}, epoch-1
			} else {
				index++
			}
			submit := func() {
				if request.Op == block.OpWrite {
					fillStamp(request.Data, epoch)
				}
				device.Submit(request)
			}
			request.OnDone = func() { device.Release(request) }
			request.OnAdmit = func() { submit(); submitQueued() }
			if !device.Admit(request) {
				return
			}
			submit()
		}
	}
	submitQueued()
}

// A comparison of block 1 closes the later write on the secondary, while a slow write keeps the earlier one pending there.
func TestSecondaryClosesOverlappingWritesInOrder(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 200, 1))
		a, disk := c.nodes[c.primary].attachments[coldVolume], c.Hosts[c.primary].Disk
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteDelay: 500 * time.Millisecond}
		slowWrite := &block.Request{Op: block.OpWrite, Offset: 100 * block.Size, Length: block.Size}
		a.Executor.Post(func() { c.submit(a, slowWrite, func() {}) })
		c.RunFor(50 * time.Millisecond)
		disk.Faults = world.DiskFaults{}
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 2))
		disk.DamageBlock(coldPath, 1) // Its read starts the comparison, as verify does without any fault.
		requireNoError(c.readColdBlock(1))
		c.RunFor(600 * time.Millisecond)
		c.crash(c.primary)
		c.awaitSoleServer(c.secondary, 10*time.Second)
		requireNoError(c.executeOn(c.secondary, coldVolume, &block.Request{Op: block.OpRead, Length: block.Size}))
	})
}

// The backup's dirty set lacks a block that was copied before it, and written again after it.
func TestTargetOfFirstCopyIsRestoredToEarlierPartOfIt(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const writeCount = 1000
		c.isIdle = true
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.createVolume("bulk", writeCount*bulkStride*block.Size)
		for index := range int64(writeCount) {
			requireNoError(c.writeBlocks(c.primary, "bulk", index*bulkStride, 1))
		}
		path, disk := getImagePath("bulk"), c.Hosts[c.secondary].Disk
		c.delayDisk(c.secondary, 20*time.Millisecond)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "partly copied", func() bool { return len(disk.ListDataBlocks(path)) > writeCount*3/4 })
		c.takeSnapshot(c.secondary)
		requireNoError(c.writeBlocks(c.primary, "bulk", 0, 1))
		requireNoError(c.execute("bulk", &block.Request{Op: block.OpFlush}))
		c.cutPower(c.secondary)
		disk.Restore(*c.snapshots[c.secondary])
		disk.Faults = world.DiskFaults{}
		c.start(c.secondary)
		c.awaitInSync()
		isEqual := bytes.Equal(disk.GetCurrentBlock(path, 0), c.Hosts[c.primary].Disk.GetCurrentBlock(path, 0))
		require(isEqual, "the pair is in sync, and the secondary lacks a flushed write")
	})
}

// Both nodes lose power directly after a flush. One node's log loses its last batches, and its peer is restored.
func TestFlushedWriteIsKeptAfterRollbackOfBothLogs(t *testing.T) {
	runScenario(t, func(c *scenario) {
		flushed, disk := c.rollBackLogAndPeer(), c.Hosts[c.primary].Disk
		// No log has the write, so it equals damage. The repair keeps and reports it.
		isKept := slices.ContainsFunc(c.Hosts[:], func(host *world.Host) bool { return host.Disk.ContainsBytes(quarantineDirectory, flushed) })
		require(bytes.Equal(disk.GetCurrentBlock(coldPath, 0), flushed) || isKept && len(c.reports) > 0, "the flushed write has left no trace")
	})
}

// rollBackLogAndPeer flushes a write to block 0, removes it from the primary's log and from the peer, and returns its content.
func (c *scenario) rollBackLogAndPeer() []byte {
	c.createColdVolume()
	requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpWrite, Length: block.Size, FUA: true}))
	c.RunFor(2 * settleTime)
	disk, peerDisk := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
	backup, peerBackup := disk.TakeSnapshot(), peerDisk.TakeSnapshot()
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
	requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
	flushed := disk.GetCurrentBlock(coldPath, 0)
	c.cutPower(c.primary)
	c.cutPower(c.secondary)
	disk.RestoreFile(backup, logPath)
	peerDisk.Restore(peerBackup)
	c.start(c.primary)
	c.start(c.secondary)
	c.RunFor(20 * time.Second)
	return flushed
}

// Each test here undoes the last acknowledged write to block 0 of coldVolume, during a power loss.

func (c *scenario) undoColdWrite(ids ...block.NodeID) {
	for _, id := range ids {
		c.cutPower(id)
	}
	for _, id := range ids {
		c.Hosts[id].Disk.SetBlock(coldPath, 0, nil)
	}
}

func (c *scenario) requireColdReport(cause divergence.Cause) {
	c.waitUntil(recoveryTimeout, "reported as "+string(cause), func() bool {
		return slices.ContainsFunc(c.reports, func(report divergence.Report) bool {
			return report.Cause == cause && report.Volume == coldVolume && report.FirstBlock == 0 && report.BlockCount == 1
		})
	})
}

func TestUndoneDegradedWriteIsNeverServed(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		c.undoColdWrite(c.primary)
		c.start(c.primary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		require(c.readColdBlock(0) != nil, "the previous version of an acknowledged write was served")
		c.requireColdReport(divergence.NoGoodCopy)
	})
}

func (c *scenario) undoFlushedWriteOnBothNodes() {
	c.createColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
	requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
	require(!bytes.Equal(c.Hosts[c.primary].Disk.GetDurableBlock(coldPath, 0), zeroContent), "the write is not durable")
	c.undoColdWrite(nodeA, nodeB)
}

func TestUndoneFlushedWriteIsReported(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.undoFlushedWriteOnBothNodes()
		c.endFaults()
		c.requireColdReport(divergence.NoGoodCopy)
		require(c.readColdBlock(0) != nil, "the previous version of a flushed write was served")
	})
}

func TestPromotedNodeNeverServesUndoneFlushedWrite(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.undoFlushedWriteOnBothNodes()
		c.start(c.primary)
		c.RunFor(5 * time.Second)
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
		c.awaitSoleRole(c.primary, recoveryTimeout)
		require(c.readColdBlock(0) != nil, "the previous version of a flushed write was served")
		c.requireColdReport(divergence.NoGoodCopy)
	})
}

// Without the close entry on the secondary, the damage would pass as a torn write.
func TestFlushClosesRecordOnSecondary(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
		c.crash(c.secondary)
		c.cutPower(c.primary)
		c.Hosts[c.secondary].Disk.SetBlock(coldPath, 0, bytes.Repeat([]byte{0xDA}, block.Size))
		c.start(c.secondary)
		c.awaitSoleRole(c.secondary, recoveryTimeout)
		c.waitUntil(recoveryTimeout, "exported", func() bool { return c.nodes[c.secondary].attachments[coldVolume] != nil })
		err := c.executeOn(c.secondary, coldVolume, &block.Request{Op: block.OpRead, Length: block.Size})
		require(err != nil, "the read has succeeded, although no copy holds the flushed write")
	})
}

// A takeover inherits the open record of an acknowledged write. After a flush, damage must not pass as its tear.
func TestFlushClosesRecordsFromBeforeTakeover(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.RunFor(time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		c.crash(c.primary)
		c.awaitSoleRole(c.secondary, recoveryTimeout)
		c.waitUntil(time.Second, "exported", func() bool { return c.nodes[c.secondary].attachments[coldVolume] != nil })
		requireNoError(c.executeOn(c.secondary, coldVolume, &block.Request{Op: block.OpFlush}))

		disk := c.Hosts[c.secondary].Disk
		content := disk.GetCurrentBlock(coldPath, faultyBlock)
		disk.SetBlock(coldPath, faultyBlock, append([]byte{^content[0]}, content[1:]...))
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served with its damage", faultyBlock)
	})
}

// The source of a resync cannot read a dirty block. That must not look like service alone at a later start.
func TestOutageAfterReadmissionWithUnreadableBlockNeedsNoOperator(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		failReadsOfFaultyBlock(c.Hosts[c.primary].Disk)
		c.start(c.secondary)
		c.awaitInSync()

		c.cutPower(nodeA)
		c.cutPower(nodeB)
		c.Witness.Wipe()
		c.Hosts[c.primary].Disk.OnApply = nil
		c.start(nodeA)
		c.start(nodeB)
		c.waitUntil(3*membership.WitnessLeaseDuration, "in sync without an operator", c.isInSync)
		c.waitUntil(recoveryTimeout, "checked", c.isChecked)
		requireNoError(c.readColdBlock(faultyBlock))
		c.requireIdentical(coldVolume, faultyBlock, 1)
	})
}
