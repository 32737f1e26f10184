package admin

import (
	"math/bits"
	"time"

	"twindisk/internal/base/block"
)

const (
	// LatencyBucketCount is the length of a latency histogram. The last bucket has no upper bound.
	LatencyBucketCount = 22
	smallestBound      = 16 * time.Microsecond
)

// FindLatencyBucket returns the index of the first bucket whose bound exceeds latency.
func FindLatencyBucket(latency time.Duration) int {
	return min(bits.Len64(uint64(latency)/uint64(smallestBound)), LatencyBucketCount-1)
}

// GetLatencyBound returns the upper bound of the bucket with index: 16 µs, 32 µs, and so on.
func GetLatencyBound(index int) time.Duration { return smallestBound << index }

// RequestCounters counts completed requests.
type RequestCounters struct {
	Bytes      uint64 `json:"bytes"`
	ErrorCount uint64 `json:"error_count"`
	// LatencySum is in nanoseconds, and may wrap around.
	LatencySum uint64                     `json:"latency_sum"`
	Buckets    [LatencyBucketCount]uint64 `json:"buckets"`
}

// CountRequests returns the number of requests.
func (c *RequestCounters) CountRequests() (count uint64) {
	for _, bucket := range c.Buckets {
		count += bucket
	}
	return count
}

// Add adds other to c.
func (c *RequestCounters) Add(other *RequestCounters) {
	c.Bytes, c.ErrorCount, c.LatencySum = c.Bytes+other.Bytes, c.ErrorCount+other.ErrorCount, c.LatencySum+other.LatencySum
	for index, bucket := range other.Buckets {
		c.Buckets[index] += bucket
	}
}

// Subtract removes an earlier value of the same counters from c.
func (c *RequestCounters) Subtract(earlier *RequestCounters) {
	c.Bytes, c.ErrorCount, c.LatencySum = c.Bytes-earlier.Bytes, c.ErrorCount-earlier.ErrorCount, c.LatencySum-earlier.LatencySum
	for index, bucket := range earlier.Buckets {
		c.Buckets[index] -= bucket
	}
}

// OperationCounters is indexed by block.Op.
type OperationCounters [block.OpExtents + 1]RequestCounters

// VolumeStatistics describes the guests' requests to one volume that this node serves.
type VolumeStatistics struct {
	Name   string `json:"name"`
	Limits Limits `json:"limits"`
	// StartedAt is when counting began, and SampledAt when the counters were read. Their origin is arbitrary.
	StartedAt  time.Duration     `json:"started_at"`
	SampledAt  time.Duration     `json:"sampled_at"`
	Operations OperationCounters `json:"operations"`
	// InFlightCount is the number of requests that the front ends have passed on and not yet answered.
	InFlightCount int `json:"in_flight_count"`
	// ThrottledTime is the total time during which a request waited because of Limits.
	ThrottledTime time.Duration `json:"throttled_time"`
}

// Load describes the requests of a node's own clients in the last few seconds.
type Load struct {
	RequestsPerSecond int64 `json:"requests_per_second"`
	BytesPerSecond    int64 `json:"bytes_per_second"`
	// WriteP99Microseconds is 0 without writes.
	WriteP99Microseconds int64 `json:"write_p99_microseconds"`
}
