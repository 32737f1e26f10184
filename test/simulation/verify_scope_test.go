package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

func TestVerifyRunReportsOfflineVolume(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeColdVolume()
		c.configure = func(options *pair.Options) { options.Files = deniedPathFileSystem{options.Files, coldPath} }
		c.stopAndWait(c.primary)
		c.start(c.primary)
		c.awaitInSync()
		require(containsPhrase(c.getStatus(c.primary).Problems, "is offline"), "the volume is not offline")
		startedAt := c.getStatus(c.primary).Verify.OldestUncompared
		for _, id := range bothNodes {
			var result admin.ScanResult
			requireNoError(c.runCommand(id, func(t *task.Task, p *pair.Pair) (err error) {
				result, err = p.RunVerify(t, admin.Scope{}, admin.Operation{})
				return err
			}))
			reports := result.Divergences
			require(len(reports) == 1 && reports[0].Volume == coldVolume && reports[0].BlockCount == coldBlockCount && reports[0].Cause == divergence.Unverifiable,
				"`verify run` on node %s reports %+v", id, reports)
		}
		age := c.getStatus(c.primary).Verify.OldestUncompared.Sub(startedAt)
		require(age < 2*time.Second, "`verify run` has advanced the oldest uncompared block by %v", age)
	})
}

func TestDeletionDuringScanLeavesNoUnrepairedReport(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		// Each chunk has several reports, of which the deletion interrupts only the later ones.
		for index := int64(0); index < coldBlockCount; index += 2 {
			c.Hosts[nodeA].Disk.SetBlock(coldPath, index, foreignContent)
			c.Hosts[nodeB].Disk.SetBlock(coldPath, index, foreignContent)
		}
		n := c.nodes[c.primary]
		n.run(func(t *task.Task) error {
			_, err := n.pair.RunVerify(t, admin.Scope{Volume: coldVolume}, admin.Operation{})
			return err
		}, func(error) {})
		c.RunFor(time.Duration(c.Random.Int64N(int64(20 * time.Millisecond))))
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.DeleteVolume(t, coldVolume, admin.Operation{}) }))
		c.RunFor(time.Second)
		for _, id := range bothNodes {
			reports := c.nodes[id].pair.ListDivergences()
			require(!slices.ContainsFunc(reports, func(report divergence.Report) bool { return !report.Repaired }), "node %s has the reports %+v", id, reports)
		}
	})
}
