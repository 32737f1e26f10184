package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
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
