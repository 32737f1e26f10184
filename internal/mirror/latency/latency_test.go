package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantileIsCloseAtEveryScale(t *testing.T) {
	for duration := 10 * time.Microsecond; duration < 15*time.Second; duration = duration * 11 / 10 {
		var meter Meter
		var histogram Histogram
		for range 98 {
			meter.Record(duration / 2)
		}
		meter.Record(duration)
		meter.Record(time.Hour)
		require.Equal(t, 100, meter.Drain(&histogram))
		require.Zero(t, meter.Drain(&histogram))
		require.GreaterOrEqual(t, histogram.GetQuantile(0.99), duration)
		require.LessOrEqual(t, histogram.GetQuantile(0.99), duration+duration/8)
		require.Less(t, histogram.GetQuantile(0.5), duration*3/4)
		require.InEpsilon(t, float64(50*duration+getBucketStart(bucketCount-1)), float64(histogram.GetSum()), 0.13)
	}
}
