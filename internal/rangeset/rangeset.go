// Package rangeset holds sets of block indexes.
package rangeset

import (
	"fmt"
	"iter"

	"github.com/RoaringBitmap/roaring/v2"
)

// Range is Count consecutive blocks that start at index First.
type Range struct{ First, Count int64 }

// End returns the index after the last block.
func (r Range) End() int64 { return r.First + r.Count }

// Overlaps reports whether the ranges share a block.
func (r Range) Overlaps(other Range) bool { return r.First < other.End() && other.First < r.End() }

// Contains reports whether the range has the block at index.
func (r Range) Contains(index int64) bool { return r.First <= index && index < r.End() }

// Between returns the range from first up to, and excluding, end.
func Between(first, end int64) Range { return Range{first, end - first} }

// Set is a compressed set of block indexes below 1<<32. The zero value is empty.
type Set struct{ bitmap roaring.Bitmap }

// Add inserts the blocks of r.
func (s *Set) Add(r Range) { s.bitmap.AddRange(uint64(r.First), uint64(r.End())) }

// Remove deletes the blocks of r.
func (s *Set) Remove(r Range) { s.bitmap.RemoveRange(uint64(r.First), uint64(r.End())) }

// AddSet inserts the blocks of other.
func (s *Set) AddSet(other *Set) { s.bitmap.Or(&other.bitmap) }

// RemoveSet deletes the blocks of other.
func (s *Set) RemoveSet(other *Set) { s.bitmap.AndNot(&other.bitmap) }

// RetainSet deletes the blocks that other lacks.
func (s *Set) RetainSet(other *Set) { s.bitmap.And(&other.bitmap) }

// Runs iterates over the runs of consecutive blocks within bounds.
func (s *Set) Runs(bounds Range) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for run := s.FindRun(bounds.First, bounds.Count).Intersect(bounds); run.Count > 0 && yield(run); {
			run = s.FindRun(run.End(), bounds.Count).Intersect(bounds)
		}
	}
}

// Clear deletes every block.
func (s *Set) Clear() { s.bitmap.Clear() }

// IsEmpty reports whether the set has no block.
func (s *Set) IsEmpty() bool { return s.bitmap.IsEmpty() }

// Count returns the number of blocks.
func (s *Set) Count() int64 { return int64(s.bitmap.GetCardinality()) }

// Contains reports whether the set has the block at index.
func (s *Set) Contains(index int64) bool { return s.bitmap.Contains(uint32(index)) }

// Overlaps reports whether the set has a block of r.
func (s *Set) Overlaps(r Range) bool {
	return !s.IsEmpty() && s.bitmap.IntersectsWithInterval(uint64(r.First), uint64(r.End()))
}

// FindRun returns the first run of consecutive blocks at or after from, cut to at
// most limit blocks. Its Count is 0 if there is none.
func (s *Set) FindRun(from, limit int64) Range {
	if from > int64(^uint32(0)) {
		return Range{}
	}
	iterator := s.bitmap.Iterator()
	iterator.AdvanceIfNeeded(uint32(from))
	if !iterator.HasNext() {
		return Range{}
	}
	run := Range{int64(iterator.Next()), 1}
	// A long run is measured in steps, which the bitmap counts without iterating.
	const step = 4096
	for run.Count+step <= limit && s.bitmap.CardinalityInRange(uint64(run.End()), uint64(run.End()+step)) == step {
		run.Count += step
		iterator.AdvanceIfNeeded(uint32(min(run.End(), int64(^uint32(0)))))
	}
	for run.Count < limit && iterator.HasNext() && int64(iterator.Next()) == run.End() {
		run.Count++
	}
	return run
}

// Clone shares the memory of each 65,536 blocks with s until either set changes them. Another goroutine may use the result.
func (s *Set) Clone() *Set {
	s.bitmap.SetCopyOnWrite(true)
	clone := &Set{bitmap: *s.bitmap.Clone()}
	s.bitmap.SetCopyOnWrite(false)
	clone.bitmap.SetCopyOnWrite(false)
	return clone
}

// Encode returns the set in the portable Roaring format.
func (s *Set) Encode() []byte {
	s.bitmap.RunOptimize()
	content, _ := s.bitmap.ToBytes() // Writing to memory cannot fail.
	return content
}

// Decode parses the result of Encode.
func Decode(content []byte) (*Set, error) {
	set := &Set{}
	err := set.bitmap.UnmarshalBinary(content)
	if err == nil {
		err = set.bitmap.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("decode block set: %w", err)
	}
	return set, nil
}

// Intersect returns the blocks that both ranges share. Its Count is 0 if there are none.
func (r Range) Intersect(other Range) Range {
	first := max(r.First, other.First)
	return Between(first, max(first, min(r.End(), other.End())))
}
