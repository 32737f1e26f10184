package logstate

import "slices"

// This file samples the written blocks by the interval of their last write. A rollback of the image changes only
// blocks whose last write it undoes, so neither the newest writes nor blocks that are rewritten often reveal it.

const (
	sampleIntervalCount = 8
	sampleSlotBits      = 6
	sampleSlotCount     = 1 << sampleSlotBits
)

// WriteSamples is a sample of the first blocks of writes. It is not stored, and the zero value is empty.
type WriteSamples struct {
	// slots holds a block's index plus 1, or 0, by its hash and then by interval. The current interval is the first.
	slots [sampleSlotCount][sampleIntervalCount]uint32
}

// hashSample is multiplicative hashing. Its high bits select the slot.
func hashSample(entry uint32) uint32 { return entry * 0x9e3779b1 }

// addWrite moves the block at index to the current interval. The lowest hash keeps a slot, however often each block is written.
func (s *WriteSamples) addWrite(index uint32) {
	entry := index + 1
	slot := &s.slots[hashSample(entry)>>(32-sampleSlotBits)]
	if interval := slices.Index(slot[:], entry); interval > 0 {
		slot[interval] = 0
	}
	if slot[0] == 0 || hashSample(entry) < hashSample(slot[0]) {
		slot[0] = entry
	}
}

// StartInterval ends the current interval. It forgets one that has no block left, or else the oldest.
func (s *WriteSamples) StartInterval() {
	dropped := 0
	for dropped < sampleIntervalCount-1 && len(s.listInterval(dropped)) > 0 {
		dropped++
	}
	for index := range s.slots {
		slot := &s.slots[index]
		copy(slot[1:dropped+1], slot[:dropped])
		slot[0] = 0
	}
}

// ListIntervals returns the block indexes of each interval, newest interval first.
func (s *WriteSamples) ListIntervals() (intervals [][]int64) {
	for interval := range sampleIntervalCount {
		intervals = append(intervals, s.listInterval(interval))
	}
	return intervals
}

func (s *WriteSamples) listInterval(interval int) (indexes []int64) {
	for index := range s.slots {
		if entry := s.slots[index][interval]; entry != 0 {
			indexes = append(indexes, int64(entry)-1)
		}
	}
	return indexes
}
