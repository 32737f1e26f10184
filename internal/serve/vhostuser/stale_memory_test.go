package vhostuser

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestResetClosesTheConnectionOnlyIfARegionMayBeStale(t *testing.T) {
	for name, test := range map[string]struct{ hasSecondFile, isReplaced, expectsClose bool }{
		"one file":      {isReplaced: true},
		"same files":    {hasSecondFile: true},
		"replaced file": {hasSecondFile: true, isReplaced: true, expectsClose: true},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFixture(t).attachFrontend()
			require.NoError(t, e.send(messageGetVringBase, noFD, vringState{}))
			_, err := e.receive(&vringState{})
			require.NoError(t, err)
			addRegion := func(fd int, guestAddress uint64, data []byte) {
				region := regionDescription{GuestAddress: guestAddress, Size: testMemorySize, UserAddress: uint64(uintptr(unsafe.Pointer(&data[0])))}
				require.NoError(t, e.call(messageAddMemReg, fd, singleRegion{Region: region}))
			}
			require.NoError(t, e.call(messageRemMemReg, noFD, singleRegion{Region: baseRegion}))
			addRegion(e.memoryFD, 0, e.memory)
			fd, data := e.createMemory(testMemorySize)
			if !test.hasSecondFile {
				fd = e.memoryFD
			}
			if test.isReplaced {
				_, data = e.createMemory(testMemorySize)
			}
			addRegion(fd, 1<<32, data)

			e.inflightFD = noFD
			if test.expectsClose {
				require.Error(t, e.startDevice())
				e.connect()
			}
			require.NoError(t, e.startDevice())
			require.Zero(t, e.executeRequest(typeFlush, 0))
		})
	}
}
