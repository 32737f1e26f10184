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
