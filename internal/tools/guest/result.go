package guest

import (
	"cmp"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"twindisk/internal/tools/guest/client"
	"twindisk/internal/tools/guest/workload"
)

// Latency summarizes a histogram, in microseconds from the scheduled time.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_us"`
	P99   float64 `json:"p99_us"`
	P999  float64 `json:"p999_us"`
	Max   float64 `json:"max_us"`
}

// GuestResult is one guest's progress in the measured window.
type GuestResult struct {
	Volume string `json:"volume"`
	Writes int64  `json:"writes"`
	// LongestStallMs is the longest wait in which no request, or no write, succeeded.
	LongestStallMs float64 `json:"longest_stall_ms"`
}

// Result is the output of --json. cmd/twindisk-guest/README.md describes its fields.
type Result struct {
	Workload workload.Options `json:"workload"`
	Protocol client.Protocol  `json:"protocol"`
	Wait     string           `json:"wait"`
	Mutated  bool             `json:"mutated"`
	Seconds  float64          `json:"seconds"`

	Write        Latency `json:"write"`
	Read         Latency `json:"read"`
	WriteFlush   Latency `json:"write_flush"`
	QuietWrite   Latency `json:"quiet_write"`
	GeneratorLag Latency `json:"generator_lag"`

	WritesPerSecond     float64 `json:"writes_per_second"`
	ReadsPerSecond      float64 `json:"reads_per_second"`
	FlushesPerSecond    float64 `json:"flushes_per_second"`
	WriteBytesPerSecond float64 `json:"write_bytes_per_second"`
	ReadBytesPerSecond  float64 `json:"read_bytes_per_second"`

	// The following counts cover the whole run, with prefill, warm-up and read-back.
	Errors        int64    `json:"errors"`
	Mismatches    int64    `json:"mismatches"`
	Interrupted   int64    `json:"interrupted"`
	Reconnects    int64    `json:"reconnects"`
	Restarts      int64    `json:"restarts"`
	ReadBackBytes int64    `json:"read_back_bytes"`
	Problems      []string `json:"problems"`

	LongestStallMs   float64        `json:"longest_stall_ms"`
	LeastGuestWrites int64          `json:"least_guest_writes"`
	Guests           []GuestResult  `json:"guests"`
	Servers          []ServerResult `json:"servers"`
	// KernelCores is the CPU use of all kernel threads of the machine in the measured window.
	KernelCores float64 `json:"kernel_cores"`
	// StealCores is the CPU time that a hypervisor withheld from the machine in that window.
	StealCores   float64         `json:"steal_cores"`
	Segments     []SegmentResult `json:"segments,omitempty"`
	SlowRequests []SlowRequest   `json:"slow_requests,omitempty"`
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func summarizeLatency(histogram *hdrhistogram.Histogram) Latency {
	if histogram.TotalCount() == 0 {
		return Latency{}
	}
	getPercentile := func(percentile float64) float64 { return float64(histogram.ValueAtPercentile(percentile)/100) / 10 }
	return Latency{Count: histogram.TotalCount(), P50: getPercentile(50), P99: getPercentile(99), P999: getPercentile(99.9), Max: getPercentile(100)}
}

func (c *coordinator) buildResult() *Result {
	total := c.sumCounts()
	result := &Result{
		Workload: c.config.Workload, Protocol: c.config.Protocol, Wait: c.config.Wait, Mutated: c.config.Mutate,
		Seconds: max(0, c.window.End-c.window.MeasureStart).Seconds(),
		Errors:  total[countErrors], Mismatches: total[countMismatches], Interrupted: total[countInterrupted],
		Reconnects: total[countReconnects], Restarts: total[countRestarts], ReadBackBytes: total[countReadBackBytes],
		Problems: []string{}, Servers: []ServerResult{}, KernelCores: c.kernel.cores, StealCores: c.kernel.stealCores,
	}
	var measured counts
	merged := newHistograms()
	var summaries []loopSummary
	for _, handle := range c.workers {
		summaries = append(summaries, handle.latest.Summaries...)
	}
	for _, summary := range summaries {
		measured.add(&summary.Measured)
		for kind, snapshot := range summary.Histograms {
			merged[kind].Merge(hdrhistogram.Import(snapshot))
		}
		result.Guests = append(result.Guests, summary.Guests...)
		result.SlowRequests = append(result.SlowRequests, summary.SlowRequests...)
		result.Problems = append(result.Problems, summary.Problems...)
	}
	result.Segments = summarizeSegments(c.window, summaries)
	result.Problems = result.Problems[:min(len(result.Problems), maxProblemCount)]
	result.Write, result.Read = summarizeLatency(merged[latencyWrite]), summarizeLatency(merged[latencyRead])
	result.WriteFlush, result.QuietWrite = summarizeLatency(merged[latencyWriteFlush]), summarizeLatency(merged[latencyQuietWrite])
	result.GeneratorLag = summarizeLatency(merged[latencyLag])
	if result.Seconds > 0 {
		getRate := func(kind counter) float64 { return float64(measured[kind]) / result.Seconds }
		result.WritesPerSecond, result.ReadsPerSecond, result.FlushesPerSecond = getRate(countWrites), getRate(countReads), getRate(countFlushes)
		result.WriteBytesPerSecond, result.ReadBytesPerSecond = getRate(countWriteBytes), getRate(countReadBytes)
	}

	slices.SortFunc(result.Guests, func(a, b GuestResult) int { return cmp.Compare(a.Volume, b.Volume) })
	result.LeastGuestWrites = measured[countWrites]
	for _, guest := range result.Guests {
		result.LongestStallMs = max(result.LongestStallMs, guest.LongestStallMs)
		result.LeastGuestWrites = min(result.LeastGuestWrites, guest.Writes)
	}
	for _, server := range c.servers {
		result.Servers = append(result.Servers, server.result)
	}
	return result
}
