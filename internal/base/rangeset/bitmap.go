package rangeset

import (
	"math"
	"math/bits"
)

// bitmap has one bit for each offset of a container.
type bitmap [containerSize / 64]uint64

// getMask returns the bits of the word at index that stand for the offsets from first to end.
func getMask(index, first, end int) uint64 {
	return math.MaxUint64 << max(first-64*index, 0) & (math.MaxUint64 >> max(64*(index+1)-end, 0))
}

// set returns the number of bits that it has changed.
func (b *bitmap) set(first, end int) (changedCount int) {
	for index := first / 64; 64*index < end; index++ {
		mask := getMask(index, first, end)
		changedCount += bits.OnesCount64(mask &^ b[index])
		b[index] |= mask
	}
	return changedCount
}

// unset returns the number of bits that it has changed.
func (b *bitmap) unset(first, end int) (changedCount int) {
	for index := first / 64; 64*index < end; index++ {
		mask := getMask(index, first, end)
		changedCount += bits.OnesCount64(mask & b[index])
		b[index] &^= mask
	}
	return changedCount
}

// find returns the first offset from first whose bit equals isSet, but at most end.
func (b *bitmap) find(first, end int, isSet bool) int {
	for index := first / 64; 64*index < end; index++ {
		word := b[index]
		if !isSet {
			word = ^word
		}
		if found := word & getMask(index, first, end); found != 0 {
			return 64*index + bits.TrailingZeros64(found)
		}
	}
	return end
}

func (b *bitmap) countRange(first, end int) (count int) {
	for index := first / 64; 64*index < end; index++ {
		count += bits.OnesCount64(b[index] & getMask(index, first, end))
	}
	return count
}

// count returns the number of set bits, and of their runs.
func (b *bitmap) count() (bitCount, runCount int) {
	var carry uint64
	for _, word := range b {
		bitCount += bits.OnesCount64(word)
		runCount += bits.OnesCount64(word &^ (word<<1 | carry))
		carry = word >> 63
	}
	return bitCount, runCount
}

func (b *bitmap) appendRuns(runs []run) []run {
	for first := b.find(0, containerSize, true); first < containerSize; {
		end := b.find(first, containerSize, false)
		runs = append(runs, newRun(first, end))
		first = b.find(end, containerSize, true)
	}
	return runs
}
