package simulation

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

// A holder whose renewals are 7 s apart keeps its lease, as it does with a slow witness.
func TestPromotionIsRefusedBesideSlowRenewals(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Network.Cut()
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.RunFor(3 * time.Second)
		c.Witness.SetReachable(c.primary, false)
		c.After(6*time.Second, func() { c.Witness.SetReachable(c.primary, true) })
		c.RunFor(time.Second)
		err := c.runCommand(c.secondary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) })
		requireErrorText(err, "node "+c.primary.String()+" serves alone")
		c.requireRecovery()
	})
}

func (c *scenario) runForcePromote(id block.NodeID) error {
	return c.runCommand(id, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) })
}

// The node reaches neither the witness nor its peer, which serves.
func TestPromotionIsRefusedWithoutWitness(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Witness.SetReachable(c.secondary, false)
		c.Network.Cut()
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.RunFor(6 * time.Second)
		requireErrorText(c.runForcePromote(c.secondary), "needs the witness", "start an empty witness")
		require(!c.RunUntil(20*time.Second, func() bool { return c.getStatus(c.secondary).Serving }), "both nodes serve")
		c.requireRecovery()
	})
}

// promoteExcludedNode forces the secondary after the primary has served alone and crashed. The link stays cut.
func (c *scenario) promoteExcludedNode() {
	c.Network.Cut()
	c.awaitSoleServer(c.primary, 5*time.Second)
	c.RunFor(6 * time.Second)
	c.isIdle = true
	requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
	c.RunFor(commitTime)
	c.crash(c.primary)
	if c.DrawBool(0.5) {
		c.Witness.Wipe()
	}
	c.forcePromotion(c.secondary)
}

func TestReturningPrimaryNeverServesBesidePromotedNode(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.promoteExcludedNode()
		c.Witness.SetReachable(c.primary, false)
		c.start(c.primary)
		isServing := func() bool { return c.getStatus(c.primary).Serving }
		require(!c.RunUntil(5*time.Second, isServing), "both nodes serve")
		err := c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.DiscardLocalWrites(t) })
		requireErrorText(err, "has not learned", "repeat the command")
		c.Witness.SetReachable(c.primary, true)
		require(!c.RunUntil(15*time.Second, isServing), "both nodes serve")
		c.requireDivergedUntilDiscard(c.primary)
	})
}

func TestLaterPromotionOutlastsReturnOfWrongNode(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.mayRepeatTerms = true
		c.promoteExcludedNode()
		requireNoError(c.writeBlocks(c.secondary, volumeNames[0], 0, 1))
		if c.DrawBool(0.5) { // Its term is then the higher one.
			c.cutPower(c.secondary)
			c.Witness.Wipe()
			c.promoteSecondary()
		}
		c.stopAndWait(c.secondary)
		if c.DrawBool(0.5) {
			c.Witness.Wipe()
		}
		c.Network.Heal()
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.start(c.secondary)
		require(!c.RunUntil(15*time.Second, func() bool { return c.getStatus(c.secondary).Serving || !c.getStatus(c.primary).Serving }), "the earlier promotion has prevailed")
		c.requireDivergedUntilDiscard(c.secondary)
	})
}

// The command ends at any point from its swap on. Its repetition must suffice.
func TestInterruptedPromotionIsRepeated(t *testing.T) {
	forEachSeed(t, 3*scenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.excludeSecondary()
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.crash(c.primary)
		c.start(c.secondary)
		c.RunFor(time.Second)
		c.acceptLoss()
		n := c.nodes[c.secondary]
		n.run(func(t *task.Task) error { return n.pair.ForcePromote(t, admin.Operation{}) }, func(error) {})
		require(c.RunUntil(recoveryTimeout, func() bool { return c.record.IsForced }), "the witness holds no promotion")
		c.RunFor(time.Duration(c.Random.Int64N(int64(10 * time.Millisecond))))
		drawElement(s, []func(block.NodeID){c.crash, c.cutPower})(c.secondary)
		c.start(c.secondary)
		if !c.RunUntil(15*time.Second, func() bool { return c.getStatus(c.secondary).Serving }) {
			c.requireProblems(c.secondary, "repeat `twindisk promote --force`")
			c.forcePromotion(c.secondary)
		}
		c.requireDivergedUntilDiscard(c.primary)
	})
}

// requireListedBlocks requires that the unrepaired reports of volume on id are those of a comparison, and cover exactly expected.
func (c *scenario) requireListedBlocks(id block.NodeID, volume string, expected ...rangeset.Range) {
	var actual []rangeset.Range
	for _, report := range c.nodes[id].pair.ListDivergences() {
		if report.Volume == volume && report.Cause == divergence.ForcedPromotion && !report.Repaired {
			actual = append(actual, rangeset.Range{First: report.FirstBlock, Count: report.BlockCount})
		}
	}
	require(slices.Equal(expected, actual), "node %s lists the blocks %v of %s, expected %v", id, actual, volume, expected)
}

func TestRejoinListsDifferingBlocksByContent(t *testing.T) {
	for name, losesMetadata := range map[string]bool{"with metadata": false, "without metadata": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.createVolume(returningName, returningBlockCount*block.Size)
				requireNoError(c.writeBlocks(c.primary, returningName, 0, 16))
				c.isIdle = true
				c.excludeSecondary()
				expected := []rangeset.Range{{First: 3, Count: 2}, {First: lastReturningBlock, Count: 1}}
				for _, blocks := range expected {
					requireNoError(c.writeBlocks(c.primary, returningName, blocks.First, blocks.Count))
				}
				c.cutPower(c.primary)
				disk := c.Hosts[c.primary].Disk
				if losesMetadata {
					removeFiles(disk, c.listMetadataPaths(c.primary))
				}
				image := readImage(disk, getImagePath(returningName))
				c.promoteSecondary()
				for range 2 {
					c.crash(c.primary)
					c.start(c.primary)
					c.awaitComparison(c.primary)
					c.RunFor(5 * time.Second)
					c.requireListedBlocks(c.primary, returningName, expected...)
					require(slices.EqualFunc(image, readImage(disk, getImagePath(returningName)), bytes.Equal), "the image has changed before the rejoin")
				}
				c.discardLocalWrites(c.primary)
				c.awaitInSync()
				c.requireIdentical(returningName, 0, returningBlockCount)
				c.awaitResolvedReports()
			})
		})
	}
}

func TestNodeWithoutDifferingDataRejoinsByItself(t *testing.T) {
	for name, isBlank := range map[string]bool{"equal images": false, "blank disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.takeIdleSnapshot(c.primary)
				c.cutPower(c.primary)
				c.cutPower(c.secondary)
				if isBlank { // It reads the record from before the promotion.
					c.Hosts[c.primary].Disk.Wipe()
					c.start(c.primary)
					c.RunFor(3 * time.Second)
				}
				c.promoteSecondary()
				c.start(c.primary)
				c.awaitInSync()
				c.requireRecovery()
			})
		})
	}
}

// The peer's copy of the damaged block matches the promoted node's checksum.
func TestRejoiningNodeIsNoSourceOfRepair(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolume(returningName, 16*block.Size)
		requireNoError(c.writeBlocks(c.primary, returningName, 0, 1))
		c.takeIdleSnapshot(c.primary)
		c.cutPower(c.secondary)
		c.promoteSecondary()
		getCopies := func() (copies [2]string) {
			for _, id := range bothNodes {
				copies[id] = string(c.Hosts[id].Disk.GetCurrentBlock(getImagePath(returningName), 0))
			}
			return copies
		}
		c.Hosts[c.secondary].Disk.SetBlock(getImagePath(returningName), 0, foreignContent)
		expected := getCopies()
		c.startRejoin()
		c.awaitInSync()
		c.runVerify()
		read := func() error {
			return c.executeOn(c.secondary, returningName, &block.Request{Op: block.OpRead, Length: block.Size})
		}
		require(errors.Is(read(), block.ErrIO) && getCopies() == expected, "the block was served or overwritten")
		c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: returningName}, Source: c.primary, AcceptsLoss: true})
		require(getCopies()[c.secondary] == expected[c.primary], "the repair has not copied the block")
	})
}
