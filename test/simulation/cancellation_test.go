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
)

func TestCancelledAdoptionOverwritesNothingFurther(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const path, blockCount = "/adopted.raw", 8192
		c.isIdle = true
		c.histories["adopted"] = history{}
		for _, id := range bothNodes {
			for index := range int64(blockCount) {
				c.Hosts[id].Disk.SetBlock(path, index, bytes.Repeat([]byte{1 + byte(id)}, block.Size))
			}
		}
		countOverwrittenBlocks := func() (count int) {
			for index := range int64(blockCount) {
				if c.Hosts[c.secondary].Disk.GetCurrentBlock(path, index)[0] == 1+byte(c.primary) {
					count++
				}
			}
			return count
		}
		adoptVolume := func(operation admin.Operation) error {
			spec := admin.VolumeSpec{Name: "adopted", Provisioning: admin.Adopted, Paths: [2]string{path, path}}
			return c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, operation) })
		}
		// The copy must outlast several polls of the cancellation.
		c.Hosts[c.secondary].Disk.GetExtraDelay = func(opPath string, op *store.Op) time.Duration {
			if opPath == path && op.Kind == store.Write {
				return 200 * time.Millisecond
			}
			return 0
		}
		operation := admin.Operation{IsCancelled: func() bool { return countOverwrittenBlocks() > 0 }}
		requireErrorText(adoptVolume(operation), "cancelled", "repeat the command")
		expectedCount := countOverwrittenBlocks()
		require(expectedCount > 0 && expectedCount < blockCount, "the adoption has ended before its cancellation")

		c.RunFor(25 * time.Second)
		for _, id := range bothNodes {
			c.crash(id)
			c.start(id)
			c.awaitInSync()
		}
		c.RunFor(5 * time.Second)
		require(countOverwrittenBlocks() == expectedCount, "%d blocks are overwritten, expected %d", countOverwrittenBlocks(), expectedCount)
		require(containsPhrase(c.getStatus(c.primary).Warnings, "adoption of volume adopted is unfinished"), "the warnings are %q", c.getStatus(c.primary).Warnings)
		requireNoError(adoptVolume(admin.Operation{}))
		require(countOverwrittenBlocks() == blockCount, "%d blocks are copied, expected %d", countOverwrittenBlocks(), blockCount)
	})
}
