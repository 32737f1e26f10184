package vhostuser

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSavesAtEqualPositionsAreDistinguished(t *testing.T) {
	for restoredIndex, isAdmitted := range []bool{false, false, false, false, false, true} {
		e := newFixture(t).attachFrontend()
		bootState, bootMemory := *e, slices.Clone(e.memory)
		var saves [][]byte
		for index := range 6 {
			if index > 0 {
				*e = bootState
				copy(e.memory, bootMemory)
				e.inflightFD = noFD
				e.connect()
				e.readCapacity()
				require.NoError(t, e.startDevice())
			}
			e.options.Registry.GetWriteCount().Add(1) // The fixture's disk does not count its writes.
			e.saveVM()
			saves = append(saves, slices.Clone(e.memory))
		}
		copy(e.memory, saves[restoredIndex])
		require.Equal(t, isAdmitted, e.restoreVM() == nil, "restoredIndex=%d", restoredIndex)
	}
}

func TestStopLeavesTheWordAfterARingWithoutEventIndex(t *testing.T) {
	e := newFixture(t).newFrontend()
	e.features &^= featureEventIndex
	e.connect()
	e.readCapacity()
	require.NoError(t, e.startDevice())
	e.memory[availEventOffset], e.memory[availEventOffset+1] = 0, 0
	e.options.Registry.GetWriteCount().Store(0x1234)
	e.saveVM()
	require.Equal(t, []byte{0, 0}, e.memory[availEventOffset:][:2])
	e.memory[availEventOffset] = 7 // The restored guest uses that word before its queue starts.
	require.NoError(t, e.restoreVM())
}
