package metrics

import (
	"math"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

// VolumeRates describes a volume's requests between two samples.
type VolumeRates struct {
	Name   string         `json:"name"`
	Limits admin.Limits   `json:"limits"`
	Read   OperationRates `json:"read"`
	Write  OperationRates `json:"write"`
	Flush  OperationRates `json:"flush"`
	// Zero covers discard and write-zeroes.
	Zero OperationRates `json:"zero"`
	// Total covers every operation. Its bytes are those of reads and writes.
	Total OperationRates `json:"total"`
	// QueueDepth is the mean number of requests in flight, going by those that have completed. InFlightCount is the number at the end.
	QueueDepth    float64 `json:"queue_depth"`
	InFlightCount int     `json:"in_flight_count"`
	// ThrottledFraction is the part of the time, from 0 to 1, during which a request waited because of Limits.
	ThrottledFraction float64 `json:"throttled_fraction"`
}

// OperationRates describes the requests of one operation.
type OperationRates struct {
	RequestsPerSecond  float64 `json:"requests_per_second"`
	BytesPerSecond     float64 `json:"bytes_per_second"`
	ErrorsPerSecond    float64 `json:"errors_per_second"`
	MeanLatencySeconds float64 `json:"mean_latency_seconds"`
	// P99LatencySeconds is interpolated within a bucket whose bounds differ by a factor of 2.
	P99LatencySeconds float64 `json:"p99_latency_seconds"`
}

// ComputeRates returns the rates of each volume in current. One whose counters started after previous is measured from that start.
func ComputeRates(previous, current []admin.VolumeStatistics) []VolumeRates {
	earlier := map[string]admin.VolumeStatistics{}
	for _, volume := range previous {
		earlier[volume.Name] = volume
	}
	rates := make([]VolumeRates, 0, len(current))
	for _, volume := range current {
		start := earlier[volume.Name]
		if start.StartedAt != volume.StartedAt {
			start = admin.VolumeStatistics{SampledAt: volume.StartedAt}
		}
		rates = append(rates, computeVolumeRates(start, volume))
	}
	return rates
}

// computeLoad takes a node's totals at the start and the end of interval.
func computeLoad(start, end admin.OperationCounters, interval time.Duration) admin.Load {
	rates := computeVolumeRates(admin.VolumeStatistics{Operations: start}, admin.VolumeStatistics{Operations: end, SampledAt: interval})
	return admin.Load{
		RequestsPerSecond: int64(math.Ceil(rates.Total.RequestsPerSecond)), BytesPerSecond: int64(rates.Total.BytesPerSecond),
		WriteP99Microseconds: int64(rates.Write.P99LatencySeconds * 1e6),
	}
}

func computeVolumeRates(start, end admin.VolumeStatistics) VolumeRates {
	seconds := max(end.SampledAt-start.SampledAt, time.Nanosecond).Seconds()
	operations := &end.Operations
	var total admin.RequestCounters
	for operation := range operations {
		operations[operation].Subtract(&start.Operations[operation])
		total.Add(&operations[operation])
	}
	total.Bytes = operations[block.OpRead].Bytes + operations[block.OpWrite].Bytes
	return VolumeRates{
		Name: end.Name, Limits: end.Limits, Total: computeOperationRates(&total, seconds),
		Read: computeOperationRates(&operations[block.OpRead], seconds), Write: computeOperationRates(&operations[block.OpWrite], seconds),
		Flush: computeOperationRates(&operations[block.OpFlush], seconds), Zero: computeOperationRates(&operations[block.OpZero], seconds),
		QueueDepth: sumSeconds(&total) / seconds, InFlightCount: end.InFlightCount,
		ThrottledFraction: min(1, (end.ThrottledTime-start.ThrottledTime).Seconds()/seconds),
	}
}

func computeOperationRates(counters *admin.RequestCounters, seconds float64) OperationRates {
	count := float64(counters.CountRequests())
	if count == 0 {
		return OperationRates{}
	}
	return OperationRates{
		RequestsPerSecond: count / seconds, BytesPerSecond: float64(counters.Bytes) / seconds, ErrorsPerSecond: float64(counters.ErrorCount) / seconds,
		MeanLatencySeconds: sumSeconds(counters) / count, P99LatencySeconds: interpolateLatency(counters, 0.99*count),
	}
}

// interpolateLatency returns the seconds below which rank requests lie.
func interpolateLatency(counters *admin.RequestCounters, rank float64) float64 {
	var lower float64
	for index, bucket := range counters.Buckets {
		upper, count := admin.GetLatencyBound(index).Seconds(), float64(bucket)
		if rank <= count {
			return lower + (upper-lower)*rank/count
		}
		lower, rank = upper, rank-count
	}
	return lower
}
