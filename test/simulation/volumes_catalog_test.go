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
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

const grownBlock = 300

// changeCatalog grows one volume and adds another, and writes to both. It returns the earlier disk of id.
func (c *scenario) changeCatalog(id block.NodeID) world.DiskSnapshot {
	c.createVolume("grown", 1<<20)
	backup, primary := c.Hosts[id].Disk.TakeSnapshot(), c.record.Primary
	requireNoError(c.runCommand(primary, func(t *task.Task, p *pair.Pair) error { return p.ResizeVolume(t, "grown", 2<<20, admin.Operation{}) }))
	c.createVolume("added", 1<<20)
	requireNoError(c.writeBlocks(primary, "grown", grownBlock, 1))
	requireNoError(c.writeBlocks(primary, "added", 0, 1))
	c.RunFor(commitTime)
	return backup
}

// loseCatalog restores or removes both copies.
func (c *scenario) loseCatalog(id block.NodeID, backup world.DiskSnapshot) {
	for _, path := range []string{catalogPath, catalogPath + metadata.MirrorSuffix} {
		if disk := c.Hosts[id].Disk; c.DrawBool(0.5) {
			disk.RemoveFile(path)
		} else {
			disk.RestoreFile(backup, path)
		}
	}
}

func (c *scenario) requireCatalogChanges() {
	c.endFaults()
	c.requireIdentical("grown", grownBlock, 1)
	c.requireIdentical("added", 0, 1)
	c.requireReadable("grown", grownBlock*block.Size, block.Size)
	c.requireRecovery()
}

func TestLostCatalogIsReplacedByPeers(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		backup := c.changeCatalog(faultyNode)
		if c.crash(faultyNode); c.DrawBool(0.5) {
			c.crash(faultyNode.Peer())
		}
		c.loseCatalog(faultyNode, backup)
		c.requireCatalogChanges()
	})
}

func TestNodeWithLostCatalogDoesNotExcludeItsPeer(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		backup := c.changeCatalog(faultyNode)
		c.crash(nodeA)
		c.crash(nodeB)
		c.loseCatalog(faultyNode, backup)
		c.start(faultyNode)
		c.requireRefusal(faultyNode, "the volume catalog is unusable")
		c.requireCatalogChanges()
	})
}

func TestSoleNodeWithStaleCatalogServesOnlyWhenForced(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		backup := c.changeCatalog(c.primary)
		c.crash(c.primary)
		disk := c.Hosts[c.primary].Disk
		disk.RestoreFile(backup, catalogPath)
		disk.RestoreFile(backup, catalogPath+metadata.MirrorSuffix)
		c.start(c.primary)
		c.requireRefusal(c.primary, "the volume catalog is unusable")
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
		c.requireReadable("grown", grownBlock*block.Size, block.Size)
		require(!slices.ContainsFunc(c.getStatus(c.primary).Volumes, func(v admin.Volume) bool { return v.Name == "added" }), "no catalog lists the volume")
		c.requireOnDisk("the image of a volume that no catalog lists", c.primary, "added", 0, block.Size, anyWrite)
	})
}

func TestSoleNodeThatLostCatalogAndVolumeMetadataServesOnlyWhenForced(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.crash(c.primary)
		c.editFirstBlock(c.primary, catalogPath, damageEnvelope)
		c.editFirstBlock(c.primary, catalogPath+metadata.MirrorSuffix, damageEnvelope)
		for _, path := range c.Hosts[c.primary].Disk.ListPaths() {
			if strings.Contains(path, ".checkpoint") {
				c.Hosts[c.primary].Disk.ZeroFile(path)
			}
		}
		c.start(c.primary)
		c.start(c.secondary)
		c.requireRefusal(c.primary, "promote --force")
	})
}

func TestVolumeThatOnlyOutdatedPeerHasIsKeptAfterForcedPromotion(t *testing.T) {
	runScenario(t, func(c *scenario) {
		backup := c.Hosts[c.primary].Disk.TakeSnapshot()
		c.createVolume("added", 1<<20)
		requireNoError(c.writeBlocks(c.primary, "added", 0, 1))
		expected := bytes.Clone(c.Hosts[c.secondary].Disk.GetCurrentBlock(getImagePath("added"), 0))
		c.stop(c.secondary)
		c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(c.secondary) })
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.editFirstBlock(c.secondary, ".checkpoint", damageEnvelope)
		c.editFirstBlock(c.secondary, ".checkpoint"+metadata.MirrorSuffix, damageEnvelope)
		c.crash(c.primary)
		c.Hosts[c.primary].Disk.Restore(backup)
		c.isIdle = true
		c.start(c.primary)
		c.requireRefusal(c.primary, "rolled back")
		c.forcePromotion(c.primary)
		c.start(c.secondary)
		c.RunFor(time.Second)
		c.requireProblems(c.secondary, "discard-local-writes")
		c.discardLocalWrites(c.secondary)
		c.awaitInSync()
		kept := c.Hosts[c.secondary].Disk.GetCurrentBlock(c.findKeptImage(c.secondary, "added"), 0)
		require(!c.hasVolume(c.primary, "added") && bytes.Equal(expected, kept), "the only copy is not kept")
	})
}

func TestUnfinishedVolumeWithLostMetadataNeedsNoOperator(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		disk, spec := c.Hosts[c.primary].Disk, admin.VolumeSpec{Name: "unfinished", Size: 1 << 16, Provisioning: admin.Thick}
		createVolume := func(isCancelled bool) error {
			operation := admin.Operation{IsCancelled: func() bool { return isCancelled && len(c.getStatus(c.primary).Volumes) > len(volumeNames) }}
			return c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, operation) })
		}
		earlierPaths := disk.ListPaths()
		requireErrorText(createVolume(true), "repeat the command")
		c.crash(c.primary)
		for _, path := range disk.ListPaths() {
			if !slices.Contains(earlierPaths, path) && strings.Contains(path, ".checkpoint") {
				disk.RemoveFile(path)
			}
		}
		if c.start(c.primary); c.DrawBool(0.5) {
			c.endFaults()
		} else {
			c.awaitSoleServer(c.primary, 2*time.Second)
		}
		requireNoError(createVolume(false))
		c.requireReadable(spec.Name, 0, block.Size)
		c.requireRecovery()
	})
}

func TestCrashDuringDeletionLeavesNoImage(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.createVolume("cold", 1<<20)
		requireNoError(c.writeBlocks(c.primary, "cold", 0, 1))
		primary := c.nodes[c.primary]
		primary.run(func(t *task.Task) error { return primary.pair.DeleteVolume(t, "cold", admin.Operation{}) }, func(error) {})
		isListed := func(id block.NodeID) bool {
			return slices.ContainsFunc(c.getStatus(id).Volumes, func(volume admin.Volume) bool { return volume.Name == "cold" })
		}
		require(c.RunUntil(recoveryTimeout, func() bool { return !isListed(faultyNode) }), "the deletion did not start")
		c.crash(faultyNode)
		c.start(faultyNode)
		c.waitUntil(recoveryTimeout, "started", func() bool { return c.isUp(faultyNode) })
		c.awaitInSync()
		for _, host := range c.Hosts {
			hasImage := slices.Contains(host.Disk.ListPaths(), getImagePath("cold"))
			require(hasImage == isListed(host.Node), "node %s has the image: %v, and lists the volume: %v", host.Node, hasImage, !hasImage)
		}
	})
}

func TestDeletionOnFullDisksSurvivesPowerLoss(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		names := []string{"cold0", "cold1"}
		for _, name := range names {
			c.createVolume(name, 1<<20)
			requireNoError(c.writeBlocks(c.primary, name, 0, 1))
		}
		for _, host := range c.Hosts {
			host.Disk.Faults = world.DiskFaults{IsFull: true, PathSuffix: catalogPath}
		}
		for _, name := range names {
			requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.DeleteVolume(t, name, admin.Operation{}) }))
		}
		// The operator reuses the name of one image.
		disk := c.Hosts[faultyNode].Disk
		disk.SetBlock(getImagePath(names[0]), 0, []byte{7})
		for _, isFull := range []bool{true, false} {
			disk.Faults.IsFull = isFull
			c.cutPower(faultyNode)
			c.start(faultyNode)
			c.waitUntil(recoveryTimeout, "started", func() bool { return c.isUp(faultyNode) })
			require(len(c.getStatus(faultyNode).Volumes) == len(volumeNames), "a deleted volume has returned")
			c.awaitInSync()
		}
		require(slices.Contains(disk.ListPaths(), getImagePath(names[0])), "the operator's file was removed")
		require(!slices.Contains(disk.ListPaths(), getImagePath(names[1])), "the image of a deleted volume exists")
	})
}

func TestCreationErasesNoImageOnEitherNode(t *testing.T) {
	runForEachRole(t, func(c *scenario, owner block.NodeID) {
		content := bytes.Repeat([]byte{7}, block.Size)
		c.Hosts[owner].Disk.SetBlock(getImagePath("cold"), 0, content)
		requireErrorText(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			return p.CreateVolume(t, admin.VolumeSpec{Name: "cold", Size: 1 << 20, Provisioning: admin.Sparse}, admin.Operation{})
		}), "exists and holds data")
		require(bytes.Equal(c.Hosts[owner].Disk.GetCurrentBlock(getImagePath("cold"), 0), content), "the image on %s was erased", owner)
		c.awaitInSync()
	})
}

const grownVolume, grownPath, initialBlockCount, grownBlockCount = "grown", "/grown.raw", 16, 4096

// createVolumeOnUsedImages creates grownVolume on images that hold other data beyond its end.
func (c *scenario) createVolumeOnUsedImages() {
	c.isIdle = true
	c.histories[grownVolume] = history{}
	for _, id := range bothNodes {
		c.Hosts[id].Disk.SetBlock(grownPath, 0, make([]byte, block.Size))
	}
	spec := admin.VolumeSpec{Name: grownVolume, Size: initialBlockCount * block.Size, Provisioning: admin.Thick, Paths: [2]string{grownPath, grownPath}}
	requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, admin.Operation{}) }))
	for _, id := range bothNodes {
		for _, index := range []int64{initialBlockCount, grownBlockCount - 1} {
			c.Hosts[id].Disk.SetBlock(grownPath, index, bytes.Repeat([]byte{1 + byte(id)}, block.Size))
		}
	}
}

func growVolume(t *task.Task, p *pair.Pair) error {
	return p.ResizeVolume(t, grownVolume, grownBlockCount*block.Size, admin.Operation{})
}

func TestOutageDuringGrowthReportsNothing(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolumeOnUsedImages()
		c.acceptImage(c.primary, grownPath)
		c.acceptImage(c.secondary, grownPath)
		isZeroing := false
		for _, host := range c.Hosts {
			host.Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
				if path != grownPath || op.Kind != store.WriteZeros && op.Kind != store.Discard {
					return 0
				}
				isZeroing = true
				return 200 * time.Millisecond
			}
		}
		n := c.nodes[c.primary]
		n.run(func(t *task.Task) error { return growVolume(t, n.pair) }, func(error) {})
		require(c.RunUntil(recoveryTimeout, func() bool { return isZeroing }), "the zeroing has not started")
		c.RunFor(time.Duration(c.Random.Int64N(int64(300 * time.Millisecond))))
		for _, id := range bothNodes {
			c.cutPower(id)
			c.Hosts[id].Disk.GetExtraDelay = nil
		}
		c.endFaults()
		c.RunFor(25 * time.Second)
		require(len(c.reports) == 0 && c.getStatus(c.record.Primary).CanFailOver, "the pair cannot fail over, or has the reports %+v", c.reports)

		requireNoError(c.runCommand(c.record.Primary, growVolume))
		for _, host := range c.Hosts {
			require(host.Disk.GetCurrentBlock(grownPath, initialBlockCount)[0] == 0 && host.Disk.GetCurrentBlock(grownPath, grownBlockCount-1)[0] == 0,
				"an image has kept its earlier content")
		}
	})
}

func TestDegradedGrowthKeepsNoEarlierContent(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolumeOnUsedImages()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.acceptImage(c.primary, grownPath)
		requireNoError(c.runCommand(c.primary, growVolume))
		c.start(c.secondary)
		c.RunFor(time.Second)
		c.acceptImage(c.secondary, grownPath) // A start with this marker would take the whole image for a replaced one.
		c.awaitInSync()
		c.requireIdentical(grownVolume, 0, 1)
		require(c.Hosts[c.secondary].Disk.GetCurrentBlock(grownPath, grownBlockCount-1)[0] == 0, "the secondary has kept its earlier content")
		for _, host := range c.Hosts {
			for _, path := range host.Disk.ListPaths() {
				require(!strings.Contains(path, "quarantine/"), "the quarantine has %s", path)
			}
		}
	})
}

func TestSoleNodeWithUnwrittenVolumeSurvivesLossOfOneLogFile(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(time.Second)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.createColdVolume()
		c.RunFor(time.Second)
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.RemoveFile(logPath)
		c.start(c.primary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		c.requireReadable(coldVolume, 0, block.Size)
	})
}
