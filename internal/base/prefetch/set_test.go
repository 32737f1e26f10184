package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadReadsEachLineOnce(t *testing.T) {
	memory := new([16 * cacheLineSize]byte) // The runtime aligns it to its size.
	for index := range memory {
		memory[index] = 1 << (index / cacheLineSize)
	}
	var s Set
	Add(&s, &struct{}{})
	Add(&s, (*[2]byte)(memory[cacheLineSize-1:]))
	Add(&s, &memory[cacheLineSize+5])
	Add(&s, (*[2 * cacheLineSize]byte)(memory[3*cacheLineSize+1:]))
	require.Equal(t, byte(0b111011), s.Load())
}

func TestLoadFollowsSlices(t *testing.T) {
	var s Set
	var started []byte
	var ended [][3]byte
	var callback func()
	AddSliceStart(&s, &started)
	AddSliceEnd(&s, &ended)
	AddFunc(&s, &callback)
	require.Zero(t, s.Load())
	started, ended = []byte{1, 2}, [][3]byte{{4, 0, 8}, {16, 0, 32}}
	require.Equal(t, byte(1+32), s.Load())
	started, ended = started[:0], ended[:0]
	require.Equal(t, byte(1+4), s.Load())
}
