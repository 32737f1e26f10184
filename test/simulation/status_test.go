package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/test/simulation/world"
)

func TestStatusNamesDiskFaultOnBothNodes(t *testing.T) {
	for kind, causes := range map[string]struct{ own, peer string }{
		"hung":         {"has made no progress", "has stopped responding"},
		"write-errors": {"has failed", "has failed"},
	} {
		t.Run(kind, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.breakDisk(faultyNode, kind)
				c.startBurst()
				c.awaitSoleServer(faultyNode.Peer(), 12*time.Second)
				hasFirstProblem := func(id block.NodeID, prefix string) bool {
					problems := c.getStatus(id).Problems
					return len(problems) > 0 && strings.HasPrefix(problems[0], prefix)
				}
				c.waitUntil(4*time.Second, "explained on both nodes", func() bool {
					return hasFirstProblem(faultyNode, "this node's disk "+causes.own) && hasFirstProblem(faultyNode.Peer(), "node "+faultyNode.String()+"'s disk "+causes.peer)
				})
				c.requireRecovery()
			})
		})
	}
}

func TestSecondaryThatReportsInSyncTakesOverAfterCrash(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.excludeSecondary()
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return c.getStatus(c.secondary).State == admin.InSync }), "the secondary was not readmitted")
		c.crash(c.primary)
		c.crashAndRestart(c.secondary)
		c.awaitSoleServer(c.secondary, 15*time.Second)
	})
}

func TestStatusNamesSlowDiskThatMakesProgress(t *testing.T) {
	forEachSeed(t, 2*scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.RequiresPeer = true } // Otherwise the disk is excluded.
		c, slowNode := startScenario(s), block.NodeID(s.seed%2)
		c.createColdVolume()
		hasWarning := func(id block.NodeID, phrase string) bool { return containsPhrase(c.getStatus(id).Warnings, phrase) }
		term, disk := c.record.Term, c.Hosts[slowNode].Disk
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteDelay: 2 * time.Second}
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		require(!hasWarning(slowNode, "disk is slow"), "one slow write has caused a warning")
		for index := range int64(4) {
			requireNoError(c.writeBlocks(c.primary, coldVolume, index, 1))
		}
		require(hasWarning(slowNode, "disk is slow") && !hasWarning(slowNode.Peer(), "disk is slow"), "the warnings do not name node %s alone", slowNode)
		require(hasWarning(c.primary, "for node "+c.secondary.String()) == (slowNode == c.secondary), "the primary has the warnings %q", c.getStatus(c.primary).Warnings)
		require(c.record.Term == term, "a disk that makes progress was excluded")
		disk.Faults = world.DiskFaults{}
		c.waitUntil(time.Minute, "without the warnings", func() bool { return !hasWarning(slowNode, "disk is slow") && !hasWarning(c.primary, "waited over") })
	})
}
