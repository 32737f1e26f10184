package imagecheck

import (
	"errors"
	"slices"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
)

// This file compares an image of unknown origin with the metadata, before anything writes it.

// Match says whether an image is the one that the metadata describes.
type Match uint8

// The values of Match.
const (
	// Unproven means that no block differs, but some are unreadable or have no checksum.
	Unproven Match = iota
	// Empty means that the image matches, and that the volume holds only zeros.
	Empty
	// Matches means that every block matches its checksum or a record.
	Matches
	// Stale means that at most MaxStaleCount blocks differ, all of which the volume has written.
	Stale
	Differs
)

// MaxStaleCount is 16 MiB, so the quarantine can keep every block that a resync of a stale image overwrites.
const MaxStaleCount = 16 << 20 / block.Size

var errImageDiffers = errors.New("a block matches no checksum")

// imageComparison is the state of one CompareAll.
type imageComparison struct {
	source *Source
	// recorded holds the blocks that have records, whose checksums may not be in the table yet.
	recorded                     *rangeset.Set
	hasMatchingData, hasUnproven bool
	staleCount                   int
}

// CompareAll reads an image until it is known to differ, and stores its position in doneBytes.
func CompareAll(t *task.Task, source *Source, doneBytes *atomic.Int64) Match {
	c := &imageComparison{source: source, recorded: source.State.CollectRecords()}
	err := c.source.examineAll(t, c.source.MapData, doneBytes, c.compareChunk)
	switch {
	case errors.Is(err, errImageDiffers):
		return Differs
	case c.staleCount > 0 && (err != nil || c.hasUnproven):
		return Differs
	case c.staleCount > 0:
		return Stale
	case err != nil || c.hasUnproven:
		return Unproven
	case c.hasMatchingData:
		return Matches
	}
	return Empty
}

func (c *imageComparison) compareChunk(chunk rangeset.Range, copies []recovery.Copy) error {
	for offset, found := range copies {
		switch {
		case found.IsUnreadable:
			c.hasUnproven = true
		case c.source.isKnownContent(c.recorded, chunk.First+int64(offset), found):
			c.hasMatchingData = c.hasMatchingData || found.Actual != checksum.Zero
		case found.Stored == checksum.Unknown:
			c.hasUnproven = c.hasUnproven || found.Actual != checksum.Zero
		case found.Sets.Has(blockset.Rejected): // It is known not to match.
		case found.Stored == checksum.Zero || c.staleCount == MaxStaleCount:
			return errImageDiffers
		default:
			c.staleCount++
		}
	}
	return nil
}

// CompareNewestWrites says whether the image holds most of the newest writes. That
// tells a copy or a backup from another volume's image, but is no proof of any other block.
func CompareNewestWrites(t *task.Task, source *Source) Match {
	switch heldCount, dataCount := countHeldWrites(source.examineNewestWrites(t)); {
	case dataCount == 0:
		return Unproven
	case 2*heldCount > dataCount:
		return Matches
	}
	return Differs
}

// CountSettledWrites returns the number of the newest writes of data that an exact copy of the image must hold, and how many of them the image holds.
func CountSettledWrites(t *task.Task, source *Source) (heldCount, dataCount int) {
	indexes := slices.DeleteFunc(source.State.ListNewestWrites(source.Blocks), source.State.CollectUnsettled().Contains)
	return countHeldWrites(slices.DeleteFunc(source.examineIndexes(t, indexes), func(found recovery.Copy) bool {
		return found.Actual != found.Stored && isMismatchExplained(&found)
	}))
}

func countHeldWrites(copies []recovery.Copy) (heldCount, dataCount int) {
	for _, found := range copies {
		if found.Stored != checksum.Zero && found.Stored != checksum.Unknown { // Any image may hold zeros.
			dataCount++
			if found.Actual == found.Stored {
				heldCount++
			}
		}
	}
	return heldCount, dataCount
}

// CountNewestMismatches returns the number of the newest writes whose first block matches no checksum.
func CountNewestMismatches(t *task.Task, source *Source) int {
	return len(slices.DeleteFunc(source.examineNewestWrites(t), func(found recovery.Copy) bool { return found.Knows(found.Actual) }))
}
