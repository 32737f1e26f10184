package rangeset

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedRunsSpanNoSeparatorBetweenRuns(t *testing.T) {
	var runs, separators Set
	for index := range int64(8) {
		runs.Add(Range{First: 4 * index, Count: 2})
	}
	separators.AddSet(&runs)
	separators.Add(Range{First: 7, Count: 1})
	merged := runs.MergeRuns(Between(1, 25), &separators, 3)
	require.Equal(t, []Range{Between(1, 6), Between(8, 18), Between(20, 25)}, slices.Collect(merged))
	require.Empty(t, slices.Collect(new(Set).MergeRuns(Between(0, 32), &separators, 3)))
}
