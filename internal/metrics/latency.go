package metrics

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"twindisk/internal/block"
)

const (
	// Bucket i holds latencies below smallestBound << i: 16 µs to 17 s. The last holds the rest.
	smallestBound = 16 * time.Microsecond
	bucketCount   = 22
)

var (
	operationNames = [...]string{block.OpRead: "read", block.OpWrite: "write", block.OpZero: "zero", block.OpFlush: "flush", block.OpExtents: "extents"}

	durationMetric = newDescription("request_duration_seconds", "Time from a request's arrival to its release, including the wait for a buffer.", "operation")
	bytesMetric    = newDescription("request_bytes_total", "Bytes in completed requests.", "operation")
	errorsMetric   = newDescription("request_errors_total", "Requests that failed.", "operation")

	// clockOrigin makes time.Since read only the monotonic clock.
	clockOrigin = time.Now()
)

type operationCounters struct {
	buckets                        [bucketCount]atomic.Uint64
	nanoseconds, bytes, errorCount atomic.Uint64
}

type volumeCounters [len(operationNames)]operationCounters

// Recorder measures the requests of a node's volumes. Its zero value is ready for
// use, and any goroutine may call its methods. Volumes have separate counters, so
// that event loops share no cache line, and a scrape exports their sum.
type Recorder struct {
	volumes sync.Map // Volume name to *volumeCounters. A deleted volume stays, so that sums never decrease.
}

// InstrumentDevice returns device, with its requests recorded. The wrapper has only the methods of block.Device.
func (r *Recorder) InstrumentDevice(volumeName string, device block.Device) block.Device {
	counters, _ := r.volumes.LoadOrStore(volumeName, new(volumeCounters))
	return &instrumentedDevice{device, counters.(*volumeCounters)}
}

// instrumentedDevice keeps Request.StartTime negated until Submit, so that
// Release ignores a request that was never submitted.
type instrumentedDevice struct {
	block.Device
	counters *volumeCounters
}

func (d *instrumentedDevice) Admit(request *block.Request) bool {
	request.StartTime = -time.Since(clockOrigin)
	return d.Device.Admit(request)
}

func (d *instrumentedDevice) Submit(request *block.Request) {
	request.StartTime = -request.StartTime
	d.Device.Submit(request)
}

func (d *instrumentedDevice) Release(request *block.Request) {
	if request.StartTime > 0 {
		latency, counters := time.Since(clockOrigin)-request.StartTime, &d.counters[request.Op]
		counters.buckets[min(bits.Len64(uint64(latency/smallestBound)), bucketCount-1)].Add(1)
		counters.nanoseconds.Add(uint64(latency))
		if request.Err != nil {
			counters.errorCount.Add(1)
		} else if request.Op != block.OpFlush {
			counters.bytes.Add(uint64(request.Length))
		}
	}
	d.Device.Release(request)
}

func (r *Recorder) collect(output chan<- prometheus.Metric) {
	for operation, name := range operationNames {
		var buckets [bucketCount]uint64
		var seconds, bytes, errorCount float64
		for _, volume := range r.volumes.Range {
			counters := &volume.(*volumeCounters)[operation]
			for index := range buckets {
				buckets[index] += counters.buckets[index].Load()
			}
			seconds += float64(counters.nanoseconds.Load()) / float64(time.Second)
			bytes += float64(counters.bytes.Load())
			errorCount += float64(counters.errorCount.Load())
		}
		var count uint64
		cumulative := map[float64]uint64{}
		for index, bucket := range buckets[:bucketCount-1] {
			count += bucket
			cumulative[(smallestBound << index).Seconds()] = count
		}
		output <- prometheus.MustNewConstHistogram(durationMetric, count+buckets[bucketCount-1], seconds, cumulative, name)
		output <- prometheus.MustNewConstMetric(bytesMetric, prometheus.CounterValue, bytes, name)
		output <- prometheus.MustNewConstMetric(errorsMetric, prometheus.CounterValue, errorCount, name)
	}
}
