package simulation

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/format4/statefile"
	"twindisk/internal/storage/metadata"
	"twindisk/test/simulation/world"
)

// removeImageLocations makes the state files of node id name no image, like those of format 3.
func (c *scenario) removeImageLocations(id block.NodeID) {
	disk, location := c.Hosts[id].Disk, regexp.MustCompile(`"image":\{[^}]*\},`)
	for _, path := range c.listMetadataPaths(id) {
		if !strings.HasSuffix(strings.TrimSuffix(path, metadata.MirrorSuffix), ".state") {
			continue
		}
		var content []byte
		for index := int64(0); index*block.Size < disk.GetSize(path); index++ {
			content = append(content, disk.GetCurrentBlock(path, index)...)
		}
		body, _, err := envelope.Decode(statefile.Magic, content[:disk.GetSize(path)])
		requireNoError(err)
		require(location.Match(body), "%s names no image", path)
		content = envelope.Encode(statefile.Magic, location.ReplaceAll(body, nil))
		for index, chunk := range slices.Collect(slices.Chunk(content, block.Size)) {
			disk.SetBlock(path, int64(index), chunk)
		}
		disk.TruncateFile(path, int64(len(content)))
	}
}

// assignImage writes line to the file that the adoption's refusal names.
func (c *scenario) assignImage(refusal error, line string) {
	path, disk := regexp.MustCompile(`\S+\.image\b`).FindString(refusal.Error()), c.Hosts[c.primary].Disk
	require(path != "", "the error %q names no file", refusal)
	disk.SetBlock(path, 0, []byte(line))
	disk.TruncateFile(path, int64(len(line)))
}

func TestAdoptionRefusesUndecidedImageUntilOperatorAssignsPayloads(t *testing.T) {
	movedPath := coldPath + ".original"
	removeLocations := func(c *scenario, _ *world.Disk) { c.removeImageLocations(c.primary) }
	replaceByDamagedCopy := func(_ *scenario, disk *world.Disk) {
		for index := range int64(coldBlockCount) {
			disk.SetBlock(movedPath, index, disk.GetDurableBlock(coldPath, index))
		}
		disk.ExchangeFiles(coldPath, movedPath)
		disk.RemoveFile(movedPath)
		disk.SetBlock(coldPath, 5, adoptedContent)
	}
	for name, test := range map[string]struct {
		prepare   func(c *scenario, disk *world.Disk)
		hasNoData bool
	}{
		"an image that may have an equal twin": {prepare: removeLocations},
		"an image with only zeros":             {prepare: removeLocations, hasNoData: true},
		"a damaged block":                      {prepare: func(c *scenario, disk *world.Disk) { removeLocations(c, disk); disk.DamageBlock(coldPath, 1) }},
		"a damaged hole":                       {prepare: func(c *scenario, disk *world.Disk) { removeLocations(c, disk); disk.DamageBlock(coldPath, 5) }},
		"lost state files":                     {prepare: func(c *scenario, _ *world.Disk) { c.removeStateFiles() }},
		"a damaged copy":                       {prepare: replaceByDamagedCopy},
	} {
		for line, expectsWrite := range map[string]bool{coldPath + "\n": true, "\ufeff" + coldPath + "\r\n": true, "none\n": false} {
			t.Run(name, func(t *testing.T) {
				runScenario(t, func(c *scenario) {
					c.enablePayloads()
					c.excludeSecondary()
					c.createColdVolume()
					if !test.hasNoData {
						requireNoError(c.writeBlocks(c.primary, coldVolume, 1, 2))
						c.RunFor(settleTime)
					}
					disk, logged := c.Hosts[c.primary].Disk, c.writeUnflushed()
					c.cutPower(c.primary)
					disk.RemoveFile(catalogPath)
					disk.RemoveFile(catalogPath + metadata.MirrorSuffix)
					test.prepare(c, disk)
					c.start(c.primary)
					c.RunFor(time.Second)
					requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
					refusal := c.adoptImage(c.primary)
					requireErrorText(refusal, "nothing proves whether this is its image")
					require(!bytes.Equal(disk.GetCurrentBlock(coldPath, 0), logged), "an unproven image has received the logged write")

					c.assignImage(refusal, coldPath+".misspelled")
					requireErrorText(c.adoptImage(c.primary), ".misspelled")
					c.assignImage(refusal, line)
					requireNoError(c.adoptImage(c.primary))
					hasWrite := bytes.Equal(disk.GetDurableBlock(coldPath, 0), logged)
					require(hasWrite == expectsWrite, "the image holds the logged write: %t", hasWrite)
				})
			})
		}
	}
}
