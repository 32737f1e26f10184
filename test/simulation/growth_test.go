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

const grownVolume, grownPath, initialBlockCount, grownBlockCount = "grown", "/grown.raw", 16, 4096

// createVolumeOnUsedImages creates grownVolume on images that hold other data beyond its end.
func (c *scenario) createVolumeOnUsedImages() {
	c.isIdle = true
	c.histories[grownVolume] = history{}
	for _, id := range bothNodes {
		c.Hosts[id].Disk.SetBlock(grownPath, 0, make([]byte, block.Size))
	}
	spec := admin.VolumeSpec{Name: grownVolume, Size: initialBlockCount * block.Size, Provisioning: admin.Thick, Paths: [2]string{grownPath, grownPath}}
	requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, admin.Operation{}) }))
	for _, id := range bothNodes {
		for _, index := range []int64{initialBlockCount, grownBlockCount - 1} {
			c.Hosts[id].Disk.SetBlock(grownPath, index, bytes.Repeat([]byte{1 + byte(id)}, block.Size))
		}
	}
}

func growVolume(t *task.Task, p *pair.Pair) error {
	return p.ResizeVolume(t, grownVolume, grownBlockCount*block.Size, admin.Operation{})
}

func TestOutageDuringGrowthReportsNothing(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolumeOnUsedImages()
		c.acceptImage(c.primary, grownPath)
		c.acceptImage(c.secondary, grownPath)
		isZeroing := false
		for _, host := range c.Hosts {
			host.Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
				if path != grownPath || op.Kind != store.WriteZeros && op.Kind != store.Discard {
					return 0
				}
				isZeroing = true
				return 200 * time.Millisecond
			}
		}
		n := c.nodes[c.primary]
		n.run(func(t *task.Task) error { return growVolume(t, n.pair) }, func(error) {})
		require(c.RunUntil(recoveryTimeout, func() bool { return isZeroing }), "the zeroing has not started")
		c.RunFor(time.Duration(c.Random.Int64N(int64(300 * time.Millisecond))))
		for _, id := range bothNodes {
			c.cutPower(id)
			c.Hosts[id].Disk.GetExtraDelay = nil
		}
		c.endFaults()
		c.RunFor(25 * time.Second)
		require(len(c.reports) == 0 && c.getStatus(c.record.Primary).CanFailOver, "the pair cannot fail over, or has the reports %+v", c.reports)

		requireNoError(c.runCommand(c.record.Primary, growVolume))
		for _, host := range c.Hosts {
			require(host.Disk.GetCurrentBlock(grownPath, initialBlockCount)[0] == 0 && host.Disk.GetCurrentBlock(grownPath, grownBlockCount-1)[0] == 0,
				"an image has kept its earlier content")
		}
	})
}

func TestDegradedGrowthKeepsNoEarlierContent(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolumeOnUsedImages()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.acceptImage(c.primary, grownPath)
		requireNoError(c.runCommand(c.primary, growVolume))
		c.start(c.secondary)
		c.RunFor(time.Second)
		c.acceptImage(c.secondary, grownPath) // A start with this marker would take the whole image for a replaced one.
		c.awaitInSync()
		c.requireIdentical(grownVolume, 0, 1)
		require(c.Hosts[c.secondary].Disk.GetCurrentBlock(grownPath, grownBlockCount-1)[0] == 0, "the secondary has kept its earlier content")
		for _, host := range c.Hosts {
			for _, path := range host.Disk.ListPaths() {
				require(!strings.Contains(path, "quarantine/"), "the quarantine has %s", path)
			}
		}
	})
}
