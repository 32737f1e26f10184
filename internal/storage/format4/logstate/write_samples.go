package logstate

import (
	"math/bits"
	"slices"

	"twindisk/internal/base/rangeset"
)

// This file samples the written blocks by the interval of their last write. A rollback of the image changes only
// blocks whose last write it undoes, so neither the newest writes nor blocks that are rewritten often reveal it.

const (
	sampleIntervalCount = 8
	sampleSlotBits      = 6
	sampleSlotCount     = 1 << sampleSlotBits
	// SamplesPerInterval bounds the length of each list of ListIntervals.
	SamplesPerInterval = 4
)

// sampleRegionShifts divides a volume into regions of 256 MiB, of 1 MiB and of one block, with a table for each size.
// A region takes at most one slot, so blocks that are rewritten displace only the samples of few other regions.
var sampleRegionShifts = [...]int{16, 8, 0}

// sampleSlot holds a block's index plus 1, or 0, by interval. The current interval is the first.
type sampleSlot [sampleIntervalCount]uint32

// WriteSamples is a sample of the written blocks. The zero value is empty.
type WriteSamples struct {
	// tables is indexed like sampleRegionShifts, and then by the hash of a region.
	tables [len(sampleRegionShifts)][sampleSlotCount]sampleSlot
}

// hashSample is multiplicative hashing. Its high bits select the slot.
func hashSample(value uint32) uint32 { return (value + 1) * 0x9e3779b1 }

// getSampleRank orders the blocks of a slot by region, and then within it. The byte swap makes the order independent of the slot.
func getSampleRank(index uint32, shift int) uint64 {
	return uint64(hashSample(bits.ReverseBytes32(hashSample(index>>shift))))<<32 | uint64(hashSample(index))
}

// addWrite moves blocks to the current interval. The lowest rank keeps a slot, however often each block is written.
func (s *WriteSamples) addWrite(blocks rangeset.Range) {
	for level, shift := range sampleRegionShifts {
		table, firstRegion, lastRegion := &s.tables[level], blocks.First>>shift, (blocks.End()-1)>>shift
		stride := 1 + (lastRegion-firstRegion)/sampleSlotCount
		for position := 0; stride > 1 && position < len(table); position++ {
			table[position].removeEarlier(blocks)
		}
		for region := firstRegion; region <= lastRegion; region += stride {
			index := uint32(max(region<<shift, blocks.First)) //nolint:gosec // It is within MaxBlocks.
			slot := &table[hashSample(index>>shift)>>(32-sampleSlotBits)]
			slot.removeEarlier(blocks)
			if slot[0] == 0 || getSampleRank(index, shift) < getSampleRank(slot[0]-1, shift) {
				slot[0] = index + 1
			}
		}
	}
}

// removeEarlier removes blocks from all intervals but the current one.
func (s *sampleSlot) removeEarlier(blocks rangeset.Range) {
	for interval := 1; interval < len(s); interval++ {
		if blocks.Contains(int64(s[interval]) - 1) {
			s[interval] = 0
		}
	}
}

// StartInterval ends the current interval. It forgets one that has no block left, or else the oldest.
func (s *WriteSamples) StartInterval() {
	dropped := 0
	for dropped < sampleIntervalCount-1 && len(s.listInterval(dropped)) > 0 {
		dropped++
	}
	for level := range s.tables {
		for position := range s.tables[level] {
			slot := &s.tables[level][position]
			copy(slot[1:dropped+1], slot[:dropped])
			slot[0] = 0
		}
	}
}

// ListIntervals returns up to SamplesPerInterval block indexes of each interval, newest interval first.
func (s *WriteSamples) ListIntervals() (intervals [][]int64) {
	for interval := range sampleIntervalCount {
		intervals = append(intervals, s.listInterval(interval))
	}
	return intervals
}

// RestoreIntervals adds intervals, which ListIntervals has returned.
func (s *WriteSamples) RestoreIntervals(intervals [][]int64) {
	for _, indexes := range slices.Backward(intervals) {
		s.StartInterval()
		for _, index := range indexes {
			s.addWrite(rangeset.Range{First: index, Count: 1})
		}
	}
}

// listInterval takes a block from each table in turn.
func (s *WriteSamples) listInterval(interval int) (indexes []int64) {
	isUnlisted := func(slot sampleSlot) bool {
		return slot[interval] != 0 && !slices.Contains(indexes, int64(slot[interval])-1)
	}
	for turn := 0; turn < SamplesPerInterval*len(s.tables) && len(indexes) < SamplesPerInterval; turn++ {
		table := s.tables[turn%len(s.tables)][:]
		if position := slices.IndexFunc(table, isUnlisted); position >= 0 {
			indexes = append(indexes, int64(table[position][interval])-1)
		}
	}
	return indexes
}
