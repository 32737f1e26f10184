package simulation

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/admin"
	"twindisk/internal/block"
	"twindisk/internal/envelope"
	"twindisk/internal/membership"
	"twindisk/internal/metadata"
	"twindisk/internal/pair"
	"twindisk/internal/statefile"
	"twindisk/internal/task"
	"twindisk/test/simulation/world"
)

// removeImageLocations makes the state files of node id name no image, like those of format 3.
func (c *scenario) removeImageLocations(id membership.Node) {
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

func TestAdoptionFindsUnnamedImageByContent(t *testing.T) {
	for name, test := range map[string]struct{ hasData, isDamaged, isForeign bool }{
		"the image":                {hasData: true},
		"a damaged image":          {hasData: true, isDamaged: true},
		"another image":            {hasData: true, isForeign: true},
		"an image with only zeros": {},
	} {
		t.Run(name, func(t *testing.T) {
			runDegraded(t, func(c *scenario, survivor membership.Node) {
				disk, logged := c.Hosts[survivor].Disk, make([]byte, block.Size)
				c.createColdVolume()
				if test.hasData {
					requireNoError(c.writeBlocks(survivor, coldVolume, 1, 2))
					c.RunFor(settleTime)
				}
				disk.Faults = imageFaults["full disk"]
				requireNoError(c.writeBlocks(survivor, coldVolume, 0, 1))
				fillStamp(logged, c.lastStamp)
				c.cutPower(survivor)
				disk.Faults = world.DiskFaults{}
				disk.RemoveFile(catalogPath)
				disk.RemoveFile(catalogPath + metadata.MirrorSuffix)
				c.removeImageLocations(survivor)
				if test.isDamaged {
					disk.DamageBlock(coldPath, 1)
				} else if test.isForeign {
					disk.SetBlock(coldPath, 5, adoptedContent)
				}
				c.start(survivor)
				c.RunFor(time.Second)
				requireNoError(c.runCommand(survivor, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
				isUndecided := test.isDamaged || !test.hasData
				if err := c.adoptImage(survivor); isUndecided {
					requireErrorText(err, "the content does not show whether this is its image")
				} else {
					requireNoError(err)
				}
				hasWrite := bytes.Equal(disk.GetDurableBlock(coldPath, 0), logged)
				require(hasWrite == (!isUndecided && !test.isForeign), "the image holds the logged write: %t", hasWrite)
			})
		})
	}
}
