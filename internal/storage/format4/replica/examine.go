package replica

import (
	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/recovery"
)

// Examination is the memory of one Examine, which continuous verify reuses.
type Examination struct {
	copies [checksum.MaxLookupCount]recovery.Copy
	sums   [checksum.MaxLookupCount]checksum.Sum
	lookup checksum.Lookup
}

// Examine reads blocks, which no write may change meanwhile, from the media into buffer, and describes each in memory.
// An unreadable block leaves zeros in buffer. It converts the legacy checksums that it finds to match, and replays the saved payloads that it finds missing.
// With mayDecline, it returns nil instead of adding up slow reads, and the caller examines each block by itself.
func (r *Replica) Examine(t *task.Task, blocks rangeset.Range, buffer []byte, seed uint64, mayDecline bool, memory *Examination) []recovery.Copy {
	copies := r.describeBlocks(t, blocks, buffer, seed, mayDecline, memory)
	if copies != nil && r.restoreSavedBlocks(t, blocks, buffer, copies) {
		copies = r.describeBlocks(t, blocks, buffer, seed, mayDecline, memory)
	}
	if copies != nil && r.state.ConvertSums(blocks, copies, r.loaded.position, r.HasPayload) {
		r.snapshots.isRequested = true
	}
	return copies
}

// describeBlocks is Examine without the conversion, so it suits an image of unknown origin.
func (r *Replica) describeBlocks(t *task.Task, blocks rangeset.Range, buffer []byte, seed uint64, mayDecline bool, memory *Examination) []recovery.Copy {
	if r.syncer.hasFailedWrite || r.syncer.coversFailedWrite {
		_ = t.AwaitError(r.SyncImage) // A later failure must not undo the content that is found. A failure here already has.
	}
	copies := memory.copies[:blocks.Count]
	clear(copies)
	if !r.hashBlocks(t, blocks, buffer, seed, mayDecline, copies) {
		return nil
	}
	stored := memory.sums[:blocks.Count]
	hasReadError := r.lookUpSums(t, &memory.lookup, blocks.First, stored)
	for offset, sum := range stored {
		copies[offset].HasUnreadableSum = hasReadError && sum == checksum.Lost
	}
	r.state.Describe(blocks, stored, copies)
	r.ImageCheck.NoteExamined(blocks, copies)
	return copies
}

// lookUpSums fills sums with the table's checksums from block first. lookup is memory that the caller may reuse.
func (r *Replica) lookUpSums(t *task.Task, lookup *checksum.Lookup, first int64, sums []checksum.Sum) (hasReadError bool) {
	lookup.First, lookup.Sums = first, sums
	t.Await(func(resume func()) {
		lookup.OnDone = resume
		if r.state.Table.Lookup(lookup) {
			resume()
		}
	})
	return lookup.HasReadError
}

// hashBlocks reads blocks into buffer, and enters in copies what their content alone tells. It returns false if it declines.
func (r *Replica) hashBlocks(t *task.Task, blocks rangeset.Range, buffer []byte, seed uint64, mayDecline bool, copies []recovery.Copy) bool {
	if mayDecline && r.slowReads.blocks.Overlaps(blocks) {
		return false
	}
	startedAt := r.Now()
	hash := func() {
		for offset := range copies {
			content := buffer[offset*block.Size:][:block.Size]
			copies[offset].Digest, copies[offset].Actual = xxh3.Hash128Seed(content, seed).Bytes(), checksum.Compute(content)
			copies[offset].LegacySum = checksum.ComputeLegacy(content)
		}
	}
	if r.readAndProcess(t, blocks.First, buffer[:blocks.Count*block.Size], hash) == nil {
		return true
	}
	for offset := range copies {
		// Guests may wait for the sum of these reads, so at most one slow read gets the longer timeout.
		isLate := r.isSlowSince(startedAt)
		if isLate && mayDecline {
			return false
		}
		content := buffer[offset*block.Size:][:block.Size]
		op := &store.Op{Kind: store.Read, Offset: (blocks.First + int64(offset)) * block.Size, Data: content}
		copies[offset].IsUnreadable = isLate && blocks.Count == 1 || r.readForScan(t, op, !isLate) != nil
		if copies[offset].IsUnreadable {
			clear(content) // A reused buffer holds the data of any volume, which a repair would keep in the quarantine.
		}
	}
	hash()
	return true
}
