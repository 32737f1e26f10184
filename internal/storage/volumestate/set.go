package volumestate

import (
	"encoding/binary"
	"errors"

	"twindisk/internal/base/rangeset"
)

// maxSetChangesSize bounds the memory of a set's changes. Beyond it, the next commit is a base.
const maxSetChangesSize = 1 << 20

// Set is a set that records its changes for the next delta. Only its own methods may change it.
type Set struct {
	rangeset.Set
	// changes holds two varints for each change: its first element, and its count, which is negative for a removal.
	changes []byte
	// needsBase means that changes is incomplete.
	needsBase bool
}

// Add adds r.
func (s *Set) Add(r rangeset.Range) {
	count := s.Count()
	s.Set.Add(r)
	if s.Count() != count {
		s.recordChange(r.First, r.Count)
	}
}

// Remove removes r.
func (s *Set) Remove(r rangeset.Range) {
	count := s.Count()
	s.Set.Remove(r)
	if s.Count() != count {
		s.recordChange(r.First, -r.Count)
	}
}

// Clear removes everything.
func (s *Set) Clear() { s.Remove(rangeset.Range{Count: maxBlockCount}) }

// AddSet adds other.
func (s *Set) AddSet(other *rangeset.Set) { s.Set.AddSet(other); s.needsBase = true }

// RemoveSet removes other.
func (s *Set) RemoveSet(other *rangeset.Set) { s.Set.RemoveSet(other); s.needsBase = true }

// RetainSet removes everything but other.
func (s *Set) RetainSet(other *rangeset.Set) { s.Set.RetainSet(other); s.needsBase = true }

func (s *Set) recordChange(first, count int64) {
	s.needsBase = s.needsBase || len(s.changes) > maxSetChangesSize
	if !s.needsBase {
		s.changes = binary.AppendVarint(binary.AppendVarint(s.changes, first), count)
	}
}

func (s *Set) forgetChanges() { s.changes, s.needsBase = s.changes[:0], false }

// applyChanges repeats the recorded changes of another set, and records none.
func (s *Set) applyChanges(changes []byte) error {
	for len(changes) > 0 {
		first, firstSize := binary.Varint(changes)
		count, countSize := binary.Varint(changes[max(firstSize, 0):])
		if firstSize <= 0 || countSize <= 0 || first < 0 || count > maxBlockCount-first || count < first-maxBlockCount {
			return errors.New("a change is truncated or out of range")
		}
		if count > 0 {
			s.Set.Add(rangeset.Range{First: first, Count: count})
		} else {
			s.Set.Remove(rangeset.Range{First: first, Count: -count})
		}
		changes = changes[firstSize+countSize:]
	}
	return nil
}
