// Package latency counts the durations of guests' requests, by which background work paces itself.
package latency

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// Each doubling of a duration, in units of resolution, spans 1<<mantissaBits buckets. The last bucket starts at 17 s.
	resolution   = 1024 * time.Nanosecond
	mantissaBits = 3
	bucketCount  = (25 - mantissaBits) << mantissaBits
)

// Meter is safe for concurrent use, and its zero value is ready.
type Meter struct{ buckets [bucketCount]atomic.Uint32 }

// Record counts one request.
func (m *Meter) Record(duration time.Duration) {
	units := uint64(max(duration, 0) / resolution)
	shift := max(bits.Len64(units)-mantissaBits-1, 0)
	m.buckets[min(shift<<mantissaBits+int(units>>shift), bucketCount-1)].Add(1)
}

// Drain adds the requests since the previous call to histogram, and returns their number.
func (m *Meter) Drain(histogram *Histogram) (count int) {
	for index := range m.buckets {
		if m.buckets[index].Load() > 0 {
			added := int(m.buckets[index].Swap(0))
			histogram.buckets[index] += added
			count += added
		}
	}
	histogram.Count += count
	return count
}

// Histogram is a distribution of durations. The zero value is empty.
type Histogram struct {
	Count   int
	buckets [bucketCount]int
}

// getBucketStart returns the shortest duration that the bucket at index counts.
func getBucketStart(index int) time.Duration {
	shift := max(index>>mantissaBits-1, 0)
	return resolution * time.Duration(index-shift<<mantissaBits) << shift
}

// GetQuantile returns the duration that share of the requests did not exceed, at most an eighth too long.
func (h *Histogram) GetQuantile(share float64) time.Duration {
	count := 0
	for index, added := range h.buckets {
		count += added
		if float64(count) >= share*float64(h.Count) {
			return getBucketStart(index + 1)
		}
	}
	return getBucketStart(bucketCount)
}

// GetSum returns the total duration of the requests, at most an eighth too short.
func (h *Histogram) GetSum() (sum time.Duration) {
	for index, count := range h.buckets {
		sum += time.Duration(count) * getBucketStart(index)
	}
	return sum
}
