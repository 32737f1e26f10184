package replica

import (
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/block"
	"twindisk/internal/blockset"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/recovery"
	"twindisk/internal/task"
)

// maxVersionCount bounds the versions of a hot block that Examine returns beside those that explain its content or checksum.
const maxVersionCount = 128

// Examination is the memory of one Examine, which continuous verify reuses.
type Examination struct {
	copies [checksum.MaxLookupCount]recovery.Copy
	sums   [checksum.MaxLookupCount]checksum.Sum
}

func (r *Replica) examineBlocks(t *task.Task, blocks rangeset.Range) []recovery.Copy {
	return r.Examine(t, blocks, bufferpool.AllocateAligned(int(blocks.Count)*block.Size), 0, &Examination{})
}

// Examine reads blocks, which no write may change meanwhile, from the media into buffer, and describes each in memory.
func (r *Replica) Examine(t *task.Task, blocks rangeset.Range, buffer []byte, seed uint64, memory *Examination) []recovery.Copy {
	if r.syncer.hasFailedWrite || r.syncer.coversFailedWrite {
		_ = await(t, r.SyncImage) // A later failure must not undo the content that is found. A failure here already has.
	}
	copies := memory.copies[:blocks.Count]
	clear(copies)
	r.hashBlocks(t, blocks, buffer, seed, copies)
	stored := memory.sums[:blocks.Count]
	r.lookUpSums(t, blocks.First, stored)
	versions, kinds := r.state.versions.find(blocks), r.state.sets.Find(blocks)
	for offset := range copies {
		found, index := &copies[offset], blocks.First+int64(offset)
		if kinds != 0 {
			found.Sets = r.state.sets.Find(rangeset.Range{First: index, Count: 1})
		}
		found.Stored = stored[offset]
		if found.Stored == checksum.Lost && !faultpoint.IsActive("serve-without-lost-checksum") {
			found.Sets |= blockset.LostSum
		}
		if found.Stored == checksum.Lost {
			found.Stored = checksum.Unknown
		}
		for _, write := range slices.Backward(versions) {
			if !write.Blocks.Contains(index) {
				continue
			}
			version := recovery.Version{Position: write.Position, Sum: write.GetSum(index), Outcome: recovery.Outcome(write.Flags)}
			isRelevant := version.Outcome == recovery.Applied || version.Sum == found.Actual || version.Sum == found.Stored
			if len(found.Versions) < maxVersionCount || isRelevant && len(found.Versions) < 2*maxVersionCount {
				found.Versions = append(found.Versions, version)
			}
		}
		slices.Reverse(found.Versions)
	}
	r.noteExamined(blocks, copies)
	return copies
}

// lookUpSums fills sums with the table's checksums from block first.
func (r *Replica) lookUpSums(t *task.Task, first int64, sums []checksum.Sum) {
	lookup := checksum.Lookup{First: first, Sums: sums}
	t.Await(func(resume func()) {
		lookup.OnDone = resume
		if r.state.table.Lookup(&lookup) {
			resume()
		}
	})
}

// hashBlocks reads blocks into buffer, and enters in copies what their content alone tells.
func (r *Replica) hashBlocks(t *task.Task, blocks rangeset.Range, buffer []byte, seed uint64, copies []recovery.Copy) {
	hash := func() {
		for offset := range copies {
			content := buffer[offset*block.Size:][:block.Size]
			copies[offset].Digest, copies[offset].Actual = xxh3.Hash128Seed(content, seed).Bytes(), checksum.Compute(content)
		}
	}
	if r.readAndProcess(t, blocks.First, buffer[:blocks.Count*block.Size], hash) == nil {
		return
	}
	for offset := range copies {
		copies[offset].IsUnreadable = r.ReadUnchecked(t, blocks.First+int64(offset), buffer[offset*block.Size:][:block.Size]) != nil
	}
	hash()
}
