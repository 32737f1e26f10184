package scan

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/mirror/latency"
)

func TestOnlyALastingQueueOfTheGuestsRaisesTheFloor(t *testing.T) {
	var c windowControl
	pauseAtDepth := func(depth int) {
		var meter latency.Meter
		for range depth {
			meter.Record(time.Second)
		}
		meter.Drain(&c.sample.Histogram)
		c.finishSample(c.sample.startedAt + time.Second)
		for range 100 {
			c.noteChunk(50*time.Millisecond, math.Inf(1))
		}
	}
	for range historyLength {
		pauseAtDepth(8)
	}
	for range historyLength - 1 {
		pauseAtDepth(160)
		require.InDelta(t, (8+maxFloor)/requestsPerChunk, c.floor, 1)
	}
	pauseAtDepth(160)
	require.InDelta(t, 160/requestsPerChunk, c.floor, 10)
}
