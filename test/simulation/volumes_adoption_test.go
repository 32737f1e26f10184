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
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

var (
	adoptedContent, foreignContent = bytes.Repeat([]byte{1}, block.Size), bytes.Repeat([]byte{2}, block.Size)
	// adoptionSpec skips the read of the image's header, so that the first read follows the change of the catalog.
	adoptionSpec = admin.VolumeSpec{Name: coldVolume, Provisioning: admin.Adopted, Paths: [2]string{coldPath, coldPath}, AllowsAnyHeader: true}
)

func fillImage(disk *world.Disk, content []byte) {
	for index := range int64(coldBlockCount) {
		disk.SetBlock(coldPath, index, content)
	}
}

func (c *scenario) prepareAdoption(secondaryContent []byte) {
	c.isIdle = true
	fillImage(c.Hosts[c.primary].Disk, adoptedContent)
	fillImage(c.Hosts[c.secondary].Disk, secondaryContent)
}

func (c *scenario) adoptImage(id block.NodeID) error {
	return c.runCommand(id, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, adoptionSpec, admin.Operation{}) })
}

func (c *scenario) requireAdoptedContent(ids ...block.NodeID) {
	for _, id := range ids {
		for index := range int64(coldBlockCount) {
			content := c.Hosts[id].Disk.GetCurrentBlock(coldPath, index)
			require(bytes.Equal(content, adoptedContent), "block %d of node %s starts with %d", index, id, content[0])
		}
	}
}

func (c *scenario) requireUnfinishedAdoption() {
	for _, volume := range c.getStatus(c.record.Primary).Volumes {
		require(volume.Name != coldVolume || volume.ReadySize == 0, "the volume is ready")
	}
}

func TestAdoptionFailsUntilEveryBlockIsCopied(t *testing.T) {
	for name, inject := range map[string]func(c *scenario){
		"unreadable origin": func(c *scenario) { failReadsOfFaultyBlock(c.Hosts[c.primary].Disk) },
		"unreadable target": func(c *scenario) { failReadsOfFaultyBlock(c.Hosts[c.secondary].Disk) },
		"unreadable origin that serves alone": func(c *scenario) {
			c.stopAndWait(c.secondary)
			c.awaitSoleRole(c.primary, 5*time.Second)
			failReadsOfFaultyBlock(c.Hosts[c.primary].Disk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.prepareAdoption(foreignContent)
				inject(c)
				for range 2 {
					requireErrorText(c.adoptImage(c.primary), "block 3", "repeat the command")
					c.requireUnfinishedAdoption()
					c.RunFor(time.Duration(c.Random.Int64N(int64(2 * time.Second))))
				}
				c.endFaults()
				requireErrorText(c.adoptImage(c.primary), "block 3")
				c.Hosts[nodeA].Disk.OnApply, c.Hosts[nodeB].Disk.OnApply = nil, nil
				requireNoError(c.adoptImage(c.primary))
				c.requireAdoptedContent(nodeA, nodeB)
				c.awaitRepairs()
				require(len(c.runVerify().Divergences) == 0, "the copies differ")
			})
		})
	}
}

// interruptAdoption cuts the origin's power at its first read of the image.
func (c *scenario) interruptAdoption() {
	n, disk, hasRead := c.nodes[c.primary], c.Hosts[c.primary].Disk, false
	disk.OnApply = func(path string, op *store.Op) { hasRead = hasRead || path == coldPath && op.Kind == store.Read }
	n.run(func(t *task.Task) error { return n.pair.CreateVolume(t, adoptionSpec, admin.Operation{}) }, func(error) {})
	require(c.RunUntil(recoveryTimeout, func() bool { return hasRead }), "the adoption has not started")
	disk.OnApply = nil
	c.cutPower(c.primary)
}

// Both nodes hold the customer's disk, as after DRBD, so the secondary has the only copy.
func TestReplacedOriginIsNoSource(t *testing.T) {
	replaceImage := func(disk *world.Disk) {
		disk.RemoveFile(coldPath)
		disk.TruncateFile(coldPath, coldBlockCount*block.Size)
	}
	for name, replace := range map[string]func(disk *world.Disk){
		"blank image":         replaceImage,
		"image zeroed":        func(disk *world.Disk) { disk.ZeroFile(coldPath) },
		"image truncated":     func(disk *world.Disk) { disk.TruncateFile(coldPath, block.Size) },
		"blank disk":          func(disk *world.Disk) { disk.Wipe(); replaceImage(disk) },
		"blank disk in place": func(disk *world.Disk) { removeAllExcept(disk, coldPath); disk.ZeroFile(coldPath) },
		"other data in place": func(disk *world.Disk) { removeAllExcept(disk, coldPath); fillImage(disk, foreignContent) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.prepareAdoption(adoptedContent)
				c.interruptAdoption()
				c.awaitSoleRole(c.secondary, 10*time.Second)
				replace(c.Hosts[c.primary].Disk)
				for range 2 {
					c.endFaults()
					c.RunFor(5 * time.Second)
					c.requireAdoptedContent(c.secondary)
					require(containsPhrase(c.getStatus(c.record.Primary).Warnings, "no longer has the image"), "no warning names the adoption")
					requireErrorText(c.adoptImage(c.record.Primary), "no longer has the image", "delete the volume")
					c.requireUnfinishedAdoption()
					requireNoError(c.executeSwitchover(c.record.Primary))
					c.awaitInSync()
					c.stopAndWait(c.record.Primary.Peer())
				}
				c.endFaults()
				requireNoError(c.runCommand(c.secondary, func(t *task.Task, p *pair.Pair) error { return p.DeleteVolume(t, coldVolume, admin.Operation{}) }))
				requireNoError(c.adoptImage(c.secondary))
				c.requireAdoptedContent(nodeA, nodeB)
			})
		})
	}
}

func removeAllExcept(disk *world.Disk, keptPath string) {
	for _, path := range disk.ListPaths() {
		if path != keptPath {
			disk.RemoveFile(path)
		}
	}
}

func TestReplacedOriginThatServesAloneIsNoSource(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.prepareAdoption(adoptedContent)
		c.stopAndWait(c.secondary)
		c.awaitSoleRole(c.primary, 5*time.Second)
		c.interruptAdoption()
		c.Hosts[c.primary].Disk.ZeroFile(coldPath)
		c.start(c.primary)
		c.awaitSoleRole(c.primary, recoveryTimeout)
		requireErrorText(c.adoptImage(c.primary), "no longer has the image")
		c.endFaults()
		c.RunFor(5 * time.Second)
		c.requireAdoptedContent(c.secondary)
	})
}

func TestAdoptionContinuesAfterPowerLossOfOrigin(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.prepareAdoption(foreignContent)
		c.interruptAdoption()
		c.awaitSoleRole(c.secondary, 10*time.Second)
		c.endFaults()
		requireNoError(c.executeSwitchover(c.secondary))
		c.awaitInSync()
		requireNoError(c.adoptImage(c.primary))
		c.requireAdoptedContent(nodeA, nodeB)
	})
}

func TestAdoptionWaitsForResync(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.prepareAdoption(foreignContent)
		c.startLongResync(1)
		require(c.getStatus(c.primary).State == admin.Resyncing, "the resync has ended")
		requireNoError(c.adoptImage(c.primary))
		c.requireAdoptedContent(nodeA, nodeB)
	})
}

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

func listColdBlocks(disk *world.Disk) (contents [][]byte) {
	for index := range int64(coldBlockCount) {
		contents = append(contents, bytes.Clone(disk.GetCurrentBlock(coldPath, index)))
	}
	return contents
}

func requireColdBlocks(disk *world.Disk, expected [][]byte) {
	for index, content := range listColdBlocks(disk) {
		require(bytes.Equal(content, expected[index]), "block %d starts with %d, expected %d", index, content[0], expected[index][0])
	}
}

// requireRefusedAdoption checks that repetitions change neither image, and that a new adoption keeps the origin's content.
func (c *scenario) requireRefusedAdoption() {
	origin, target := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
	originBlocks, targetBlocks := listColdBlocks(origin), listColdBlocks(target)
	for range 2 {
		requireErrorText(c.adoptImage(c.primary), "no longer has the image", "delete the volume")
		c.endFaults()
		c.RunFor(5 * time.Second)
		require(containsPhrase(c.getStatus(c.primary).Warnings, "no longer has the image"), "no warning names the adoption")
		c.requireUnfinishedAdoption()
		requireColdBlocks(origin, originBlocks)
		requireColdBlocks(target, targetBlocks)
	}
	requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.DeleteVolume(t, coldVolume, admin.Operation{}) }))
	origin.TruncateFile(coldPath, coldBlockCount*block.Size)
	requireNoError(c.adoptImage(c.primary))
	requireColdBlocks(origin, originBlocks)
	requireColdBlocks(target, originBlocks)
}

// DamageBlock keeps the change token, as a write to a block device does.
func TestRepeatedAdoptionRefusesChangedOrigin(t *testing.T) {
	for name, change := range map[string]func(disk *world.Disk){
		"block with a checksum":    func(disk *world.Disk) { disk.SetBlock(coldPath, 0, foreignContent) },
		"block without a checksum": func(disk *world.Disk) { disk.SetBlock(coldPath, faultyBlock, foreignContent) },
		"same change token":        func(disk *world.Disk) { disk.DamageBlock(coldPath, coldBlockCount-1) },
		"zeroed":                   func(disk *world.Disk) { disk.ZeroFile(coldPath) },
		"truncated":                func(disk *world.Disk) { disk.TruncateFile(coldPath, block.Size) },
	} {
		for mode, isAlone := range map[string]bool{"in sync": false, "alone": true} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				runScenario(t, func(c *scenario) {
					c.prepareAdoption(adoptedContent)
					if isAlone {
						c.stopAndWait(c.secondary)
						c.awaitSoleRole(c.primary, 5*time.Second)
					}
					disk := c.Hosts[c.primary].Disk
					failReadsOfFaultyBlock(disk)
					requireErrorText(c.adoptImage(c.primary), "block 3")
					disk.OnApply = nil
					change(disk)
					c.requireRefusedAdoption()
				})
			})
		}
	}
}

func TestOriginThatChangesDuringAdoptionIsNoSource(t *testing.T) {
	for name, change := range map[string]func(disk *world.Disk){
		"overwritten": func(disk *world.Disk) { fillImage(disk, foreignContent) },
		"zeroed":      func(disk *world.Disk) { disk.ZeroFile(coldPath) },
		"truncated":   func(disk *world.Disk) { disk.TruncateFile(coldPath, block.Size) },
	} {
		for trigger, isOrigin := range map[string]bool{"first read of the origin": true, "first read of the target": false} {
			t.Run(name+"/"+trigger, func(t *testing.T) {
				runScenario(t, func(c *scenario) {
					c.prepareAdoption(adoptedContent)
					watched := c.Hosts[c.secondary].Disk
					if isOrigin {
						watched = c.Hosts[c.primary].Disk
					}
					hasChanged := false
					watched.OnApply = func(path string, op *store.Op) {
						if !hasChanged && path == coldPath && op.Kind == store.Read {
							hasChanged = true
							change(c.Hosts[c.primary].Disk)
						}
					}
					require(c.adoptImage(c.primary) != nil, "the adoption has succeeded")
					c.RunFor(5 * time.Second)
					c.requireAdoptedContent(c.secondary)
					c.requireRefusedAdoption()
				})
			})
		}
	}
}
