package rangeset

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

// Intersect returns the blocks that both ranges share. Its Count is 0 if there are none.
func (r Range) Intersect(other Range) Range {
	first := max(r.First, other.First)
	return Between(first, max(first, min(r.End(), other.End())))
}
