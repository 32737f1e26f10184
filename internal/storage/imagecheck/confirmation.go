package imagecheck

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
)

// This file tells an image from another disk with its identity, where the kernel cannot. Content does not tell
// a restored image from a clone that has had writes of its own, so such an image is used once those bytes are saved.

const (
	// A sample has the newest writes, and two chunks in each of samplePartCount parts of the volume.
	samplePartCount = 16
	// maxTableListings bounds the pages of checksums that the search for data reads in one part.
	maxTableListings = 4
	// In a sample, maxSampleMismatchCount blocks may match no checksum, and maxSampleDamageCount of those without an interrupted write.
	maxSampleMismatchCount, maxSampleDamageCount = 96, 2
	// On any image, maxDamagedCount differing blocks count as damage, and maxUnlistedCount as the last writes before a power loss.
	maxDamagedCount, maxUnlistedCount = 32, 256
	// MaxKeptCount is 192 MiB, which an empty quarantine holds even as single blocks.
	MaxKeptCount = 192 << 20 / block.Size
	// keepBatchCount bounds the blocks of one file in the quarantine.
	keepBatchCount = 16 << 20 / block.Size
)

var errTooManyDifferences = fmt.Errorf("more than %d MiB of its data match no checksum, which the quarantine cannot keep", MaxKeptCount*block.Size>>20)

// ErrUnreadable means that read errors, and not its content, keep an image from being confirmed.
var ErrUnreadable = errors.New("too few of its blocks can be read")

// ErrUnrelated means that an image has data, and that none which was read is the volume's.
var ErrUnrelated = errors.New("none of its data matches the volume's checksums")

// ErrNoChecksums means that no comparison is possible, because the volume's metadata is unusable.
var ErrNoChecksums = errors.New("the volume's checksums are lost")

// ErrLaterChecksums means that an image which was restored with the metadata need not match, because the run directory has repaired the log.
var ErrLaterChecksums = errors.New("the volume's checksums are later than its restored metadata")

// ErrUnusableLog means that the image holds data of the volume's checksum table, although the rest of the metadata is unusable.
var ErrUnusableLog = errors.New("the volume's write log is unusable")

// Change is how an image differs from the one that the node has recorded.
type Change uint8

// The kinds of Change.
const (
	// UnrecordedMedium means that an earlier format has recorded only the image's identity.
	UnrecordedMedium Change = iota
	// OtherBoot means that the node has not opened the image since a reboot, although it may have opened the volume's log.
	OtherBoot
	// OtherMedium means that the disk was attached anew, as it is at each reboot.
	OtherMedium
	// ChangedFile is OtherBoot or OtherMedium for an image with Monitor.HasChangedFile.
	ChangedFile
	// OtherFile means that another file has the image's name.
	OtherFile
	// RestoredFile is OtherFile beside checksums that may all be later than its data.
	RestoredFile
)

// KeepFunc durably saves all of contents, or none.
type KeepFunc func(t *task.Task, contents []divergence.Content) (isKept bool, err error)

// confirmation is the state of one ConfirmImage.
type confirmation struct {
	*Source
	recorded *rangeset.Set
	// matchingCount counts the blocks that hold the volume's data. Any disk may hold zeros.
	matchingCount int64
	// mismatched holds the blocks that match no checksum, and unexplained those of them that no interrupted write can have changed.
	mismatched, unexplained rangeset.Set
	// foreign holds the mismatched blocks that are not blank, and unreadable those of them whose reads fail.
	foreign, unreadable rangeset.Set
}

// ConfirmImage returns nil if a reboot or an upgrade explains change, and a sample of the image matches the metadata. Otherwise it reads the whole image, stores its
// position in doneBytes, and passes the data that matches no checksum to keep. It fails if the image has none of the volume's data, or if keep cannot save the rest.
func ConfirmImage(t *task.Task, source *Source, change Change, doneBytes *atomic.Int64, keep KeepFunc) error {
	c := classifySample(t, source)
	isExplained := change == UnrecordedMedium || change == OtherBoot || change == OtherMedium && source.HasRebooted
	if isExplained && c.unexplained.Count() <= maxSampleDamageCount && c.mismatched.Count() <= min(c.matchingCount, maxSampleMismatchCount) {
		return nil
	}
	err := source.examineAll(t, source.MapImage, doneBytes, c.classifyChunk)
	isMinor := c.foreign.Count() <= maxDamagedCount || c.foreign.Count() <= maxUnlistedCount && c.unexplained.IsEmpty()
	if isExplained && source.HasRebooted {
		// A power loss can tear any number of unsynced writes.
		unlisted := c.foreign.Clone()
		unlisted.RemoveSet(source.State.CollectUnsettled())
		isMinor = isMinor || unlisted.Count() <= maxSampleDamageCount
	}
	isForeign := c.matchingCount == 0 && !isMinor && change != RestoredFile
	switch {
	case (isForeign || errors.Is(err, errTooManyDifferences)) && 2*c.unreadable.Count() > c.foreign.Count():
		return ErrUnreadable
	case isForeign:
		return ErrUnrelated
	case errors.Is(err, errTooManyDifferences):
		return errTooManyDifferences
	case err != nil:
		return err
	}
	err = c.keepForeignBlocks(t, keep)
	if isMinor {
		return nil // The quarantine reports its own failures, and a repair waits for it.
	}
	return err
}

// MayHoldVolume reports that the image is not known to be unrelated: it has some of the table's data, or the table
// has none and the quarantine could keep the image's. It stores its position in doneBytes.
func MayHoldVolume(t *task.Task, source *Source, doneBytes *atomic.Int64) bool {
	c, hasData := classifySample(t, source), false
	if c.matchingCount > 0 {
		return true
	}
	errFound := errors.New("a block matches")
	err := source.examineAll(t, source.MapImage, doneBytes, func(chunk rangeset.Range, copies []recovery.Copy) error {
		hasData = hasData || slices.ContainsFunc(copies, func(found recovery.Copy) bool {
			return found.Stored != checksum.Zero && found.Stored != checksum.Unknown
		})
		if err := c.classifyChunk(chunk, copies); err != nil || c.matchingCount == 0 {
			return err
		}
		return errFound
	})
	return c.matchingCount > 0 || err == nil && !hasData
}

func classifySample(t *task.Task, source *Source) *confirmation {
	c := &confirmation{Source: source, recorded: source.State.CollectRecords()}
	_ = task.ForEach(t, splitIntoChunks(c.chooseSample(t), source.Blocks), readParallelism, func(t *task.Task, chunk rangeset.Range) error {
		return c.classifyChunk(chunk, source.examineBlocks(t, chunk))
	})
	return c
}

// chooseSample returns the newest writes, the start of each part, and the first chunk of each part for which the table has data.
func (c *confirmation) chooseSample(t *task.Task) *rangeset.Set {
	var sample rangeset.Set
	for _, index := range c.State.ListNewestWrites(c.Blocks) {
		sample.Add(rangeset.Range{First: index, Count: 1})
	}
	for index := range int64(samplePartCount) {
		part := rangeset.Between(index*c.Blocks.Count/samplePartCount, (index+1)*c.Blocks.Count/samplePartCount)
		for _, first := range []int64{part.First, c.findData(t, part)} {
			sample.Add(rangeset.Range{First: first, Count: checksum.MaxLookupCount}.Intersect(c.Blocks))
		}
	}
	return &sample
}

// findData returns the first block near the start of part whose checksum is that of data, or else the first of part.
func (c *confirmation) findData(t *task.Task, part rangeset.Range) int64 {
	var extents []block.Extent
	for count, first := 0, part.First; count < maxTableListings && first < part.End(); count++ {
		t.Await(func(resume func()) {
			c.State.Table.ListNonZero(first, part.End()-first, 1, func(found []block.Extent, end int64) {
				extents, first = found, end
				resume()
			})
		})
		if len(extents) > 0 {
			return extents[0].Offset / block.Size
		}
	}
	return part.First
}

func (c *confirmation) classifyChunk(chunk rangeset.Range, copies []recovery.Copy) error {
	for offset, found := range copies {
		blocks := rangeset.Range{First: chunk.First + int64(offset), Count: 1}
		switch {
		case c.HasPayload(blocks): // The replay keeps what it overwrites.
		case !found.IsUnreadable && c.isKnownContent(c.recorded, blocks.First, found):
			if found.Actual != checksum.Zero {
				c.matchingCount++
			}
		case found.Stored == checksum.Unknown, found.Sets.Has(blockset.Rejected): // The volume's own image matches nothing here either.
		default:
			c.addMismatch(blocks, found)
		}
	}
	if c.foreign.Count() > MaxKeptCount {
		return errTooManyDifferences
	}
	return nil
}

func (c *confirmation) addMismatch(blocks rangeset.Range, found recovery.Copy) {
	c.mismatched.Add(blocks)
	if found.IsUnreadable || found.Actual != checksum.Zero {
		c.foreign.Add(blocks)
	}
	if found.IsUnreadable {
		c.unreadable.Add(blocks)
	}
	mayBeUnlisted := c.HasRebooted && c.State.Intent.Covers(blocks)
	if !mayBeUnlisted && !c.recorded.Contains(blocks.First) && !isMismatchExplained(&found) {
		c.unexplained.Add(blocks)
	}
}

// keepForeignBlocks saves them before the node starts, because a guest's write would replace them unread.
func (c *confirmation) keepForeignBlocks(t *task.Task, keep KeepFunc) error {
	var contents []divergence.Content
	chunks := splitIntoChunks(&c.foreign, c.Blocks)
	for index, chunk := range chunks {
		buffer := bufferpool.AllocateAligned(int(chunk.Count) * block.Size)
		for offset, found := range c.Examine(t, chunk, buffer) {
			if !found.IsUnreadable {
				contents = append(contents, divergence.Content{Offset: (chunk.First + int64(offset)) * block.Size, Data: buffer[offset*block.Size:][:block.Size]})
			}
		}
		if len(contents) < keepBatchCount && index < len(chunks)-1 {
			continue
		}
		isKept, err := keep(t, contents)
		if !isKept {
			return errors.Join(fmt.Errorf("the quarantine cannot keep its %d blocks that match no checksum", c.foreign.Count()), err)
		}
		contents = nil
	}
	return nil
}

// splitIntoChunks returns the blocks within bounds, in ranges of at most checksum.MaxLookupCount.
func splitIntoChunks(blocks *rangeset.Set, bounds rangeset.Range) (chunks []rangeset.Range) {
	for run := range blocks.Runs(bounds) {
		for first := run.First; first < run.End(); first += checksum.MaxLookupCount {
			chunks = append(chunks, rangeset.Range{First: first, Count: checksum.MaxLookupCount}.Intersect(run))
		}
	}
	return chunks
}
