package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

const (
	createdBlockCount = 64
	// creationStepCount exceeds the disk operations of one node up to the first store of its catalog.
	creationStepCount = 13
)

var creationSpecs = map[string]admin.VolumeSpec{
	"sparse":  {Name: coldVolume, Size: createdBlockCount * block.Size, Provisioning: admin.Sparse},
	"thick":   {Name: coldVolume, Size: createdBlockCount * block.Size, Provisioning: admin.Thick},
	"named":   {Name: coldVolume, Size: createdBlockCount * block.Size, Provisioning: admin.Thick, Paths: [2]string{coldPath, coldPath}},
	"adopted": adoptionSpec,
}

// creation is a scenario with one further volume.
type creation struct {
	*scenario
	spec admin.VolumeSpec
	path string
	// expected holds the blocks that the volume must have in the end.
	expected [][]byte
}

func startCreation(s *simulation, spec admin.VolumeSpec) *creation {
	c := &creation{scenario: startScenario(s), spec: spec, path: getImagePath(spec.Name)}
	c.isIdle, c.histories[spec.Name] = true, history{}
	c.RunFor(commitTime)
	if spec.Paths[0] != "" {
		c.path = spec.Paths[0]
		for index := range int64(createdBlockCount) {
			c.Hosts[c.primary].Disk.SetBlock(c.path, index, adoptedContent)
			c.Hosts[c.secondary].Disk.SetBlock(c.path, index, foreignContent)
		}
		c.acceptImage(c.secondary, c.path) // It may miss the command.
	}
	return c
}

// runAtEachStep runs script for each kind of volume and each step below stepCount.
func runAtEachStep(t *testing.T, stepCount int, script func(c *creation, step int)) {
	for kind, spec := range creationSpecs {
		for step := range stepCount {
			t.Run(fmt.Sprintf("%s/%d", kind, step), func(t *testing.T) {
				forEachSeed(t, 2, func(s *simulation) { script(startCreation(s, spec), step) })
			})
		}
	}
}

func (c *creation) runCreate(t *task.Task, p *pair.Pair) error {
	return p.CreateVolume(t, c.spec, admin.Operation{})
}

// killSecondaryAtStep runs trigger, and ends the secondary's process or cuts its power after step operations on new files.
// It does so at the latest once isLastStep is true.
func (c *creation) killSecondaryAtStep(step int, trigger func(), isLastStep func() bool) {
	disk := c.Hosts[c.secondary].Disk
	oldPaths := slices.DeleteFunc(disk.ListPaths(), func(path string) bool { return path == c.path })
	opCount := 0
	disk.OnApply = func(path string, _ *store.Op) {
		if !slices.Contains(oldPaths, path) {
			opCount++
		}
	}
	trigger()
	require(c.RunUntil(recoveryTimeout, func() bool {
		stateFiles := slices.DeleteFunc(disk.ListPaths(), func(path string) bool {
			return !strings.Contains(path, ".checkpoint") || slices.Contains(oldPaths, path)
		})
		return opCount+len(stateFiles) > step || isLastStep()
	}), "step %d has not occurred", step)
	if disk.OnApply = nil; (step+c.Random.IntN(2))%2 == 0 {
		c.crash(c.secondary)
	} else {
		c.cutPower(c.secondary)
	}
}

func (c *creation) isReadyOn(id block.NodeID) bool {
	return slices.ContainsFunc(c.getStatus(id).Volumes, func(v admin.Volume) bool { return v.Name == c.spec.Name && v.ReadySize > 0 })
}

func (c *creation) isListedOnSecondary() bool {
	return c.Hosts[c.secondary].Disk.ContainsBytes(catalogPath, []byte(`"`+c.spec.Name+`"`))
}

// writeOnPrimary overwrites the first half of the volume, and sets expected.
func (c *creation) writeOnPrimary() {
	requireNoError(c.writeBlocks(c.primary, c.spec.Name, 0, createdBlockCount/2))
	c.RunFor(commitTime)
	c.expected = nil
	for index := range int64(createdBlockCount) {
		c.expected = append(c.expected, bytes.Clone(c.Hosts[c.primary].Disk.GetCurrentBlock(c.path, index)))
	}
}

// interruptCreation kills the secondary during the creation, which the primary finishes alone.
func (c *creation) interruptCreation(step int, isLastStep func() bool) {
	isDone := false
	c.killSecondaryAtStep(step, func() {
		n := c.nodes[c.primary]
		n.run(func(t *task.Task) error { return c.runCreate(t, n.pair) }, func(error) { isDone = true })
	}, isLastStep)
	c.waitUntil(recoveryTimeout, "the end of the command", func() bool { return isDone })
	c.awaitSoleRole(c.primary, 10*time.Second)
	c.spec.IfNotExists = true
	requireNoError(c.runCommand(c.primary, c.runCreate))
	c.writeOnPrimary()
}

func (c *creation) requireExpectedContent() {
	c.awaitInSync()
	c.RunFor(commitTime)
	for _, id := range bothNodes {
		for index, expected := range c.expected {
			require(bytes.Equal(expected, c.Hosts[id].Disk.GetCurrentBlock(c.path, int64(index))), "block %d on node %s is not the expected one", index, id)
		}
	}
	require(c.isReadyOn(c.record.Primary), "the volume is not ready")
}

// requireKeptContent follows the rejoin of the former primary, which alone had the volume's content.
func (c *creation) requireKeptContent() {
	c.awaitInSync()
	require(!c.hasVolume(c.secondary, c.spec.Name), "the promoted node lists the volume")
	actual := readImage(c.Hosts[c.primary].Disk, cmp.Or(c.findKeptImage(c.primary, c.spec.Name), c.path))
	require(slices.EqualFunc(c.expected, actual, bytes.Equal), "the only copy has changed")
}

func (c *creation) requireNoDamageReport() {
	for _, report := range slices.Concat(c.reports, c.nodes[nodeA].pair.ListDivergences(), c.nodes[nodeB].pair.ListDivergences()) {
		require(report.Volume != c.spec.Name || report.Cause == divergence.ForcedPromotion, "false report %+v", report)
	}
}

func (c *creation) removeCatalog(id block.NodeID) {
	c.Hosts[id].Disk.RemoveFile(catalogPath)
	c.Hosts[id].Disk.RemoveFile(catalogPath + metadata.MirrorSuffix)
}

func TestInterruptedCreationIsNoCopyAfterPromotion(t *testing.T) {
	runAtEachStep(t, creationStepCount, func(c *creation, step int) {
		c.interruptCreation(step, c.isListedOnSecondary)
		c.promoteSecondary()
		c.startRejoin()
		c.requireKeptContent()
		c.requireNoDamageReport()
	})
}

func TestUnfinishedVolumeIsNoCopyAfterLossOfCatalog(t *testing.T) {
	runAtEachStep(t, 4, func(c *creation, step int) {
		disk := c.Hosts[c.secondary].Disk
		backup := disk.TakeSnapshot()
		c.interruptCreation(creationStepCount+4*step, func() bool { return c.spec.Provisioning == admin.Sparse && c.isListedOnSecondary() })
		c.loseCatalog(c.secondary, backup)
		c.promoteSecondary()
		c.startRejoin()
		c.requireKeptContent()
	})
}

// The promoted node's catalog lacks the volume, so each node keeps its image.
func TestFinishedVolumeIsKeptAfterLossOfCatalog(t *testing.T) {
	runAtEachStep(t, 1, func(c *creation, _ int) {
		requireNoError(c.runCommand(c.primary, c.runCreate))
		c.writeOnPrimary()
		expected := c.expected
		c.excludeSecondary()
		c.writeOnPrimary()
		c.removeCatalog(c.secondary)
		c.promoteSecondary()
		c.startRejoin()
		c.requireKeptContent()
		require(slices.EqualFunc(expected, readImage(c.Hosts[c.secondary].Disk, c.path), bytes.Equal), "the promoted node's image has changed")
	})
}

// The promotion must not accept the files of the first attempt as a copy.
func TestKillAtEachStepOfMissedCreationBeforePromotion(t *testing.T) {
	runAtEachStep(t, creationStepCount, func(c *creation, step int) {
		c.excludeSecondary()
		requireNoError(c.runCommand(c.primary, c.runCreate))
		c.writeOnPrimary()
		c.killSecondaryAtStep(step, func() { c.start(c.secondary) }, c.isListedOnSecondary)
		if c.DrawBool(0.5) {
			c.killSecondaryAtStep(0, func() { c.start(c.secondary) }, func() bool { return c.isListedOnSecondary() })
		}
		c.promoteSecondary()
		c.startRejoin()
		c.requireKeptContent()
		c.requireNoDamageReport()
	})
}

func isImporting(v admin.Volume) bool { return v.IsImporting }

func (c *creation) finishImport() {
	volumes := c.getStatus(c.primary).Volumes
	id := volumes[slices.IndexFunc(volumes, isImporting)].ID
	requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.FinishImport(t, id, admin.Operation{}) }))
}

func TestStaleCatalogDoesNotReopenFinishedImport(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		c := startCreation(s, creationSpecs["sparse"])
		c.spec.IsImporting = true
		requireNoError(c.runCommand(c.primary, c.runCreate))
		disk := c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		c.finishImport()
		c.excludeSecondary()
		c.writeOnPrimary()
		c.cutPower(c.primary)
		disk.RestoreFile(backup, catalogPath)
		disk.RestoreFile(backup, catalogPath+metadata.MirrorSuffix)
		c.primary, c.secondary = c.secondary, c.primary
		c.promoteSecondary()
		c.startRejoin()
		c.requireExpectedContent()
	})
}

func TestImportThatOnlyPeerHasFinishedIsKept(t *testing.T) {
	for _, kind := range []string{"sparse", "thick"} {
		t.Run(kind, func(t *testing.T) {
			forEachSeed(t, scenarioSeedCount, func(s *simulation) {
				c := startCreation(s, creationSpecs[kind])
				c.spec.IsImporting = true
				backup := c.Hosts[c.secondary].Disk.TakeSnapshot()
				requireNoError(c.runCommand(c.primary, c.runCreate))
				c.excludeSecondary()
				c.finishImport()
				c.writeOnPrimary()
				if c.DrawBool(0.5) {
					c.loseCatalog(c.secondary, backup)
				}
				c.promoteSecondary()
				c.startRejoin()
				c.requireKeptContent()
			})
		})
	}
}

func TestKillAtEachStepOfRebuildBeforePromotion(t *testing.T) {
	runAtEachStep(t, creationStepCount, func(c *creation, step int) {
		requireNoError(c.runCommand(c.primary, c.runCreate))
		c.writeOnPrimary()
		for _, name := range volumeNames {
			requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.DeleteVolume(t, name, admin.Operation{}) }))
		}
		c.cutPower(c.secondary)
		c.awaitSoleRole(c.primary, 10*time.Second)
		disk := c.Hosts[c.secondary].Disk
		if disk.Wipe(); c.spec.Paths[0] != "" {
			disk.SetBlock(c.path, createdBlockCount-1, nil)
		}
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool {
			return slices.ContainsFunc(disk.ListPaths(), func(path string) bool { return strings.HasSuffix(path, ".checksums") })
		}), "the rebuild has not started")
		c.killSecondaryAtStep(step, func() {}, c.isListedOnSecondary)
		c.promoteSecondary()
		c.startRejoin()
		c.requireKeptContent()
		for _, report := range c.reports {
			require(report.Cause != divergence.SizeMismatch && report.Cause != divergence.ChecksumMismatch, "false report %+v", report)
		}
	})
}

func TestCancelledCreationOverwritesNothingFurther(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const name, path, blockCount = "created", "/created.raw", 8192
		c.isIdle = true
		c.histories[name] = history{}
		for _, id := range bothNodes {
			for _, index := range []int64{0, blockCount - 1} {
				c.Hosts[id].Disk.SetBlock(path, index, bytes.Repeat([]byte{1 + byte(id)}, block.Size))
			}
		}
		createVolume := func(operation admin.Operation) error {
			spec := admin.VolumeSpec{Name: name, Size: blockCount * block.Size, Provisioning: admin.Thick, Paths: [2]string{path, path}}
			return c.runCommand(c.record.Primary, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, operation) })
		}
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		primaryDisk, secondaryDisk := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
		// The zeroing must outlast several polls of the cancellation.
		primaryDisk.GetExtraDelay = func(opPath string, op *store.Op) time.Duration {
			if opPath == path && op.Kind != store.Sync {
				return 200 * time.Millisecond
			}
			return 0
		}
		requireErrorText(createVolume(admin.Operation{IsCancelled: func() bool { return primaryDisk.GetCurrentBlock(path, 0)[0] == 0 }}), "cancelled")
		primaryDisk.GetExtraDelay = nil

		c.start(c.secondary)
		c.awaitInSync()
		c.RunFor(25 * time.Second)
		require(secondaryDisk.GetCurrentBlock(path, blockCount-1)[0] == 1+byte(c.secondary), "the resync has overwritten the peer's image")

		if c.DrawBool(0.5) {
			requireNoError(c.executeSwitchover(c.primary))
		}
		requireNoError(createVolume(admin.Operation{}))
		c.waitUntil(recoveryTimeout, "able to fail over", func() bool { return c.getStatus(c.record.Primary).CanFailOver })
		c.requireIdentical(name, 0, 1)
		require(secondaryDisk.GetCurrentBlock(path, blockCount-1)[0] == 0 && len(c.reports) == 0, "the repetition has ended with the reports %+v", c.reports)

		err := c.runCommand(c.record.Primary, func(t *task.Task, p *pair.Pair) error {
			isGrown := func() bool { return c.Hosts[c.record.Primary].Disk.GetSize(path) > blockCount*block.Size }
			return p.ResizeVolume(t, name, 64*blockCount*block.Size, admin.Operation{IsCancelled: isGrown})
		})
		requireErrorText(err, "repeat the command")
		require(!strings.Contains(err.Error(), "delete"), "a failed growth advises a deletion: %v", err)
	})
}
