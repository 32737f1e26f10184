package replica

import (
	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
)

// Copy describes one replica's copy of one block.
type Copy struct {
	// Digest is a seeded hash of the content, and Content its checksum, unless IsUnreadable.
	Digest  [16]byte
	Content checksum.Sum
	// Stored is the expected checksum, or under an open record the previous one. It is
	// checksum.Unknown if the block has never had one, and checksum.Lost if that is lost.
	Stored checksum.Sum
	// OpenPosition is that of the block's open record, or 0. OpenSum is the checksum in that record.
	OpenPosition Position
	OpenSum      checksum.Sum
	// IsAdopted means that the open record is from the peer's log.
	IsAdopted bool
	// HasFailed means that MarkFailed has named the open record. It is not sent to the peer.
	HasFailed bool
	// IsOfOwnSeries means that an earlier process has left the record open while it served alone, and so has not
	// acknowledged the write. It is not sent to the peer.
	IsOfOwnSeries bool
	// MayBeVolatile means that the image could not be synced, and that the block has an open record but no payload.
	MayBeVolatile                bool
	IsUnreadable, IsBad, IsDirty bool
}

// Examination is the memory of one Examine, which continuous verify reuses.
type Examination struct {
	copies [checksum.MaxLookupCount]Copy
	sums   [checksum.MaxLookupCount]checksum.Sum
	lookup checksum.Lookup
}

// Examine reads blocks, which have no pending record and get none meanwhile, from the media into buffer, and describes each in memory.
// An unreadable block leaves zeros in buffer. With mayDecline it returns nil instead of adding
// up slow reads, and the caller examines each block by itself.
func (r *Replica) Examine(t *task.Task, blocks rangeset.Range, buffer []byte, seed uint64, mayDecline bool, memory *Examination) []Copy {
	syncErr := r.Image.SyncUnconfirmed(t) // A power loss must not undo the content that a decision rests on.
	copies, stored := memory.copies[:blocks.Count], memory.sums[:blocks.Count]
	clear(copies)
	if !r.Image.hashBlocks(t, blocks, buffer, seed, mayDecline, copies) {
		return nil
	}
	r.lookUpSums(t, &memory.lookup, blocks.First, stored)
	for offset := range copies {
		found, index := &copies[offset], blocks.First+int64(offset)
		found.Stored, found.IsBad, found.IsDirty = stored[offset], r.state.Bad.Contains(index), r.state.Dirty.Contains(index)
		if found.IsBad && found.Stored == checksum.Unknown {
			found.Stored = checksum.Lost // The table cannot store that value.
		}
	}
	for _, part := range r.open.list(blocks) {
		for index := part.Blocks.First; index < part.Blocks.End(); index++ {
			found := &copies[index-blocks.First]
			found.OpenPosition, found.OpenSum, found.IsAdopted = part.Position, part.GetSum(index), part.isAdopted
			found.HasFailed, found.IsOfOwnSeries = part.hasFailed, part.isOfOwnSeries
			isLogged := r.Image.payloads.byIndex[index] != nil && !faultpoint.IsActive("logged-block-counts-as-volatile")
			found.MayBeVolatile = syncErr != nil && !isLogged
		}
	}
	return copies
}

// hashBlocks reads blocks into buffer, and enters in copies what their content alone tells. It returns false if it declines.
func (i *Image) hashBlocks(t *task.Task, blocks rangeset.Range, buffer []byte, seed uint64, mayDecline bool, copies []Copy) bool {
	if mayDecline && i.slowReads.blocks.Overlaps(blocks) {
		return false
	}
	startedAt := i.scheduler.Now()
	hash := func() {
		for offset := range copies {
			content := buffer[offset*block.Size:][:block.Size]
			copies[offset].Digest, copies[offset].Content = xxh3.Hash128Seed(content, seed).Bytes(), checksum.Compute(content)
		}
	}
	if i.readAndProcess(t, blocks.First, buffer[:blocks.Count*block.Size], hash) == nil {
		return true
	}
	for offset := range copies {
		// Guests may wait for the sum of these reads, so at most one slow read gets the longer timeout.
		isLate := i.isSlowSince(startedAt)
		if isLate && mayDecline {
			return false
		}
		content := buffer[offset*block.Size:][:block.Size]
		op := &store.Op{Kind: store.Read, Offset: (blocks.First + int64(offset)) * block.Size, Data: content}
		copies[offset].IsUnreadable = isLate && blocks.Count == 1 || i.readForScan(t, op, !isLate) != nil
		if copies[offset].IsUnreadable {
			clear(content) // A reused buffer holds the data of any volume, which a repair would keep in the quarantine.
		}
	}
	hash()
	return true
}
