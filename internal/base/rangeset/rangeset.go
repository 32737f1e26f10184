// Package rangeset holds sets of block indexes.
//
// Guests' requests query and change these sets, which can hold every second block of a volume. So an operation on a
// range allocates nothing as a rule, and takes a time that does not grow with the set. journal/design/block-sets.md has the
// measurements, and those of the library that this replaces.
package rangeset

import (
	"iter"
	"slices"
)

// Set is a compressed set of block indexes below 1<<32. The zero value is empty.
type Set struct {
	// keys is sorted. containers[i] is not empty, and holds the blocks from keys[i]*containerSize.
	keys       []uint16
	containers []container
	count      int64
}

// search returns the position of the first container that ends after the block at index.
func (s *Set) search(index int64) int {
	if index >= 1<<32 {
		return len(s.keys)
	}
	position, _ := slices.BinarySearch(s.keys, uint16(index/containerSize))
	return position
}

func (s *Set) getBase(position int) int64 { return int64(s.keys[position]) * containerSize }

// clip returns the offsets of the blocks of r within the container that starts at base.
func clip(r Range, base int64) (first, end int) {
	return int(max(r.First-base, 0)), int(min(r.End()-base, containerSize))
}

// Add inserts the blocks of r.
func (s *Set) Add(r Range) {
	if r.Count <= 0 {
		return
	}
	firstKey := int(r.First / containerSize)
	keyCount := int((r.End()-1)/containerSize) - firstKey + 1
	start := s.search(r.First)
	if end := s.search(int64(firstKey+keyCount) * containerSize); end-start < keyCount {
		s.insertContainers(start, end, firstKey, keyCount)
	}
	for position := start; position < start+keyCount; position++ {
		c := &s.containers[position]
		s.count -= int64(c.count)
		c.add(clip(r, s.getBase(position)))
		s.count += int64(c.count)
	}
}

// insertContainers adds empty containers among those from start to end, until these have keyCount keys from firstKey.
func (s *Set) insertContainers(start, end, firstKey, keyCount int) {
	missingCount := keyCount - (end - start)
	s.keys = slices.Insert(s.keys, end, make([]uint16, missingCount)...)
	s.containers = slices.Insert(s.containers, end, make([]container, missingCount)...)
	for offset := keyCount - 1; offset >= 0; offset-- {
		key, moved := uint16(firstKey+offset), container{}
		if end > start && s.keys[end-1] == key {
			end--
			moved = s.containers[end]
		}
		s.keys[start+offset], s.containers[start+offset] = key, moved
	}
}

// Remove deletes the blocks of r.
func (s *Set) Remove(r Range) {
	if !s.Overlaps(r) {
		return
	}
	start := s.search(r.First)
	end := start
	for ; end < len(s.keys) && s.getBase(end) < r.End(); end++ {
		c := &s.containers[end]
		s.count -= int64(c.count)
		c.remove(clip(r, s.getBase(end)))
		s.count += int64(c.count)
	}
	s.deleteEmpty(start, end)
}

// deleteEmpty deletes the empty containers at the positions from start to end.
func (s *Set) deleteEmpty(start, end int) {
	kept := start
	for position := start; position < end; position++ {
		if s.containers[position].count > 0 {
			s.keys[kept], s.containers[kept] = s.keys[position], s.containers[position]
			kept++
		}
	}
	s.keys, s.containers = slices.Delete(s.keys, kept, end), slices.Delete(s.containers, kept, end)
}

func (s *Set) appendContainer(key uint16, c container) {
	s.keys, s.containers, s.count = append(s.keys, key), append(s.containers, c), s.count+int64(c.count)
}

// AddSet inserts the blocks of other. Both sets may then share memory, as after Clone.
func (s *Set) AddSet(other *Set) {
	if other.IsEmpty() || other == s {
		return
	}
	capacity := max(len(s.keys), len(other.keys))
	union, position := Set{keys: make([]uint16, 0, capacity), containers: make([]container, 0, capacity)}, 0
	for otherPosition, key := range other.keys {
		for ; position < len(s.keys) && s.keys[position] < key; position++ {
			union.appendContainer(s.keys[position], s.containers[position])
		}
		added := &other.containers[otherPosition]
		if position == len(s.keys) || s.keys[position] > key {
			union.appendContainer(key, added.share())
			continue
		}
		s.containers[position].addContainer(added)
		union.appendContainer(key, s.containers[position])
		position++
	}
	for ; position < len(s.keys); position++ {
		union.appendContainer(s.keys[position], s.containers[position])
	}
	*s = union
}

// RemoveSet deletes the blocks of other.
func (s *Set) RemoveSet(other *Set) {
	if other == s {
		s.Clear()
	} else if !other.IsEmpty() {
		s.shrink(other, (*container).removeContainer)
	}
}

// RetainSet deletes the blocks that other lacks.
func (s *Set) RetainSet(other *Set) {
	if other != s {
		s.shrink(other, (*container).retainContainer)
	}
}

// shrink calls change for each container, with the one that other has for the same blocks, or an empty one.
func (s *Set) shrink(other *Set, change func(c, operand *container)) {
	var empty container
	s.count = 0
	for position, key := range s.keys {
		operand := &empty
		if otherPosition, exists := slices.BinarySearch(other.keys, key); exists {
			operand = &other.containers[otherPosition]
		}
		change(&s.containers[position], operand)
		s.count += int64(s.containers[position].count)
	}
	s.deleteEmpty(0, len(s.keys))
}

// Runs iterates over the runs of consecutive blocks within bounds. The set may change meanwhile.
func (s *Set) Runs(bounds Range) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for run := s.FindRun(bounds.First, bounds.Count).Intersect(bounds); run.Count > 0 && yield(run); {
			run = s.FindRun(run.End(), bounds.Count).Intersect(bounds)
		}
	}
}

// Clear deletes every block.
func (s *Set) Clear() { *s = Set{} }

// IsEmpty reports whether the set has no block.
func (s *Set) IsEmpty() bool { return s.count == 0 }

// Count returns the number of blocks, in constant time.
func (s *Set) Count() int64 { return s.count }

// CountRange returns the number of blocks within r.
func (s *Set) CountRange(r Range) (count int64) {
	for position := s.search(r.First); position < len(s.keys) && s.getBase(position) < r.End(); position++ {
		count += int64(s.containers[position].countRange(clip(r, s.getBase(position))))
	}
	return count
}

// CountShared returns the number of blocks that both sets have. Its time grows with the runs of s, and it changes no memory.
func (s *Set) CountShared(other *Set) (count int64) {
	for run := range s.Runs(Range{Count: 1 << 32}) {
		count += other.CountRange(run)
	}
	return count
}

// Contains reports whether the set has the block at index.
func (s *Set) Contains(index int64) bool { return s.Overlaps(Range{index, 1}) }

// Overlaps reports whether the set has a block of r.
func (s *Set) Overlaps(r Range) bool { return s.count > 0 && r.Count > 0 && s.findFirst(r) < r.End() }

// findFirst returns the index of the first block within r, or r.End() if there is none.
func (s *Set) findFirst(r Range) int64 {
	for position := s.search(r.First); position < len(s.keys) && s.getBase(position) < r.End(); position++ {
		first, end := clip(r, s.getBase(position))
		if offset := s.containers[position].findPresent(first, end); offset < end {
			return s.getBase(position) + int64(offset)
		}
	}
	return r.End()
}

// FindRun returns the first run of consecutive blocks at or after from, cut to at
// most limit blocks. Its Count is 0 if there is none.
func (s *Set) FindRun(from, limit int64) Range {
	first := s.findFirst(Between(from, 1<<32))
	if first == 1<<32 {
		return Range{}
	}
	longest, end := Range{first, min(max(limit, 1), 1<<32)}, first
	for position := s.search(first); position < len(s.keys) && end < longest.End(); position++ {
		base := s.getBase(position)
		if base > end {
			break
		}
		end = base + int64(s.containers[position].findAbsent(clip(longest, base)))
	}
	return Between(first, end)
}

// Clone shares the memory of each 65,536 blocks with s until either set changes them. Another goroutine may use the result.
func (s *Set) Clone() *Set {
	clone := &Set{}
	clone.AddSet(s)
	return clone
}
