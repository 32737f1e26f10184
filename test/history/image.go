package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"twindisk/internal/tools/guest/client"
)

// Image holds the decoded blocks of a raw image that are not all zeros, by block index.
type Image map[int64][sectorsPerBlock]Content

// BlockSet is a set of block indexes.
type BlockSet map[int64]bool

// ReadImage decodes the regular file at path as a copy of volume. It skips holes.
func ReadImage(path, volume string) (Image, error) {
	image, codec := Image{}, newCodec(volume)
	return image, VisitBlocks(path, func(index int64, content []byte) {
		var block [sectorsPerBlock]Content
		for sector := range block {
			block[sector] = codec.decodeSector(content[sector*SectorSize:], index*sectorsPerBlock+int64(sector))
		}
		if block != [sectorsPerBlock]Content{} {
			image[index] = block
		}
	})
}

// VisitBlocks passes the blocks of the regular file at path to visit. It skips holes.
func VisitBlocks(path string, visit func(index int64, content []byte)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, 64*BlockSize)
	for offset := int64(0); ; offset += int64(len(buffer)) {
		if offset, err = file.Seek(offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			return nil
		} else if err != nil {
			return err
		}
		offset -= offset % BlockSize
		length, err := file.ReadAt(buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for start := 0; start+BlockSize <= length; start += BlockSize {
			visit((offset+int64(start))/BlockSize, buffer[start:][:BlockSize])
		}
	}
}

// retention keeps the versions that became obsolete since tick, by sector index.
type retention struct {
	tick     Tick
	versions map[int64][]*version
}

// Retain fixes the moment against which CheckImage judges, while guests continue. Memory
// grows until Release.
func (c *Checker) Retain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retention = &retention{c.clock, map[int64][]*version{}}
}

// Release undoes Retain.
func (c *Checker) Release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retention = nil
}

// ListBusyBlocks returns the blocks that an outstanding update may still change.
func (c *Checker) ListBusyBlocks() BlockSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	busy := BlockSet{}
	for index, block := range c.blocks {
		for sector := range block {
			if slices.ContainsFunc(block[sector].versions, func(v *version) bool { return !v.update.hasEndedBefore(c.clock + 1) }) {
				busy[index] = true
			}
		}
	}
	return busy
}

// ListUnflushedBlocks returns the blocks with a write that no flush has covered.
func (c *Checker) ListUnflushedBlocks() BlockSet {
	return c.listBlocksWith(func(sector sectorState) bool { return len(sector.versions) > 1 })
}

// ListUnacknowledgedBlocks returns the blocks that a power loss may have torn: those with an
// unanswered or failed write that no later one has superseded.
func (c *Checker) ListUnacknowledgedBlocks() BlockSet {
	return c.listBlocksWith(func(sector sectorState) bool {
		return slices.ContainsFunc(sector.versions, func(v *version) bool { return v.supersededAt == 0 && !v.update.acknowledged })
	})
}

func (c *Checker) listBlocksWith(isSelected func(sectorState) bool) BlockSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	blocks := BlockSet{}
	for index, block := range c.blocks {
		if slices.ContainsFunc(block[:], isSelected) {
			blocks[index] = true
		}
	}
	return blocks
}

// ImageOptions says how an image was taken.
type ImageOptions struct {
	// Skipped holds the blocks that may have changed while the image was read.
	Skipped BlockSet
}

// CheckImage checks the image of a node that was in sync at Retain, and was read since.
// The image must hold every write acknowledged before Retain. If it holds a write that was
// submitted after a flush, it must also hold every write acknowledged before that flush.
func (c *Checker) CheckImage(node string, image Image, options ImageOptions) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var barrier Tick
	for index, block := range image {
		c.getBlock(index)
		for _, content := range block {
			barrier = max(barrier, content.Barrier)
		}
	}
	for _, blockIndex := range slices.Sorted(maps.Keys(c.blocks)) {
		if options.Skipped[blockIndex] {
			continue
		}
		for position, content := range image[blockIndex] {
			index := blockIndex*sectorsPerBlock + int64(position)
			versions := c.blocks[blockIndex][position].versions
			if retained := c.retention.versions[index]; retained != nil {
				versions = slices.Concat(retained, versions)
			}
			tick := c.retention.tick
			describe := func() string {
				return fmt.Sprintf("the image of node %s holds %v at offset %d; %s", node, content, index*SectorSize, describeVersions(versions, tick))
			}
			switch stored, _ := findVersion(versions, content); {
			case c.rejectContent(content, describe):
			case stored == nil:
				c.addViolation(LostDurableWrite, "%s", describe())
			case !stored.isCurrentAt(tick):
				c.addViolation(LostWrite, "%s", describe())
			case !stored.isCurrentAt(barrier):
				tick = barrier
				c.addViolation(EpochOrder, "%s", describe())
			}
		}
	}
}

// RollBack makes image the only permitted content, and fences every open session. It precedes a forced promotion of
// the node that has image, while no node serves.
func (c *Checker) RollBack(image Image) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, block := range c.blocks {
		for position, content := range image[index] {
			update := &Operation{session: initialWrite.session, submittedAt: content.Write, completedAt: c.clock, acknowledged: true}
			if update.Op = client.OpWrite; content.Write == 0 {
				update.Op = client.OpWriteZeroes
			}
			block[position].versions = []*version{{update: update}}
		}
	}
	c.unflushed = nil
	for _, session := range c.sessions {
		session.fencedAt = cmp.Or(session.fencedAt, c.clock)
	}
}

// ListDifferentBlocks returns the blocks in which a and b differ.
func ListDifferentBlocks(a, b Image) BlockSet {
	different := BlockSet{}
	for _, image := range []Image{a, b} {
		for index := range image {
			if a[index] != b[index] {
				different[index] = true
			}
		}
	}
	return different
}

// CompareImages requires the two copies to be identical outside skipped.
func (c *Checker) CompareImages(a, b Image, skipped BlockSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	different := ListDifferentBlocks(a, b)
	maps.DeleteFunc(different, func(index int64, _ bool) bool { return skipped[index] })
	if len(different) > 0 {
		first := slices.Min(slices.Collect(maps.Keys(different)))
		c.addViolation(DifferentCopies, "%d blocks differ; at offset %d node a holds %v and node b holds %v",
			len(different), first*BlockSize, a[first], b[first])
	}
}
