package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

const blocksPerExtent = block.ExtentSize / block.Size

var trackedVolume = volumeNames[0]

// runBitmapScenario runs script on an idle pair, whose trackedVolume has the bitmap "first" and a write from before
// that.
func runBitmapScenario(t *testing.T, script func(c *scenario)) {
	forEachSeed(t, 2, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.RunFor(time.Second)
		c.writeExtent(5)
		requireNoError(c.startBitmap("first"))
		script(c)
	})
}

func (c *scenario) writeExtent(index int64) {
	requireNoError(c.writeBlocks(c.record.Primary, trackedVolume, index*blocksPerExtent+1, 1))
}

func (c *scenario) zeroExtents(first, count int64) {
	requireNoError(
		c.execute(
			trackedVolume,
			&block.Request{Op: block.OpZero, Offset: first * block.ExtentSize, Length: count * block.ExtentSize},
		),
	)
}

func (c *scenario) callBitmaps(call func(bitmaps block.BitmapStore, done func(error))) (err error) {
	a, isDone := c.nodes[c.record.Primary].attachments[trackedVolume], false
	a.Executor.Post(func() { call(a.Bitmaps, func(result error) { err, isDone = result, true }) })
	require(c.RunUntil(recoveryTimeout, func() bool { return isDone }), "a call of the bitmaps did not return")
	return err
}

func (c *scenario) startBitmap(name string) error {
	return c.callBitmaps(func(bitmaps block.BitmapStore, done func(error)) { bitmaps.StartBitmap(name, done) })
}

func (c *scenario) deleteBitmap(name string) {
	requireNoError(
		c.callBitmaps(func(bitmaps block.BitmapStore, done func(error)) { bitmaps.DeleteBitmap(name, done) }),
	)
}

func (c *scenario) listBitmaps() (listed []block.Bitmap) {
	_ = c.callBitmaps(func(bitmaps block.BitmapStore, done func(error)) { listed = bitmaps.ListBitmaps(); done(nil) })
	return listed
}

// requireBitmaps checks that the primary has exactly the expected bitmaps and extents.
func (c *scenario) requireBitmaps(expected map[string][]int64) {
	listed := c.listBitmaps()
	require(len(listed) == len(expected), "node %s has the bitmaps %v, expected %v", c.record.Primary, listed, expected)
	for _, bitmap := range listed {
		var indexes []int64
		for run := range bitmap.Extents.Runs(rangeset.Range{Count: 1 << 32}) {
			for index := range run.Count {
				indexes = append(indexes, run.First+index)
			}
		}
		expectedIndexes, isExpected := expected[bitmap.Name]
		require(
			isExpected && slices.Equal(indexes, expectedIndexes),
			"bitmap %s on node %s has the extents %v, expected %v",
			bitmap.Name,
			c.record.Primary,
			indexes,
			expectedIndexes,
		)
	}
}

// requireBitmapsOnBothNodes ends all faults, and repeats the check after a power loss and after a switchover.
func (c *scenario) requireBitmapsOnBothNodes(expected map[string][]int64) {
	c.endFaults()
	c.awaitExport()
	c.requireBitmaps(expected)
	c.cutPower(nodeA)
	c.cutPower(nodeB)
	c.endFaults()
	c.awaitExport()
	c.requireBitmaps(expected)
	c.waitUntil(
		recoveryTimeout,
		"ready for a switchover",
		func() bool { return c.getStatus(c.record.Primary).WouldTakeOver },
	)
	requireNoError(c.executeSwitchover(c.record.Primary))
	c.awaitExport()
	c.requireBitmaps(expected)
}

func (c *scenario) awaitExport() {
	c.waitUntil(
		recoveryTimeout,
		"exported",
		func() bool { return c.nodes[c.record.Primary].attachments[trackedVolume] != nil },
	)
}

// The second backup starts during the fault, and a later discard restores the content that an absent node has.
func TestBitmapsSurviveFaults(t *testing.T) {
	exclude := func(c *scenario, id block.NodeID) {
		c.cutPower(id)
		c.awaitSoleServer(id.Peer(), recoveryTimeout)
	}
	failImage := func(c *scenario, id block.NodeID) {
		faults := imageFailures["write errors"]
		faults.PathSuffix = getImagePath(trackedVolume)
		c.Hosts[id].Disk.Faults = faults
		c.submitWriteTo(trackedVolume, 10*blocksPerExtent, func(error) {})
		c.awaitSoleServer(id.Peer(), recoveryTimeout)
	}
	for name, inject := range map[string]func(c *scenario){
		"none":               func(*scenario) {},
		"failover":           func(c *scenario) { exclude(c, c.primary) },
		"absent secondary":   func(c *scenario) { exclude(c, c.secondary) },
		"both daemons crash": func(c *scenario) { c.crash(nodeA); c.crash(nodeB); c.endFaults() },
		"both daemons restart": func(c *scenario) {
			c.stop(c.secondary)
			c.RunFor(time.Second)
			c.stop(c.primary)
			c.RunFor(time.Second)
			c.endFaults()
		},
		"sole node loses power": func(c *scenario) {
			exclude(c, c.secondary)
			c.cutPower(c.primary)
			c.start(c.primary)
			c.awaitSoleRole(c.primary, recoveryTimeout)
		},
		"replaced disk":           func(c *scenario) { exclude(c, c.secondary); c.Hosts[c.secondary].Disk.Wipe() },
		"primary's image fails":   func(c *scenario) { failImage(c, c.primary) },
		"secondary's image fails": func(c *scenario) { failImage(c, c.secondary) },
	} {
		t.Run(name, func(t *testing.T) {
			runBitmapScenario(t, func(c *scenario) {
				c.writeExtent(10)
				inject(c)
				c.awaitExport()
				c.requireReadable(
					trackedVolume,
					10*block.ExtentSize,
					block.ExtentSize,
				) // A new bitmap would have its open record.
				c.writeExtent(20)
				c.writeExtent(30)
				requireNoError(c.startBitmap("second"))
				c.zeroExtents(30, 2)
				c.writeExtent(40)
				c.requireBitmapsOnBothNodes(map[string][]int64{"first": {10, 20, 30, 31, 40}, "second": {30, 31, 40}})
			})
		})
	}
}

func TestBitmapsAreLimitedAndDeletedOnBothNodes(t *testing.T) {
	runBitmapScenario(t, func(c *scenario) {
		requireErrorText(c.startBitmap("first"), "already has a bitmap first")
		c.writeExtent(10)
		for _, name := range []string{"second", "third", "fourth"} {
			requireNoError(c.startBitmap(name))
		}
		requireErrorText(c.startBitmap("fifth"), "maximum of 4 bitmaps")
		c.deleteBitmap("first")
		c.deleteBitmap("unknown")
		requireNoError(c.startBitmap("fifth"))
		c.cutPower(c.secondary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		c.deleteBitmap("third")
		c.requireBitmapsOnBothNodes(map[string][]int64{"second": nil, "fourth": nil, "fifth": nil})
	})
}

func TestBitmapHasGrowthOfSoleNode(t *testing.T) {
	runBitmapScenario(t, func(c *scenario) {
		c.cutPower(c.secondary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			return p.ResizeVolume(t, trackedVolume, volumeSize+block.ExtentSize+block.Size, admin.Operation{})
		}))
		const first = volumeSize / block.ExtentSize
		c.requireBitmapsOnBothNodes(map[string][]int64{"first": {first, first + 1}})
	})
}

func TestLargeBitmapIsCopiedInParts(t *testing.T) {
	runBitmapScenario(t, func(c *scenario) {
		c.cutPower(c.secondary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		var expected []int64
		for index := int64(10); len(expected) < 4200; index += 2 {
			requireNoError(
				c.execute(
					trackedVolume,
					&block.Request{Op: block.OpZero, Offset: index * block.ExtentSize, Length: block.Size},
				),
			)
			expected = append(expected, index)
		}
		c.requireBitmapsOnBothNodes(map[string][]int64{"first": expected})
	})
}

// The write is in the secondary's log alone when both nodes lose power.
func TestBitmapHasRecordThatOnlyThePeerHas(t *testing.T) {
	runBitmapScenario(t, func(c *scenario) {
		c.Hosts[c.primary].Disk.SetHung(true)
		c.submitWriteTo(trackedVolume, 10*blocksPerExtent, func(error) {})
		c.RunFor(200 * time.Millisecond)
		c.cutPower(nodeA)
		c.cutPower(nodeB)
		c.requireBitmapsOnBothNodes(map[string][]int64{"first": {10}})
	})
}

// Only the primary's copy is replaced, and no record names the block.
func TestBitmapHasAcceptedLoss(t *testing.T) {
	runBitmapScenario(t, func(c *scenario) {
		const index = 5*blocksPerExtent + 1
		c.awaitWriteBack(trackedVolume, index)
		for _, host := range c.Hosts {
			host.Disk.SetBlock(
				getImagePath(trackedVolume),
				index,
				slices.Repeat([]byte{byte(host.Node) + 1}, block.Size),
			)
		}
		scope := admin.Scope{Volume: trackedVolume, Offset: index * block.Size, Length: block.Size}
		c.repair(admin.RepairSpec{Scope: scope, Source: c.secondary, AcceptsLoss: true})
		c.requireBitmapsOnBothNodes(map[string][]int64{"first": {5}})
	})
}

// The backup "first" could have any write that the promoted node lacks.
func TestForcedPromotionDeletesBitmaps(t *testing.T) {
	runBitmapScenario(t, func(c *scenario) {
		c.cutPower(c.secondary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		c.writeExtent(10)
		c.cutPower(c.primary)
		c.start(c.secondary)
		c.RunFor(operatorDelay)
		c.forcePromotion(c.secondary)
		c.awaitExport()
		c.requireBitmaps(nil)
	})
}

// A birthday search has found these stamps, whose blocks have the same checksum.
const originalStamp, collidingStamp = 80017, 91461

// writeCollidingCopies gives the nodes different contents with one checksum for the block at index of trackedVolume.
func (c *scenario) writeCollidingCopies(index int64) {
	colliding := make([]byte, block.Size)
	fillStamp(colliding, collidingStamp)
	c.lastStamp = originalStamp - 1
	requireNoError(c.writeBlocks(c.primary, trackedVolume, index, 1))
	requireNoError(c.execute(trackedVolume, &block.Request{Op: block.OpFlush}))
	c.awaitWriteBack(trackedVolume, index)
	c.RunFor(commitTime)
	c.Hosts[c.secondary].Disk.SetBlock(getImagePath(trackedVolume), index, colliding)
}

// Each node serves its own copy of an undecided block, so a failover changes the content without a write.
func TestBitmapHasUndecidedBlock(t *testing.T) {
	const extent = 5
	reportBlock := func(c *scenario) {
		reports := c.runVerify().Divergences
		require(len(reports) == 1 && reports[0].Cause == divergence.Undecided, "verify reports %v", reports)
	}
	for name, startBitmap := range map[string]func(c *scenario){
		"before the report": func(c *scenario) {
			requireNoError(c.startBitmap("base"))
			reportBlock(c)
		},
		"after the report": func(c *scenario) {
			reportBlock(c)
			requireNoError(c.startBitmap("earlier"))
			requireNoError(c.startBitmap("base"))
			c.deleteBitmap("earlier")
		},
		"during the report": func(c *scenario) {
			requireNoError(c.startBitmap("earlier"))
			n, isMarked := c.nodes[c.primary], false
			n.run(func(t *task.Task) error {
				_, err := n.pair.RunVerify(t, admin.Scope{}, admin.Operation{})
				return err
			}, requireNoError)
			c.Hosts[c.secondary].Disk.Faults.ExtraDelay = world.Delay{Min: 20 * time.Millisecond, Max: 20 * time.Millisecond}
			for deadline := c.Now() + recoveryTimeout; !isMarked && c.Now() < deadline; c.RunFor(time.Millisecond) {
				isMarked = !c.listBitmaps()[0].Extents.IsEmpty()
			}
			require(isMarked && len(c.reports) == 0, "the block is not marked before its report")
			requireNoError(c.startBitmap("base"))
			c.deleteBitmap("earlier")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBitmapScenario(t, func(c *scenario) {
				c.deleteBitmap("first")
				c.writeCollidingCopies(extent * blocksPerExtent)
				startBitmap(c)
				c.RunFor(time.Second)
				c.cutPower(c.primary)
				c.awaitSoleServer(c.secondary, recoveryTimeout)
				c.awaitExport()

				// The rebuild makes the copies equal, and the next cycle ends the report.
				c.Hosts[c.primary].Disk.Wipe()
				c.endFaults()
				c.runVerify()
				c.RunFor(time.Second)
				c.requireBitmapsOnBothNodes(map[string][]int64{"base": {extent}})
			})
		})
	}
}

// The bitmap starts on a sole node that has lost the report, and gets that from its peer.
func TestBitmapHasBlockOfLateUndecidedReport(t *testing.T) {
	runBitmapScenario(t, func(c *scenario) {
		c.deleteBitmap("first")
		c.writeCollidingCopies(5 * blocksPerExtent)
		c.runVerify()
		c.RunFor(time.Second)
		c.excludeSecondary()
		c.stopAndWait(c.primary)
		disk := c.Hosts[c.primary].Disk
		for _, path := range disk.ListPaths() {
			if strings.HasPrefix(path, metadataDirectory+"reports/") {
				disk.RemoveFile(path)
			}
		}
		c.start(c.primary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		c.awaitExport()
		requireNoError(c.startBitmap("base"))
		c.requireBitmaps(map[string][]int64{"base": nil})
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "reported", func() bool { return len(c.nodes[c.primary].pair.ListDivergences()) > 0 })
		c.requireBitmaps(map[string][]int64{"base": {5}})
	})
}
