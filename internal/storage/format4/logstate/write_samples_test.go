package logstate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
)

func addWrites(samples *WriteSamples, blocks rangeset.Range, writeLength int64) {
	for first := blocks.First; first < blocks.End(); first += writeLength {
		samples.addWrite(rangeset.Range{First: first, Count: writeLength}.Intersect(blocks))
	}
}

func TestSamplesOutlastRewritesOfOtherBlocks(t *testing.T) {
	for name, test := range map[string]struct{ hotCount, coldCount, coldWriteLength, minGap int64 }{
		"large writes next to a ring of equal size": {1024, 1000, 250, 0},
		"small writes next to a ring of equal size": {1024, 1000, 1, 0},
		"1 MiB next to a ring of 4 MiB":             {1024, 256, 32, 0},
		"one block far from a ring of 64 MiB":       {16384, 1, 1, 1 << 17},
	} {
		t.Run(name, func(t *testing.T) {
			const trialCount = 100
			random, missCount := rand.New(rand.NewPCG(1, 2)), 0
			for range trialCount {
				hot := rangeset.Range{First: random.Int64N(1 << 24), Count: test.hotCount}
				cold := rangeset.Range{First: hot.End() + test.minGap + random.Int64N(1+100*test.minGap), Count: test.coldCount}
				var samples WriteSamples
				addWrites(&samples, cold, test.coldWriteLength)
				for range 3 {
					addWrites(&samples, hot, 1)
					samples.StartInterval()
				}
				if !slices.ContainsFunc(slices.Concat(samples.ListIntervals()...), cold.Contains) {
					missCount++
				}
			}
			require.LessOrEqual(t, missCount, trialCount/50)
		})
	}
}

func TestLargeWriteRemovesEverySampleThatItCovers(t *testing.T) {
	var samples WriteSamples
	addWrites(&samples, rangeset.Range{First: 1001, Count: 5000}, 1)
	samples.StartInterval()
	samples.addWrite(rangeset.Range{Count: 1 << 30})
	require.Empty(t, samples.ListIntervals()[1])
}

func TestRestoredSamplesKeepTheirOrder(t *testing.T) {
	var samples WriteSamples
	samples.RestoreIntervals([][]int64{{7}, nil, {1 << 20}})
	require.Equal(t, []int64{7, 1 << 20}, slices.Concat(samples.ListIntervals()...))
}
