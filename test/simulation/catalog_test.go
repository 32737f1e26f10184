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
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/metadata"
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
