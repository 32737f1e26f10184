package forward

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOddVolumeIDsUseEveryLane(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 2)), [laneCount]int{}
	for range 100 * laneCount {
		counts[getLaneIndex(random.Uint64()|1)]++
	}
	for _, count := range counts {
		require.InDelta(t, 100, count, 40)
	}
}
