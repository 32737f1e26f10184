package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/metadata"
	"twindisk/test/simulation/world"
)

// startSlowGrowthCheck starts a growth whose check takes a minute on slowNode. The result is set when the command returns.
func (c *scenario) startSlowGrowthCheck(slowNode block.NodeID, operation admin.Operation) *error {
	const addedBlockCount, oldSize = 600, coldBlockCount * block.Size
	c.prepareAdoption(adoptedContent)
	requireNoError(c.adoptImage(c.primary))
	disk, n, hasRead := c.Hosts[slowNode].Disk, c.nodes[c.primary], false
	for index := range int64(addedBlockCount) {
		disk.SetBlock(coldPath, coldBlockCount+2*index, make([]byte, block.Size))
	}
	disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if path != coldPath || op.Kind != store.Read || op.Offset < oldSize {
			return 0
		}
		hasRead = true
		return 100 * time.Millisecond
	}
	var result error
	n.run(func(t *task.Task) error {
		return n.pair.ResizeVolume(t, coldVolume, oldSize+2*addedBlockCount*block.Size, operation)
	}, func(err error) { result = err })
	require(c.RunUntil(recoveryTimeout, func() bool { return hasRead }), "the check has not started")
	return &result
}

func TestCancellationInterruptsGrowthCheck(t *testing.T) {
	runForEachRole(t, func(c *scenario, slowNode block.NodeID) {
		var isCancelled bool
		result := c.startSlowGrowthCheck(slowNode, admin.Operation{IsCancelled: func() bool { return isCancelled }})
		isCancelled = true
		c.waitUntil(2*time.Second, "cancelled", func() bool { return *result != nil })
		requireErrorText(*result, "was interrupted")
		require(!c.record.Degraded, "the cancellation has excluded a node")
	})
}

func TestStopInterruptsGrowthCheck(t *testing.T) {
	runForEachRole(t, func(c *scenario, slowNode block.NodeID) {
		c.startSlowGrowthCheck(slowNode, admin.Operation{})
		stoppedNode := drawElement(c.simulation, []block.NodeID{slowNode, c.primary})
		c.stop(stoppedNode)
		c.waitUntil(3*time.Second, "stopped", func() bool { return !c.isRunning(stoppedNode) })
	})
}

// adoptWithBackup returns the secondary's disk from the origin's first read of the image. With hasReadError, the adoption fails at one block.
func (c *scenario) adoptWithBackup(hasReadError bool) (backup world.DiskSnapshot) {
	c.prepareAdoption(foreignContent)
	disk, hasBackup := c.Hosts[c.secondary].Disk, false
	c.Hosts[c.primary].Disk.OnApply = func(path string, op *store.Op) {
		if path == coldPath && op.Kind == store.Read && !hasBackup {
			backup, hasBackup = disk.TakeSnapshot(), true
		}
		if hasReadError && coversFaultyBlock(path, op, store.Read) {
			op.Err = unix.EIO
		}
	}
	err := c.adoptImage(c.primary)
	require(hasBackup && (err != nil) == hasReadError, "the adoption returned %v", err)
	requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
		return p.SetVolumeLimits(t, admin.LimitChange{Name: coldVolume, IOPS: new(int64(100000))}, admin.Operation{})
	}))
	return backup
}

func (c *scenario) promoteSecondaryWithCatalog(backup world.DiskSnapshot) {
	for _, path := range []string{catalogPath, catalogPath + metadata.MirrorSuffix} {
		require(c.Hosts[c.secondary].Disk.RestoreFile(backup, path), "the backup lacks %s", path)
	}
	c.promoteSecondary()
}

func TestStaleCatalogOfAdoptionKeepsPromotedWrites(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.histories[coldVolume] = history{}
		backup := c.adoptWithBackup(false)
		c.awaitInSync()
		c.crash(c.primary)
		c.awaitSoleServer(c.secondary, 10*time.Second)
		requireNoError(c.writeBlocks(c.secondary, coldVolume, 0, 1))
		c.stopAndWait(c.secondary)
		expected := bytes.Clone(c.Hosts[c.secondary].Disk.GetCurrentBlock(coldPath, 0))
		require(!bytes.Equal(expected, adoptedContent), "the write is not in the image")
		c.promoteSecondaryWithCatalog(backup)
		c.startRejoin()
		c.awaitInSync()
		for _, id := range bothNodes {
			require(bytes.Equal(expected, c.Hosts[id].Disk.GetCurrentBlock(coldPath, 0)), "node %s lacks the promoted node's write", id)
		}
	})
}

func TestStaleCatalogFinishesNoPartialAdoption(t *testing.T) {
	runScenario(t, func(c *scenario) {
		backup := c.adoptWithBackup(true)
		c.RunFor(5 * time.Second)
		c.stopAndWait(c.secondary)
		c.promoteSecondaryWithCatalog(backup)
		volumes := c.getStatus(c.secondary).Volumes
		index := slices.IndexFunc(volumes, func(volume admin.Volume) bool { return volume.Name == coldVolume })
		require(index >= 0 && volumes[index].ReadySize == 0, "the volumes are %+v", volumes)
	})
}
