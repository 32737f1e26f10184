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
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// Promise: a node that the witness lists again has stored everything that it needs to serve alone.

// failMetadataWrite fails the write to the metadata of id that follows skipCount others, and the simultaneous one to its mirror.
func (c *scenario) failMetadataWrite(id block.NodeID, skipCount int) (hasFailed func() bool) {
	disk := c.Hosts[id].Disk
	var failedPath string
	var failedAt time.Duration
	isFailing := func(path string) bool {
		return failedPath != "" && strings.HasPrefix(path, failedPath) && c.Now() < failedAt+diskTime
	}
	disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if op.Kind == store.Write && strings.HasPrefix(path, metadataDirectory) && !strings.HasSuffix(path, mirrorSuffix) {
			if skipCount--; skipCount == -1 {
				c.Tracef("%s: the write to %s fails", id, path)
				failedPath, failedAt = path, c.Now()
			}
		}
		return 0
	}
	disk.RedirectWrite = func(path string, index int64) int64 {
		if isFailing(path) {
			return world.DroppedWrite
		}
		return index
	}
	disk.OnApply = func(path string, op *store.Op) {
		if op.Kind == store.Write && isFailing(path) {
			op.Err = block.ErrIO
		}
	}
	return func() bool {
		disk.GetExtraDelay, disk.RedirectWrite, disk.OnApply = nil, nil, nil
		return failedPath != ""
	}
}

func TestReadmittedNodeServesAloneAfterAnyFailedMetadataWrite(t *testing.T) {
	for name, damage := range map[string]func(disk *world.Disk, backup world.DiskSnapshot){
		"excluded":      func(*world.Disk, world.DiskSnapshot) {},
		"empty disk":    func(disk *world.Disk, _ world.DiskSnapshot) { disk.Wipe() },
		"restored disk": (*world.Disk).Restore,
		"removed image": func(disk *world.Disk, _ world.DiskSnapshot) { disk.RemoveFile(coldPath) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for skipCount, hasFailed := 0, true; hasFailed && !t.Failed(); skipCount++ {
				_, err := runSeed(*firstSeed, func(s *simulation) {
					s.volumeSize = minVolumeSize
					c := startScenario(s)
					c.createColdVolume()
					disk := c.Hosts[c.secondary].Disk
					backup := disk.TakeSnapshot()
					requireNoError(c.writeBlocks(c.primary, coldVolume, 0, loggedBlockCount))
					c.RunFor(settleTime)
					c.excludeSecondary()
					requireNoError(c.writeBlocks(c.primary, coldVolume, 1, 1))
					damage(disk, backup)
					endFault := c.failMetadataWrite(c.secondary, skipCount)
					c.waitUntil(recoveryTimeout, "in sync", func() bool { c.start(c.secondary); return c.isInSync() })
					hasFailed = endFault()
					require(hasFailed || skipCount > 0, "node %s has written no metadata", c.secondary)
					c.requireServiceAloneAfterPowerLoss()
				})
				if err != nil {
					t.Errorf("with a failure after %d writes: %v", skipCount, err)
				}
			}
		})
	}
}

// requireServiceAloneAfterPowerLoss lets the secondary take over, write, and restart without its peer.
func (c *scenario) requireServiceAloneAfterPowerLoss() {
	c.RunFor(settleTime)
	c.waitUntil(recoveryTimeout, "ready for a takeover", func() bool { return c.isInSync() && c.getStatus(c.secondary).WouldTakeOver })
	c.crash(c.primary)
	c.awaitSoleServer(c.secondary, 10*time.Second)
	requireNoError(c.writeBlocks(c.secondary, coldVolume, 2, 1))
	requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
	c.cutPower(c.secondary)
	c.start(c.secondary)
	c.awaitSoleServer(c.secondary, 2*membership.WitnessLeaseDuration)
	c.requireColdWriteReadable()
	c.start(c.primary)
	c.awaitInSync()
	c.requireColdWriteReadable()
	c.requireIdentical(coldVolume, 0, loggedBlockCount)
}

// A dirty block would count as evidence of service alone, which the witness must confirm after an outage.
func TestGrowthDuringRebuildLeavesNoDirtyBlock(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, loggedBlockCount))
		c.excludeSecondary()
		disk := c.Hosts[c.secondary].Disk
		disk.Wipe()
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteDelay: time.Second}
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "in a resync", func() bool { return c.getStatus(c.primary).Resync.Running })
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			return p.ResizeVolume(t, coldVolume, 2*coldBlockCount*block.Size, admin.Operation{})
		}))
		require(!c.isInSync(), "the resync has ended before the growth")
		c.endFaults()
		c.RunFor(settleTime)
		for _, id := range bothNodes {
			require(c.getStatus(id).DirtyBytes == 0, "node %s has %d dirty bytes", id, c.getStatus(id).DirtyBytes)
			c.cutPower(id)
		}
		c.Witness.Wipe()
		c.start(nodeA)
		c.start(nodeB)
		c.awaitInSync()
		c.requireColdWriteReadable()
	})
}

func TestPromotedNodeServesZerosInGrowthThatItHasMissed(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolumeOnUsedImages()
		requireNoError(c.writeBlocks(c.primary, grownVolume, 0, 1))
		disk := c.Hosts[c.secondary].Disk
		for index := range int64(8) {
			disk.SetBlock(grownPath, initialBlockCount+1+index, bytes.Repeat([]byte{9}, block.Size))
		}
		c.acceptImage(c.primary, grownPath)
		c.acceptImage(c.secondary, grownPath)
		isZeroing := false
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if path != grownPath || op.Kind != store.WriteZeros && op.Kind != store.Discard {
				return 0
			}
			isZeroing = true
			return time.Hour
		}
		n := c.nodes[c.primary]
		n.run(func(t *task.Task) error { return growVolume(t, n.pair) }, func(error) {})
		require(c.RunUntil(recoveryTimeout, func() bool { return isZeroing }), "the zeroing has not started")
		c.excludeSecondary()
		c.waitUntil(recoveryTimeout, "grown", func() bool { return n.commandCount == 0 })

		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "grown on the secondary", func() bool {
			return slices.ContainsFunc(c.getStatus(c.secondary).Volumes, func(volume admin.Volume) bool {
				return volume.ReadySize == grownBlockCount*block.Size
			})
		})
		c.crash(c.primary)
		disk.GetExtraDelay = nil
		c.crashAndRestart(c.secondary)
		c.RunFor(operatorDelay)
		disk.Faults = world.DiskFaults{PathSuffix: grownPath, WriteErrorRate: 1}
		c.forcePromotion(c.secondary)
		c.requireReadable(grownVolume, 0, block.Size)
		added := &block.Request{Op: block.OpRead, Offset: (grownBlockCount - 1) * block.Size, Length: block.Size}
		require(c.execute(grownVolume, added) != nil, "a block that cannot be zeroed was served")

		disk.Faults = world.DiskFaults{}
		c.crashAndRestart(c.secondary)
		c.awaitSoleRole(c.secondary, recoveryTimeout)
		if c.DrawBool(0.5) {
			c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: grownVolume}, Source: c.secondary, AcceptsLoss: true})
		}
		requireZeros := func() {
			for _, first := range []int64{0, initialBlockCount, grownBlockCount - 16} {
				c.requireReadable(grownVolume, first*block.Size, 16*block.Size)
			}
		}
		if c.DrawBool(0.5) {
			requireZeros()
		}
		c.start(c.primary)
		c.RunFor(operatorDelay)
		if !c.isInSync() {
			c.discardLocalWrites(c.primary)
		}
		c.awaitInSync()
		requireZeros()
		c.requireIdentical(grownVolume, 0, grownBlockCount)
	})
}
