package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/metadata"
	"twindisk/test/simulation/world"
)

// promoteWithoutCatalog follows a power loss of the primary.
func (c *scenario) promoteWithoutCatalog() {
	disk := c.Hosts[c.primary].Disk
	disk.RemoveFile(catalogPath)
	disk.RemoveFile(catalogPath + metadata.MirrorSuffix)
	c.start(c.primary)
	c.RunFor(time.Second)
	requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
}

func TestAdoptionOfCopyWithInterruptedWriteNeedsAssignment(t *testing.T) {
	const largeFirst, largeCount = 64, 16
	copyPath := coldPath + ".copy"
	spec := admin.VolumeSpec{Name: "copy", Provisioning: admin.Adopted, Paths: [2]string{copyPath, copyPath}}
	for line, expectsWrite := range map[string]bool{copyPath: true, "none": false} {
		t.Run(line, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.enablePayloads()
				c.excludeSecondary()
				c.createColdVolume()
				requireNoError(c.writeBlocks(c.primary, coldVolume, largeFirst, largeCount))
				c.RunFor(settleTime)
				disk := c.Hosts[c.primary].Disk
				disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteErrorRate: 1}
				require(c.writeBlocks(c.primary, coldVolume, largeFirst, largeCount) != nil, "the large write has succeeded")
				logged := c.writeUnflushed()
				c.cutPower(c.primary)
				disk.DamageBlock(coldPath, largeFirst)
				for index := range int64(coldBlockCount) {
					disk.SetBlock(copyPath, index, disk.GetDurableBlock(coldPath, index))
				}
				disk.RemoveFile(coldPath)
				c.promoteWithoutCatalog()
				adopt := func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, admin.Operation{}) }
				refusal := c.runCommand(c.primary, adopt)
				requireErrorText(refusal, "nothing proves whether this is its image")

				c.assignImage(refusal, line)
				requireNoError(c.runCommand(c.primary, adopt))
				hasWrite := bytes.Equal(disk.GetDurableBlock(copyPath, 0), logged)
				require(hasWrite == expectsWrite, "the copy holds the logged write: %t", hasWrite)
				isAssignment := func(path string) bool { return strings.HasSuffix(path, ".image") }
				require(!slices.ContainsFunc(c.listMetadataPaths(c.primary), isAssignment), "the assignment remains")
			})
		})
	}
}
