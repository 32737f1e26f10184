package simulation

import (
	"bytes"
	"slices"
	"testing"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/test/simulation/world"
)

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
