package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

// In these tests a sole node has acknowledged a write to coldVolume that no flush covers, and then loses metadata.

// laterWrites lists requests that change the first block of that write.
var laterWrites = map[string]block.Request{
	"whole block": {Op: block.OpWrite, Length: block.Size},
	"one sector":  {Op: block.OpWrite, Length: block.SectorSize},
	"zeroing":     {Op: block.OpZero, Length: block.Size},
}

// writeLater returns the block as request leaves it in the image.
func (c *scenario) writeLater(request block.Request) []byte {
	requireNoError(c.execute(coldVolume, &request))
	return c.Hosts[c.primary].Disk.GetDurableBlock(coldPath, 0)
}

func (c *scenario) removeStateFiles() {
	for _, path := range c.listMetadataPaths(c.primary) {
		if strings.Contains(path, ".checkpoint") {
			c.Hosts[c.primary].Disk.RemoveFile(path)
		}
	}
}

// requireFirstBlock requires that the image of the current primary holds expected in block 0, and that the block is
// readable, at the latest after `repair --accept-loss`. The guests check the data of each read.
func (c *scenario) requireFirstBlock(expected []byte) {
	c.RunFor(settleTime)
	if err := c.readColdBlock(0); err != nil {
		c.acceptLossOf(coldVolume)
	}
	requireNoError(c.readColdBlock(0))
	actual := c.Hosts[c.record.Primary].Disk.GetDurableBlock(coldPath, 0)
	require(bytes.Equal(actual, expected), "block 0 holds %s, expected %s", describeContent(actual), describeContent(expected))
}

func TestRestoredMetadataLeavesLaterWriteAfterDetectableRollback(t *testing.T) {
	// Each function lets only one party learn of a later state, and stops the primary after it has called write.
	for evidence, stopAfter := range map[string]func(c *scenario, write func()){
		"run directory": func(c *scenario, write func()) {
			c.Witness.SetDown(true)
			write()
			c.crash(c.primary)
		},
		"witness": func(c *scenario, write func()) {
			write()
			c.RunFor(5 * time.Second)
			c.cutPower(c.primary)
		},
		"peer": func(c *scenario, write func()) {
			c.start(c.secondary)
			c.awaitInSync()
			c.RunFor(5 * time.Second)
			c.crash(c.secondary)
			c.awaitSoleServer(c.primary, 5*time.Second)
			write()
			c.cutPower(c.primary)
			c.Witness.SetDown(true)
			c.start(c.secondary)
		},
		"witness, without state files": func(c *scenario, write func()) {
			write()
			c.RunFor(5 * time.Second)
			c.cutPower(c.primary)
			c.After(0, c.removeStateFiles)
		},
	} {
		for name, request := range laterWrites {
			t.Run(evidence+","+name, func(t *testing.T) {
				runSmallScenario(t, func(c *scenario) {
					c.overwriteAlone(func(*world.Disk) {})
					disk := c.Hosts[c.primary].Disk
					backup := disk.TakeSnapshot()
					var expected []byte
					stopAfter(c, func() { expected = c.writeLater(request) })
					c.restoreMetadataFiles(c.primary, backup)
					c.RunFor(time.Millisecond)
					requireLaterWrite := func(moment string) {
						c.RunFor(15 * time.Second)
						require(bytes.Equal(disk.GetCurrentBlock(coldPath, 0), expected), "the image lacks the later write after %s", moment)
					}
					c.start(c.primary)
					requireLaterWrite("the start")
					c.crash(c.secondary)
					c.Witness.SetDown(false)
					c.forcePromotion(c.primary)
					requireLaterWrite("a forced promotion")
					c.crashAndRestart(c.primary)
					requireLaterWrite("a restart")
					c.requireFirstBlock(expected)
				})
			})
		}
	}
}

func TestSoleWriteSurvivesPromotion(t *testing.T) {
	for name, damage := range map[string]func(c *scenario, disk *world.Disk, earlier world.DiskSnapshot){
		"restored disk": func(c *scenario, disk *world.Disk, _ world.DiskSnapshot) {
			backup := disk.TakeSnapshot()
			c.RunFor(5 * time.Second)
			c.cutPower(c.primary)
			disk.Restore(backup)
		},
		"restored superblock": func(c *scenario, disk *world.Disk, earlier world.DiskSnapshot) {
			c.cutPower(c.primary)
			for _, path := range listSuperblockPaths() {
				disk.RestoreFile(earlier, path)
			}
		},
		"lost state files": func(c *scenario, _ *world.Disk, _ world.DiskSnapshot) {
			c.cutPower(c.primary)
			c.removeStateFiles()
		},
		"unreadable copy of the disk": func(c *scenario, disk *world.Disk, _ world.DiskSnapshot) {
			c.cutPower(c.primary)
			disk.Faults = world.DiskFaults{PathSuffix: coldPath, ReadErrorRate: 1}
			c.restoreAsCopy(c.primary, disk.TakeSnapshot())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSmallScenario(t, func(c *scenario) {
				var earlier world.DiskSnapshot
				_, written := c.overwriteAlone(func(disk *world.Disk) { earlier = disk.TakeSnapshot(); c.RunFor(5 * time.Second) })
				disk := c.Hosts[c.primary].Disk
				damage(c, disk, earlier)
				c.start(c.primary)
				c.RunFor(time.Second)
				if !c.RunUntil(15*time.Second, func() bool { return c.getStatus(c.primary).Serving }) {
					c.forcePromotion(c.primary)
				}
				c.RunFor(settleTime)
				c.cutPower(c.primary)
				disk.Faults = world.DiskFaults{}
				c.start(c.primary)
				c.awaitSoleRole(c.primary, recoveryTimeout)
				c.requireFirstBlock(written)
			})
		})
	}
}

func TestSoleWriteSurvivesLossOfOneLogFile(t *testing.T) {
	for _, path := range []string{logPath, getTwinPath(logPath)} {
		runSmallScenario(t, func(c *scenario) {
			c.overwriteAlone(func(*world.Disk) {})
			c.cutPower(c.primary)
			c.Hosts[c.primary].Disk.RemoveFile(path)
			c.restartAlone()
			c.requireColdWriteReadable()
			c.requireRecovery()
		})
	}
}

func TestAdoptedImageHasWriteOfVolumeThatCatalogHasLost(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		runDegraded(t, func(c *scenario, survivor block.NodeID) {
			disk := c.Hosts[survivor].Disk
			backup := disk.TakeSnapshot()
			c.createColdVolume()
			requireNoError(c.writeBlocks(survivor, coldVolume, 0, 1))
			expected := disk.GetDurableBlock(coldPath, 0)
			c.cutPower(survivor)
			for _, path := range []string{catalogPath, getTwinPath(catalogPath)} {
				disk.RemoveFile(path)
				if isRestored {
					disk.RestoreFile(backup, path)
				}
			}
			c.start(survivor)
			c.RunFor(time.Second)
			c.forcePromotion(survivor)
			requireNoError(c.adoptImage(survivor))
			require(bytes.Equal(disk.GetDurableBlock(coldPath, 0), expected), "the adopted image lacks the write")
		})
	}
}

func TestForcedPromotionKeepsOtherSidesWrite(t *testing.T) {
	runSmallScenario(t, func(c *scenario) {
		_, written := c.overwriteAlone(func(*world.Disk) {})
		c.cutPower(c.primary)
		c.start(c.secondary)
		c.requireRefusal(c.secondary, "promote --force")
		c.forcePromotion(c.secondary)
		c.awaitSoleServer(c.secondary, 2*time.Second)
		c.start(c.primary)
		c.RunFor(10 * time.Second)
		require(slices.ContainsFunc(c.reports, func(r divergence.Report) bool { return r.Cause == divergence.ForcedPromotion }),
			"no report names the forced promotion: %+v", c.reports)
		require(bytes.Equal(c.Hosts[c.primary].Disk.GetDurableBlock(coldPath, 0), written),
			"node %s lacks its write before the operator has discarded it", c.primary)
	})
}

func TestRestartDoesNotUndoWriteAfterReadmission(t *testing.T) {
	runSmallScenario(t, func(c *scenario) {
		c.overwriteAlone(func(*world.Disk) {})
		c.start(c.secondary)
		c.awaitInSync()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.cutPower(c.secondary)
		c.cutPower(c.primary)
		c.start(c.primary)
		c.RunFor(time.Second)
		c.requireColdWriteInImage()
		c.requireRecovery()
	})
}

// The backup has the current checkpoint number. Only the excluded peer knows a later flush, whose position further writes would pass.
func TestExcludedPeerExposesSoleNodeBeforeItServes(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		// Otherwise no flush succeeds without the witness.
		s.configure = func(options *pair.Options) { options.HasLocalDegradedFlush = true }
		c := startScenario(s)
		c.isIdle = true
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.Witness.SetReachable(c.primary, false) // The peer catches up, and is not readmitted.
		c.start(c.secondary)
		c.RunFor(3 * time.Second)
		backup := c.Hosts[c.primary].Disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		requireNoError(c.execute(volumeNames[0], &block.Request{Op: block.OpFlush}))
		c.RunFor(20 * time.Millisecond)
		c.crash(c.secondary)
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.Restore(backup)
		c.Witness.Wipe()
		c.Witness.SetReachable(c.primary, true)
		c.isIdle = false
		c.start(nodeA)
		c.start(nodeB)
		require(!c.RunUntil(3*membership.WitnessLeaseDuration, func() bool { return c.getStatus(c.primary).Serving }), "node %s serves from the backup", c.primary)
		c.requireProblems(c.primary, "rolled back")
	})
}

// The truncation makes the whole volume dirty, so nothing shows which checksums of the excluded peer are still valid.
func TestSoleNodeWithTruncatedImageAndNoChecksumsNeedsOneCommand(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) {
			options.VerifyPeriod, options.Checksums = 24*time.Hour, checksum.NewCache(0)
		}
		c := startScenario(s)
		c.writeColdVolume()
		disk, peerDisk := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
		expected := bytes.Clone(peerDisk.GetCurrentBlock(coldPath, faultyBlock))
		c.excludeSecondary()
		c.stopAndWait(c.primary)
		disk.TruncateFile(coldPath, faultyBlock*block.Size)
		for _, path := range c.listMetadataPaths(c.primary) {
			if isChecksumFile(path) {
				disk.ZeroFile(path)
			}
		}
		c.endFaults()
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served without a checksum", faultyBlock)
		require(bytes.Equal(peerDisk.GetCurrentBlock(coldPath, faultyBlock), expected), "the intact copy was overwritten")
		c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: coldVolume}, Source: c.secondary, AcceptsLoss: true})
		c.requireReadable(coldVolume, 0, (faultyBlock+2)*block.Size)
		c.requireIdentical(coldVolume, 0, coldBlockCount)
	})
}
