package simulation

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
)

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
