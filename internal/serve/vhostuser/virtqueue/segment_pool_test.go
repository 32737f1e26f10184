package virtqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedChainKeepsNoLongArray(t *testing.T) {
	var chain Chain
	for _, segmentCount := range []int{MaxChainLength, 1, maxKeptSegments, maxKeptSegments + 1, 100, MaxChainLength} {
		expected, actual := make([]byte, segmentCount), make([]byte, segmentCount)
		for index := range expected {
			expected[index] = byte(index + segmentCount)
			chain.Writable.appendSegment(expected[index:][:1])
		}
		chain.Writable.CopyTo(actual, 0)
		require.Equal(t, expected, actual)
		chain.Release()
		require.Zero(t, chain.SegmentCount())
		require.LessOrEqual(t, cap(chain.Writable.segments), maxKeptSegments)
	}
}
