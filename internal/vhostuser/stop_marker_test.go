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
