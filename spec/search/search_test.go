package search

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func expandNumber(number *int, visitor Visitor[int]) {
	if *number == 10 {
		visitor.Stop("ten", "stop")
	}
	visitor.Step((*number+1)%100, "add(%d)", 1)
	visitor.Step(*number*2%100, "double")
}

func TestExploreFindsShortestTrace(t *testing.T) {
	expected := map[string]string{"ten": "add(1) double add(1) double stop"}
	require.Equal(t, Result{StateCount: 100, Traces: expected}, Explore(1, expandNumber))
	result := Explore(1, expandNumber, "ten")
	require.Equal(t, expected, result.Traces)
	require.Less(t, result.StateCount, 100)
}
