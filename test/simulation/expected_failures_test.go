package simulation

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// Each test shows a known issue of README.md, whose ID ends its name. It states the correct result, and passes while that check fails.

// expectViolation requires that check fails with a message that contains expectedText.
func expectViolation(expectedText string, check func()) {
	defer func() {
		failure := recover()
		require(failure != nil, "the expected failure has passed: if the bug is fixed, make this an ordinary test, and delete its known issue")
		require(strings.Contains(fmt.Sprint(failure), expectedText), "got the failure %q, expected %q", failure, expectedText)
	}()
	check()
}

// expectWrongOutcome requires that the outcome of a block history lacks correctText, and has wrongText instead.
func expectWrongOutcome(t *testing.T, steps, correctText, wrongText string) {
	forEachSeed(t, 2, func(s *simulation) {
		s.usesBasePath = true
		outcome := runBlockHistory(s, steps)
		expectViolation(wrongText, func() { require(strings.Contains(outcome, correctText), "got the outcome %q", outcome) })
	})
}

// expectLostWrite requires that the recovered pair serves block index without its last acknowledged write.
func (c *scenario) expectLostWrite(index int64) {
	c.awaitInSync()
	c.RunFor(time.Second)
	expectViolation(fmt.Sprintf("block %d of cold, which is stale", index), func() { _ = c.readColdBlock(index) })
}

func TestExpectedFailureL63(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.rollBackLogAndPeer()
		c.expectLostWrite(0)
	})
}

func TestExpectedFailureK11(t *testing.T) {
	t.Run("damage replaces the excluded copy", func(t *testing.T) {
		expectWrongOutcome(t, "power loss on a, write, start on a, verify, read errors on a, held write on b, crash on b, damage on a, wait",
			"reads v2", "reads damage of a")
	})
	t.Run("dropped write is not reported", func(t *testing.T) {
		expectWrongOutcome(t, "write, held flush on a, crash on both, lost write on a, promote on a, rejoin on b, resync, read, accept loss on b",
			"reports", "reads v0")
	})
}

func TestExpectedFailureL60(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		c.restoreLogUnderLaterWrite()
		c.Witness.Wipe()
		c.mayRepeatTerms = true
		c.start(nodeA)
		c.start(nodeB)
		c.expectLostWrite(0)
	})
}

func TestExpectedFailureL271(t *testing.T) {
	expectWrongOutcome(t, "held write on both, backup on b, crash on a losing it, crash on b losing it, start on b, write, power loss on b, "+
		"restore metadata on b, empty witness, restore image on a", "reads v2", "reads old")
}

func TestExpectedFailureX2(t *testing.T) {
	expectWrongOutcome(t, "crash on b, write, flush, held write on a, power loss on a, restore image on a", "reads error", "reads old")
}

// Every block that the flushed write has added to the two logs is zeroed.
func TestExpectedFailureX1(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		earlierBlocks := map[*world.Host]map[int64][]byte{}
		for _, host := range c.Hosts {
			earlierBlocks[host] = map[int64][]byte{}
			for _, index := range host.Disk.ListDataBlocks(logPath) {
				earlierBlocks[host][index] = bytes.Clone(host.Disk.GetDurableBlock(logPath, index))
			}
		}
		c.flushAndCutPower(coldVolume, coldPath)
		for _, host := range c.Hosts {
			for _, index := range host.Disk.ListDataBlocks(logPath) {
				if !bytes.Equal(host.Disk.GetDurableBlock(logPath, index), earlierBlocks[host][index]) {
					host.Disk.SetBlock(logPath, index, zeroContent)
				}
			}
		}
		c.start(nodeA)
		c.start(nodeB)
		c.expectLostWrite(loggedIndex)
	})
}

// Both disks return to the instant before a flushed write. The witness is not restored.
func TestExpectedFailureK08(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		backups := []world.DiskSnapshot{c.Hosts[nodeA].Disk.TakeSnapshot(), c.Hosts[nodeB].Disk.TakeSnapshot()}
		c.flushAndCutPower(coldVolume, coldPath)
		for _, id := range bothNodes {
			c.Hosts[id].Disk.Restore(backups[id])
			c.start(id)
		}
		c.expectLostWrite(loggedIndex)
	})
}

func TestExpectedFailureL302(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		c.createLoggingVolume(true)
		flushed := c.flushAndCutPower(loggingVolume, loggingPath)
		c.removeCatalog(c.primary)
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.RunFor(settleTime)
		actual := c.Hosts[c.primary].Disk.GetDurableBlock(loggingPath, loggedIndex)
		expectViolation("lacks", func() { require(bytes.Equal(actual, flushed), "the named image lacks the flushed write") })
	})
}

func TestExpectedFailureL210(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.promoteAfterInterruptedCopy()
		err := c.executeOn(c.secondary, coldVolume, &block.Request{Op: block.OpRead, Length: block.Size})
		expectViolation("has failed", func() { require(err == nil, "the read of the intact block has failed: %v", err) })
	})
}

func TestExpectedFailureK13(t *testing.T) {
	expectWrongOutcome(t, "damage on b, write", "reports", "reads v1")
}

// Both nodes are listed, so after the restart the open record could be that of an acknowledged write.
func TestExpectedFailureS1034(t *testing.T) {
	useBasePath(t)
	runScenario(t, func(c *scenario) {
		c.failWritesAroundRestart(c.writeColdBlockOnBothNodes(), func() {
			c.crashAndRestart(c.primary)
			c.RunFor(settleTime)
			c.awaitInSync()
		})
		err := c.readColdBlock(0)
		expectViolation("has failed", func() { require(err == nil, "the read of the intact block has failed: %v", err) })
	})
}

// The image has the whole content of a failed write, and no damage.
func TestExpectedFailureS994(t *testing.T) {
	runScenario(t, func(c *scenario) {
		acknowledged, disk := c.writeColdBlockOnBothNodes(), c.Hosts[c.primary].Disk
		c.excludeSecondary()
		disk.Faults = unusableColdImage
		c.failColdWrite()
		failed := make([]byte, block.Size)
		fillStamp(failed, c.lastStamp)
		c.failColdWrite()
		disk.Faults = world.DiskFaults{}
		disk.SetBlock(coldPath, 0, failed)
		require(c.readColdBlock(0) != nil, "a bad block was served")
		c.start(c.secondary)
		c.awaitInSync()
		c.requireColdContent(acknowledged)
		expectViolation("checksum-mismatch", func() { c.requireCauses(divergence.ReadError, divergence.NoGoodCopy) })
	})
}

func TestExpectedFailureS1181(t *testing.T) {
	forEachSeed(t, 2, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.RunFor(time.Second)
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], largeAreaIndex, largeAreaBlocks))
		c.Hosts[c.primary].Disk.GetExtraDelay = func(string, *store.Op) time.Duration { return 2 * time.Second }
		startedAt := c.Now()
		requireNoError(c.executeOn(c.primary, volumeNames[0], &block.Request{Op: block.OpFlush}))
		require(c.Now() >= startedAt+2*time.Second, "the flush took %v, expected at least 2s", c.Now()-startedAt)
		expectViolation("names no slow copy", func() { require(c.getStatus(c.primary).SlowCopy != nil, "the status names no slow copy") })
	})
}

func TestExpectedFailureS1161(t *testing.T) {
	const zeroingCount = 64
	forEachSeed(t, 1, func(s *simulation) {
		c := startTrimScenario(s, (zeroingCount+1)*block.MaxZeroSize)
		c.delayDiscards(c.secondary, 100*time.Millisecond)
		endedCount := 0
		for index := range int64(zeroingCount) {
			request := &block.Request{Op: block.OpZero, Offset: (index + 1) * block.MaxZeroSize, Length: block.MaxZeroSize}
			c.startUnchecked(trimmedVolume, request, func() { endedCount++ })
		}
		requireNoError(c.writeBlocks(c.primary, trimmedVolume, 0, 1))
		expectViolation("a write has waited", func() { require(endedCount <= 1, "a write has waited for %d zeroings", endedCount) })
	})
}

func TestExpectedFailureS1162(t *testing.T) {
	const zeroingLength, discardDelay, maxExclusionDelay = 256 << 20, 900 * time.Millisecond, 700 * time.Millisecond
	forEachSeed(t, 1, func(s *simulation) {
		c := startTrimScenario(s, zeroingLength)
		c.delayDiscards(c.primary, discardDelay)
		c.startUnchecked(trimmedVolume, &block.Request{Op: block.OpZero, Length: zeroingLength}, func() {})
		c.RunFor(discardDelay / 100)
		c.crash(c.secondary)
		crashTime := c.Now()
		c.awaitSoleServer(c.primary, 10*time.Minute)
		delay := c.Now() - crashTime
		expectViolation("the exclusion took", func() { require(delay <= maxExclusionDelay, "the exclusion took %v", delay) })
	})
}
