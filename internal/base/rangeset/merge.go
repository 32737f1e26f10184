package rangeset

import "iter"

// MergeRuns is Runs, but each range spans up to maxRunCount runs between which separators has no block.
func (s *Set) MergeRuns(bounds Range, separators *Set, maxRunCount int) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		merged, runCount := Range{}, 0
		for run := range s.Runs(bounds) {
			if runCount == maxRunCount || runCount > 0 && separators.Overlaps(Between(merged.End(), run.First)) {
				if runCount = 0; !yield(merged) {
					return
				}
			}
			if runCount++; runCount == 1 {
				merged.First = run.First
			}
			merged = Between(merged.First, run.End())
		}
		if runCount > 0 {
			yield(merged)
		}
	}
}
