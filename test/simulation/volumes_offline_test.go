package simulation

import (
	"bytes"
	"cmp"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

const (
	returningName       = "returning"
	returningBlockCount = 6144
	lastReturningBlock  = returningBlockCount - 1
)

func (c *scenario) excludeSecondary() {
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 2*time.Second)
}

// fillReturningVolume writes every block on the primary, and returns the content of the last one.
func (c *scenario) fillReturningVolume() []byte {
	c.isIdle = true
	for first := int64(0); first < returningBlockCount; first += 16 {
		requireNoError(c.writeBlocks(c.primary, returningName, first, 16))
	}
	c.RunFor(commitTime)
	return bytes.Clone(c.Hosts[c.primary].Disk.GetCurrentBlock(getImagePath(returningName), lastReturningBlock))
}

func (c *scenario) promoteSecondary() {
	c.crash(c.primary)
	c.start(c.secondary)
	c.RunFor(time.Second)
	c.forcePromotion(c.secondary)
}

// startRejoin starts the former primary, and runs `rejoin --discard-local-writes` there unless it rejoins by itself.
func (c *scenario) startRejoin() {
	c.start(c.primary)
	c.awaitComparison(c.primary)
	c.discardLocalWrites(c.primary)
}

// awaitComparison returns once id has listed its differences from its promoted peer, or has found none and connected.
func (c *scenario) awaitComparison(id block.NodeID) {
	c.waitUntil(recoveryTimeout, "compared", func() bool {
		status := c.getStatus(id)
		return status.PeerConnected || status.Rejoin != nil && status.Rejoin.State == admin.Compared
	})
}

func (c *scenario) hasCopiedBlock(index int64) bool {
	return !bytes.Equal(c.Hosts[c.secondary].Disk.GetCurrentBlock(getImagePath(returningName), index), make([]byte, block.Size))
}

// readImage returns the blocks of the file at path.
func readImage(disk *world.Disk, path string) (blocks [][]byte) {
	for index := range disk.GetSize(path) / block.Size {
		blocks = append(blocks, bytes.Clone(disk.GetCurrentBlock(path, index)))
	}
	return blocks
}

// findKeptImage returns the path to which a rejoin has renamed the image of the volume with name on id, or "".
func (s *simulation) findKeptImage(id block.NodeID, name string) string {
	for _, path := range s.Hosts[id].Disk.ListPaths() {
		if strings.HasPrefix(path, getImagePath(name)+".") && strings.HasSuffix(path, ".kept") {
			return path
		}
	}
	return ""
}

func (s *simulation) hasVolume(id block.NodeID, name string) bool {
	return slices.ContainsFunc(s.getStatus(id).Volumes, func(volume admin.Volume) bool { return volume.Name == name })
}

// requireImagesOutlastRejoin follows the promotion of a secondary that has no whole copy of returningName. It must
// serve only the other volumes, and the rejoin must change neither node's image. The operator then adopts the peer's.
func (c *scenario) requireImagesOutlastRejoin() {
	var expected [2][][]byte
	for _, id := range bothNodes {
		if disk := c.Hosts[id].Disk; slices.Contains(disk.ListPaths(), getImagePath(returningName)) {
			expected[id] = readImage(disk, getImagePath(returningName))
		}
	}
	require(c.nodes[c.secondary].attachments[returningName] == nil, "the promoted node exports the volume")
	c.startRejoin()
	if c.DrawBool(0.5) {
		c.RunFor(time.Duration(c.Random.IntN(50)) * time.Millisecond)
		id := drawElement(c.simulation, bothNodes)
		c.cutPower(id)
		c.start(id)
	}
	c.awaitInSync()
	for _, id := range bothNodes {
		require(!c.hasVolume(id, returningName), "node %s lists the volume", id)
		path := cmp.Or(c.findKeptImage(id, returningName), getImagePath(returningName))
		isKept := expected[id] == nil || slices.EqualFunc(expected[id], readImage(c.Hosts[id].Disk, path), bytes.Equal)
		require(isKept, "the rejoin has changed the image on node %s", id)
	}
	if len(expected[c.primary]) > 0 {
		c.adoptBlocks(expected[c.primary])
	}
}

// adoptBlocks makes a volume of blocks, and requires that the secondary then holds them.
func (c *scenario) adoptBlocks(blocks [][]byte) {
	const name = "imported"
	for index, content := range blocks {
		c.Hosts[c.record.Primary].Disk.SetBlock(getImagePath(name), int64(index), content)
	}
	requireNoError(c.runCommand(c.record.Primary, func(t *task.Task, p *pair.Pair) error {
		return p.CreateVolume(t, admin.VolumeSpec{Name: name, Provisioning: admin.Adopted}, admin.Operation{})
	}))
	actual := readImage(c.Hosts[c.record.Primary.Peer()].Disk, getImagePath(name))
	require(slices.EqualFunc(blocks, actual, bytes.Equal), "the secondary lacks the content of the kept image")
}

// interruptFirstCopy leaves both nodes down, and the secondary with a part of the volume returningName.
// It returns the primary's disk from before the latest write of each block, and the paths of that volume's metadata.
func (c *scenario) interruptFirstCopy() (backup world.DiskSnapshot, metadataPaths []string) {
	c.excludeSecondary()
	disk, earlierPaths := c.Hosts[c.primary].Disk, c.listMetadataPaths(c.primary)
	c.createVolume(returningName, returningBlockCount*block.Size)
	c.fillReturningVolume()
	metadataPaths = slices.DeleteFunc(c.listMetadataPaths(c.primary), func(path string) bool { return slices.Contains(earlierPaths, path) })
	backup = disk.TakeSnapshot()
	c.fillReturningVolume()
	c.startFirstCopy()
	c.cutPower(c.primary)
	c.RunFor(time.Second)
	c.stopAndWait(c.secondary)
	require(!c.hasCopiedBlock(lastReturningBlock), "the copy ended before the power loss")
	return backup, metadataPaths
}

func (c *scenario) startFirstCopy() {
	c.start(c.secondary)
	require(c.RunUntil(recoveryTimeout, func() bool {
		return slices.Contains(c.Hosts[c.secondary].Disk.ListPaths(), getImagePath(returningName)) && c.hasCopiedBlock(0)
	}), "the copy has not started after %v", recoveryTimeout)
}

func removeFiles(disk *world.Disk, paths []string) {
	for _, path := range paths {
		disk.RemoveFile(path)
	}
}

// Either image may be the newer or the only intact one.
func TestUnfinishedFirstCopyIsOfflineAndKeepsBothImages(t *testing.T) {
	imagePath, laterContent := getImagePath(returningName), slices.Repeat([]byte{0x5a}, block.Size)
	for name, damageDisk := range map[string]func(*world.Disk, world.DiskSnapshot, []string){
		"intact":      func(*world.Disk, world.DiskSnapshot, []string) {},
		"empty disk":  func(disk *world.Disk, _ world.DiskSnapshot, _ []string) { disk.Wipe() },
		"backup":      func(disk *world.Disk, backup world.DiskSnapshot, _ []string) { disk.Restore(backup) },
		"no metadata": func(disk *world.Disk, _ world.DiskSnapshot, paths []string) { removeFiles(disk, paths) },
		"restored metadata": func(disk *world.Disk, backup world.DiskSnapshot, _ []string) {
			disk.Restore(backup)
			disk.SetBlock(imagePath, 0, laterContent)
		},
		"damaged image": func(disk *world.Disk, _ world.DiskSnapshot, paths []string) {
			removeFiles(disk, paths)
			disk.SetBlock(imagePath, 0, laterContent)
		},
		"truncated, unreadable image": func(disk *world.Disk, _ world.DiskSnapshot, paths []string) {
			removeFiles(disk, paths)
			disk.TruncateFile(imagePath, lastReturningBlock*block.Size)
			disk.MarkUnreadable(imagePath, 0)
		},
		"zeroed image": func(disk *world.Disk, _ world.DiskSnapshot, paths []string) {
			removeFiles(disk, paths)
			for index := range int64(returningBlockCount) {
				disk.SetBlock(imagePath, index, zeroContent)
			}
		},
		"missing image": func(disk *world.Disk, _ world.DiskSnapshot, paths []string) {
			removeFiles(disk, append(paths, imagePath))
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 4, func(s *simulation) {
				c := startScenario(s)
				backup, metadataPaths := c.interruptFirstCopy()
				damageDisk(c.Hosts[c.primary].Disk, backup, metadataPaths)
				c.promoteSecondary()
				c.awaitSoleServer(c.secondary, time.Second)
				c.requireProblems(c.secondary, "volume returning is offline")
				c.requireImagesOutlastRejoin()
			})
		})
	}
}

func TestUnfinishedFirstCopyStaysOffline(t *testing.T) {
	for name, interrupt := range map[string]func(c *scenario){
		"crash":      func(c *scenario) { c.crash(c.secondary) },
		"power loss": func(c *scenario) { c.cutPower(c.secondary) },
		"second promotion": func(c *scenario) {
			c.cutPower(c.secondary)
			c.Witness.Wipe()
			c.promoteSecondary()
		},
		"promotion of the peer, which writes": func(c *scenario) {
			c.crash(c.secondary)
			c.start(c.primary)
			c.RunFor(time.Second)
			c.forcePromotion(c.primary)
			requireNoError(c.writeBlocks(c.primary, returningName, 0, 2))
			c.promoteSecondary()
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 4, func(s *simulation) {
				c := startScenario(s)
				c.interruptFirstCopy()
				c.promoteSecondary()
				interrupt(c)
				c.start(c.secondary)
				c.awaitSoleServer(c.secondary, recoveryTimeout)
				c.requireProblems(c.secondary, "volume returning is offline")
				c.requireImagesOutlastRejoin()
			})
		})
	}
}

// The node has kept running since its copy was interrupted.
func TestPromotionDuringFirstCopyAcceptsNoUncopiedBlock(t *testing.T) {
	for name, isRebuilt := range map[string]bool{"new volume": false, "new disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.excludeSecondary()
				if isRebuilt {
					c.cutPower(c.secondary)
					c.Hosts[c.secondary].Disk.Wipe()
				}
				c.createVolume(returningName, returningBlockCount*block.Size)
				c.fillReturningVolume()
				c.startFirstCopy()
				c.promoteSecondary()
				require(!c.hasCopiedBlock(lastReturningBlock), "the copy ended before the crash")
				c.requireProblems(c.secondary, "volume returning is offline")
				c.requireImagesOutlastRejoin()
			})
		})
	}
}

func TestVolumeThatOnlyPeerHasIsListedAndKept(t *testing.T) {
	for name, isBegun := range map[string]bool{"unknown": false, "unfinished": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.histories[returningName] = history{}
				spec := admin.VolumeSpec{Name: returningName, Size: returningBlockCount * block.Size, Provisioning: admin.Thick}
				create := func(operation admin.Operation) error {
					return c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, operation) })
				}
				if isBegun {
					requireErrorText(create(admin.Operation{IsCancelled: func() bool { return c.hasVolume(c.primary, returningName) }}), "repeat the command")
				}
				c.excludeSecondary()
				requireNoError(create(admin.Operation{}))
				c.fillReturningVolume()
				c.promoteSecondary()
				c.requireImagesOutlastRejoin()
				c.requireCauses(divergence.ForcedPromotion)
				require(slices.ContainsFunc(c.reports, func(report divergence.Report) bool {
					return report.Volume == returningName && report.Length == spec.Size
				}), "the volume was not listed")
				c.awaitResolvedReports()
			})
		})
	}
}

// The peer has lost the volume's metadata. It dies during its rejoin, and the operator repeats the promotion.
func TestKeptImageOutlastsSecondRejoin(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.excludeSecondary()
		disk, earlierPaths := c.Hosts[c.primary].Disk, c.listMetadataPaths(c.primary)
		c.createVolume(returningName, returningBlockCount*block.Size)
		c.fillReturningVolume()
		c.crash(c.primary)
		expected := readImage(disk, getImagePath(returningName))
		removeFiles(disk, slices.DeleteFunc(c.listMetadataPaths(c.primary), func(path string) bool { return slices.Contains(earlierPaths, path) }))
		c.promoteSecondary()
		c.startRejoin()
		c.RunFor(time.Duration(c.Random.IntN(30)) * time.Millisecond)
		c.crash(c.primary)
		c.cutPower(c.secondary)
		c.Witness.Wipe()
		c.promoteSecondary()
		c.startRejoin()
		c.awaitInSync()
		actual := readImage(disk, cmp.Or(c.findKeptImage(c.primary, returningName), getImagePath(returningName)))
		require(slices.EqualFunc(expected, actual, bytes.Equal), "the only copy has changed")
		c.adoptBlocks(actual)
	})
}

func (c *scenario) awaitResolvedReports() {
	c.waitUntil(recoveryTimeout, "without unrepaired reports", func() bool {
		return c.getStatus(nodeA).UnrepairedDivergences+c.getStatus(nodeB).UnrepairedDivergences == 0
	})
}

func TestReportOfGrowthThatPromotionDiscardsIsResolved(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolume(returningName, returningBlockCount*block.Size/2)
		c.excludeSecondary()
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			return p.ResizeVolume(t, returningName, returningBlockCount*block.Size, admin.Operation{})
		}))
		c.fillReturningVolume()
		c.promoteSecondary()
		c.startRejoin()
		c.awaitInSync()
		c.awaitResolvedReports()
	})
}

// deniedPathFileSystem refuses to open one path.
type deniedPathFileSystem struct {
	store.FileSystem
	deniedPath string
}

func (f deniedPathFileSystem) Open(path string, create bool, executor eventloop.Executor) (store.File, error) {
	if path == f.deniedPath {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrPermission}
	}
	return f.FileSystem.Open(path, create, executor)
}

// Nodes start without one of their images, amid crashes, power losses, partitions and switchovers.
func TestImageThatCannotBeOpenedLosesNoWrite(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		// lacksImage applies to the next process of each node, and startedWithoutImage describes its latest one.
		var lacksImage, startedWithoutImage [2]bool
		s.configure = func(options *pair.Options) {
			startedWithoutImage[options.Self] = lacksImage[options.Self]
			if lacksImage[options.Self] {
				options.Files = deniedPathFileSystem{options.Files, getImagePath(volumeNames[1])}
			}
		}
		r := startCheckedRun(s)
		restartWithoutImage := func(id block.NodeID) {
			r.endProcess(id)
			lacksImage[id] = true
			r.restart(id)
			lacksImage[id] = false
		}
		returnImages := func(block.NodeID) {
			for _, id := range bothNodes {
				if startedWithoutImage[id] {
					r.endProcess(id)
				}
			}
		}
		steps := r.drawSteps([]fault{
			restartWithoutImage, restartWithoutImage, restartWithoutImage, r.switchOver, r.crash, r.cutPower, r.stop,
			r.restart, r.restart, r.restart, r.restart, r.isolate, r.healAll, r.healAll,
		})
		r.runSteps(append(steps, returnImages))
	})
}
