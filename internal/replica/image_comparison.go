package replica

import (
	"errors"
	"sync/atomic"

	"twindisk/internal/block"
	"twindisk/internal/blockset"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/rangeset"
	"twindisk/internal/recovery"
	"twindisk/internal/task"
)

// This file compares an image of unknown origin with the metadata, before anything writes it.

// ImageMatch says whether an image is the one that the metadata describes.
type ImageMatch uint8

// The values of ImageMatch.
const (
	// ImageUnproven means that no block differs, but some are unreadable or have no checksum.
	ImageUnproven ImageMatch = iota
	// ImageEmpty means that the image matches, and that the volume holds only zeros.
	ImageEmpty
	// ImageMatches means that every block matches its checksum or a record.
	ImageMatches
	// ImageStale means that at most maxStaleCount blocks differ, all of which the volume has written.
	ImageStale
	ImageDiffers
)

// maxStaleCount is 16 MiB, so the quarantine can keep every block that a resync of a stale image overwrites.
const maxStaleCount = 16 << 20 / block.Size

var errImageDiffers = errors.New("a block matches no checksum")

// imageComparison is the state of one CompareImage.
type imageComparison struct {
	replica *Replica
	// recorded holds the blocks that have records, whose checksums may not be in the table yet.
	recorded                     *rangeset.Set
	hasMatchingData, hasUnproven bool
	staleCount                   int
	freeBuffers                  [][]byte
}

// CompareImage follows Load, and reads an image of full size until it is known to differ. It writes nothing,
// and stores its position in doneBytes.
func (r *Replica) CompareImage(t *task.Task, doneBytes *atomic.Int64) ImageMatch {
	if r.loaded.loss != nil {
		return ImageUnproven
	}
	c := &imageComparison{replica: r, recorded: r.state.CollectRecords()}
	err := c.compareAll(t, doneBytes)
	switch {
	case errors.Is(err, errImageDiffers):
		return ImageDiffers
	case c.staleCount > 0 && (err != nil || c.hasUnproven):
		return ImageDiffers
	case c.staleCount > 0:
		return ImageStale
	case err != nil || c.hasUnproven:
		return ImageUnproven
	case c.hasMatchingData:
		return ImageMatches
	}
	return ImageEmpty
}

func (c *imageComparison) compareAll(t *task.Task, doneBytes *atomic.Int64) error {
	var chunks task.Group
	for remaining := c.replica.GetBlocks(); remaining.Count > 0; {
		dataMap, err := c.replica.MapData(t, remaining)
		if err != nil {
			return errors.Join(err, chunks.Wait(t))
		}
		mapped := rangeset.Between(remaining.First, dataMap.End)
		data := MergeMaps(mapped, dataMap)
		for run := data.FindRun(mapped.First, 1); run.Count > 0; {
			chunk := rangeset.Range{First: run.First, Count: checksum.MaxLookupCount}.Intersect(mapped)
			if !chunks.Go(t, readParallelism, func(t *task.Task) error { return c.compareChunk(t, chunk) }) {
				return chunks.Wait(t)
			}
			doneBytes.Store(chunk.First * block.Size)
			run = data.FindRun(chunk.End(), 1)
		}
		remaining = rangeset.Between(mapped.End(), remaining.End())
	}
	return chunks.Wait(t)
}

func (c *imageComparison) compareChunk(t *task.Task, chunk rangeset.Range) error {
	if len(c.freeBuffers) == 0 {
		c.freeBuffers = append(c.freeBuffers, bufferpool.AllocateAligned(checksum.MaxLookupCount*block.Size))
	}
	last := len(c.freeBuffers) - 1
	buffer := c.freeBuffers[last]
	c.freeBuffers = c.freeBuffers[:last]
	copies := c.replica.Examine(t, chunk, buffer, 0, &Examination{})
	c.freeBuffers = append(c.freeBuffers, buffer)
	for offset, found := range copies {
		switch {
		case found.IsUnreadable:
			c.hasUnproven = true
		case c.isKnownContent(chunk.First+int64(offset), found):
			c.hasMatchingData = c.hasMatchingData || found.Actual != checksum.Zero
		case found.Stored == checksum.Unknown:
			c.hasUnproven = c.hasUnproven || found.Actual != checksum.Zero
		case found.Sets.Has(blockset.Rejected): // It is known not to match.
		case found.Stored == checksum.Zero || c.staleCount == maxStaleCount:
			return errImageDiffers
		default:
			c.staleCount++
		}
	}
	return nil
}

// isKnownContent reports that the block at index matches its checksum, or that of a logged write.
func (c *imageComparison) isKnownContent(index int64, found recovery.Copy) bool {
	return found.Knows(found.Actual) || c.recorded.Contains(index) && c.replica.state.HasRecord(index, found.Actual)
}

// CompareNewestWrites follows Load, and says whether the image holds most of the newest writes. That
// tells a copy or a backup from another volume's image, but is no proof of any other block.
func (r *Replica) CompareNewestWrites(t *task.Task) ImageMatch {
	if r.loaded.loss != nil {
		return ImageUnproven
	}
	var dataCount, heldCount int
	for _, found := range r.examineNewestWrites(t) {
		if found.Stored != checksum.Zero && found.Stored != checksum.Unknown { // Any image may hold zeros.
			dataCount++
			if found.Actual == found.Stored {
				heldCount++
			}
		}
	}
	switch {
	case dataCount == 0:
		return ImageUnproven
	case 2*heldCount > dataCount:
		return ImageMatches
	}
	return ImageDiffers
}

// examineNewestWrites returns the readable copies of the first blocks of the newest writes. It skips
// those with a payload, whose reads say nothing about the image.
func (r *Replica) examineNewestWrites(t *task.Task) (copies []recovery.Copy) {
	_ = task.ForEach(t, r.ListNewestWrites(), readParallelism, func(t *task.Task, index int64) error {
		if r.image.HasPayload(rangeset.Range{First: index, Count: 1}) {
			return nil
		}
		found := r.examineBlocks(t, rangeset.Range{First: index, Count: 1})[0]
		if !found.IsUnreadable {
			copies = append(copies, found)
		}
		return nil
	})
	return copies
}
