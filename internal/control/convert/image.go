package convert

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
)

// This file compares an image with its old checksum table, to replace CRC32Cs and to decide doubtful blocks.

const chunkBlockCount, progressInterval = 1024, 30 * time.Second

var zeroBlockCRC = crc32.Checksum(make([]byte, block.Size), castagnoli)

// computeLegacySum returns the checksum of formats 1 to 3.
func computeLegacySum(content []byte) checksum.Sum {
	return min(checksum.Sum(crc32.Checksum(content, castagnoli)^zeroBlockCRC), checksum.Lost-1)
}

// blockContent describes one block of an image. The zero value is a block of zeros.
type blockContent struct {
	sum, legacySum checksum.Sum
	isUnreadable   bool
}

// comparison is one pass over an image.
type comparison struct {
	*oldVolume
	image *oldFile
	table *checksum.Table

	buffer   []byte
	contents [chunkBlockCount]blockContent
	// matchCount and mismatchCount count the blocks with data, apart from the doubtful ones. undecidedCount counts the
	// doubtful ones that match nothing.
	matchCount, mismatchCount, undecidedCount int64
}

// sumConsumer receives the old and the converted checksums of the blocks from first on.
type sumConsumer func(first int64, old, converted []checksum.Sum) error

// compareImage passes the checksums of blocks to consume, and adds those that it cannot convert to v.bad.
func (c *converter) compareImage(t *task.Task, v *oldVolume, blocks *rangeset.Set, consume sumConsumer) (err error) {
	var files [3]*oldFile
	for index, path := range []string{v.prefix + ".checksums", v.prefix + ".checksums.mirror", v.imagePath} {
		if files[index], err = c.openOldFile(t, path); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, files[index].close(t)) }()
	}
	p := &comparison{oldVolume: v, image: files[2], buffer: bufferpool.AllocateAligned(chunkBlockCount * block.Size)}
	if p.image.file == nil && !c.AllowsUnresolved {
		return fmt.Errorf("its image %s is missing: %w", v.imagePath, ErrUnresolved)
	}
	tableFiles := [2]store.File{files[0], files[1]}
	p.table, err = checksum.Open(tableFiles, c.scheduler, c.Checksums, 0, v.state.summary)
	if err != nil {
		return refuseCrashed("its checksum summary is invalid (%v)", err)
	}
	err = c.compareBlocks(t, p, blocks, consume)
	p.table.Close(t)
	if err != nil {
		return err
	}
	return c.checkComparison(t, p)
}

func (c *converter) compareBlocks(t *task.Task, p *comparison, blocks *rangeset.Set, consume sumConsumer) error {
	var old, converted [chunkBlockCount]checksum.Sum
	reportedAt := c.scheduler.Now()
	for run := range blocks.Runs(p.blocks) {
		for first := run.First; first < run.End(); first += chunkBlockCount {
			count := min(run.End()-first, chunkBlockCount)
			if err := lookUpSums(t, p.table, first, old[:count]); err != nil {
				return err
			}
			p.readContents(t, first, count)
			for offset := range count {
				converted[offset] = p.convertSum(first+offset, old[offset], p.contents[offset])
			}
			if err := consume(first, old[:count], converted[:count]); err != nil {
				return err
			}
			if now := c.scheduler.Now(); now-reportedAt > progressInterval {
				reportedAt = now
				c.Logger.Info("converting the checksums", "volume", p.entry.Name, "percent", 100*first/p.blocks.Count)
			}
		}
	}
	return nil
}

func lookUpSums(t *task.Task, table *checksum.Table, first int64, sums []checksum.Sum) error {
	for part := range slices.Chunk(sums, checksum.MaxLookupCount) {
		lookup := checksum.Lookup{First: first, Sums: part}
		t.Await(func(resume func()) {
			if lookup.OnDone = resume; table.Lookup(&lookup) {
				resume()
			}
		})
		if lookup.HasReadError {
			return fmt.Errorf("the checksum of block %d is unreadable", first)
		}
		first += int64(len(part))
	}
	return nil
}

// readContents fills p.contents for count blocks from first.
func (p *comparison) readContents(t *task.Task, first, count int64) {
	contents, buffer := p.contents[:count], p.buffer[:count*block.Size]
	clear(contents)
	extents := &store.Op{Kind: store.ListExtents, Offset: first * block.Size, Length: count * block.Size}
	if p.image.file == nil || store.RunOp(t, p.image, extents) == nil && len(extents.Extents) == 0 {
		return
	}
	if store.RunOp(t, p.image, &store.Op{Kind: store.Read, Offset: first * block.Size, Data: buffer}) != nil {
		for offset := range count {
			err := p.image.readInto(t, (first+offset)*block.Size, buffer[offset*block.Size:][:block.Size])
			contents[offset].isUnreadable = err != nil
		}
	}
	_ = t.Offload(func() error { // It cannot fail.
		for offset := range contents {
			content := buffer[offset*block.Size:][:block.Size]
			contents[offset].sum, contents[offset].legacySum = checksum.Compute(content), computeLegacySum(content)
		}
		return nil
	})
}

// convertSum returns the block's checksum in format 5. Unknown in a bad block is a lost checksum.
func (p *comparison) convertSum(index int64, old checksum.Sum, content blockContent) checksum.Sum {
	isLegacy, isDoubtful := p.legacy.Contains(index), p.doubtful.Contains(index)
	sums := []checksum.Sum{content.sum, content.legacySum}
	if !isLegacy {
		sums = sums[:1]
	}
	switch {
	case !isDoubtful && (old == checksum.Unknown || old != checksum.Lost && !isLegacy):
		return old
	case old == checksum.Lost || isLegacy && p.bad.Contains(index): // Another version may have the same CRC32C.
	case content.isUnreadable && !isDoubtful:
	case !content.isUnreadable && (slices.Contains(sums, old) || isDoubtful && p.isWrittenBy(index, sums)),
		faultpoint.IsActive("convert-trusts-image"):
		if content.sum != checksum.Zero && !isDoubtful {
			p.matchCount++
		}
		return content.sum
	case isDoubtful:
		p.undecidedCount++
	default:
		p.mismatchCount++
	}
	p.bad.Add(rangeset.Range{First: index, Count: 1})
	if isLegacy || old == checksum.Lost {
		return checksum.Unknown
	}
	return old
}

// checkComparison refuses to give up checksums for an image that may be another one, such as a substitute for
// a missing mount. A few damaged blocks of the right image are left to the peer.
func (c *converter) checkComparison(t *task.Task, p *comparison) error {
	if p.mismatchCount > 0 && !c.AllowsUnresolved {
		var info store.Info
		err := t.Offload(func() (err error) {
			info, err = c.Files.Stat(p.imagePath)
			return err
		})
		if err != nil {
			return err
		}
		recorded := p.entry.Identities[c.Node]
		if p.mismatchCount > p.matchCount || recorded != "" && !store.ParseImageIdentity(recorded).Matches(info) {
			return fmt.Errorf("%d blocks of %s differ from their checksums, and it may be another image: %w",
				p.mismatchCount, p.imagePath, ErrUnresolved)
		}
	}
	if p.undecidedCount > 0 {
		return c.refuseUnresolved("%d blocks that a crash has interrupted match no checksum", p.undecidedCount)
	}
	return nil
}
