package vhostuser

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStopLeavesTheWordAfterARingWithoutEventIndex(t *testing.T) {
	e := newFixture(t).newFrontend()
	e.features &^= featureEventIndex
	e.connect()
	e.readCapacity()
	require.NoError(t, e.startDevice())
	e.memory[availEventOffset], e.memory[availEventOffset+1] = 0, 0

	e.saveVM()
	require.Equal(t, []byte{0, 0}, e.memory[availEventOffset:][:2])
	e.memory[availEventOffset] = 7 // The restored guest uses that word before its queue starts.
	require.NoError(t, e.restoreVM())
}
