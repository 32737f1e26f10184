package replica

import (
	"math/bits"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
)

// This file samples the writes, whose blocks show most quickly that an image was rolled back.

// The first recentCount samples are the newest writes. Each further one is replaced half as often as the one before
// it, so some also precede a rollback that many writes have followed.
const recentCount = 16

func (r *Replica) sampleWrite(record Record) {
	samples, value := &r.state.NewestWrites, uint32(record.Blocks.First+1)
	if samples[record.Position%recentCount] = value; record.Position%recentCount == 0 {
		samples[min(recentCount+bits.TrailingZeros64(uint64(record.Position/recentCount)), len(samples)-1)] = value
	}
}

// ListNewestWrites returns the first blocks of the sampled writes, roughly the newest first.
func (r *Replica) ListNewestWrites() (indexes []int64) {
	samples := &r.state.NewestWrites
	for age := range Position(len(samples)) {
		slot := age
		if age < recentCount {
			slot = (r.position - age) % recentCount
		}
		if index := int64(samples[slot]) - 1; r.GetBlocks().Contains(index) && !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ProbeBlock reports that the block at index fails its checksum, although no write or error explains that. It needs no
// lock, and a slow sector counts as no stall.
func (r *Replica) ProbeBlock(t *task.Task, index int64) (hasMismatch bool) {
	blocks := rangeset.Range{First: index, Count: 1}
	var lookup checksum.Lookup
	getSettledSum := func() checksum.Sum {
		var sums [1]checksum.Sum
		r.lookUpSums(t, &lookup, index, sums[:])
		isPending := func(p pendingRecord) bool { return !p.hasEnded && p.blocks.Contains(index) }
		isChanging := slices.ContainsFunc(r.pending.Items(), isPending) || r.Image.payloads.overlaps(blocks)
		if isChanging || r.open.blocks.Contains(index) || r.state.Bad.Contains(index) {
			return checksum.Unknown
		}
		return sums[0]
	}
	expected := getSettledSum()
	if expected >= checksum.Lost || r.state.Condition != volumestate.Current || r.Image.OverlapsSlowRead(blocks) {
		return false
	}
	read := store.Op{Kind: store.Read, Offset: index * block.Size, Data: bufferpool.AllocateAligned(block.Size)}
	err := store.RunOp(t, r.Image.file, &read)
	return err == nil && checksum.Compute(read.Data) != expected && getSettledSum() == expected
}
