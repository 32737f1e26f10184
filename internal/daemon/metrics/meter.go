package metrics

import (
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/control/admin"
	"twindisk/internal/serve/throttle"
)

// Meter is a block.Device that counts the requests to one volume. Its counters belong to the volume's
// loop, and its times are those at which the loop's turns start, so they need no atomic operation and no clock.
type Meter struct {
	device     *throttle.Device
	loop       *eventloop.Loop
	statistics admin.VolumeStatistics
}

// Size implements block.Device. Any goroutine may call it.
func (m *Meter) Size() int64 { return m.device.Size() }

// Admit implements block.Device. It keeps Request.StartTime negative until
// Submit, so that Release ignores a request that was never submitted.
func (m *Meter) Admit(request *block.Request) bool {
	m.statistics.InFlightCount++
	request.StartTime = ^m.loop.GetTurnTime()
	return m.device.Admit(request)
}

// Submit implements block.Device.
func (m *Meter) Submit(request *block.Request) {
	request.StartTime = ^request.StartTime
	m.device.Submit(request)
}

// Release implements block.Device.
func (m *Meter) Release(request *block.Request) {
	if m.statistics.InFlightCount--; request.IsAnswered {
		m.recordLatency(block.OpRead, ^request.StartTime)
	} else if request.StartTime >= 0 {
		counters := m.recordLatency(request.Op, request.StartTime)
		if request.Err == nil && request.Op != block.OpFlush {
			counters.Bytes += uint64(request.Length)
		} else if request.Err != nil {
			counters.ErrorCount++
		}
	}
	m.device.Release(request)
}

func (m *Meter) recordLatency(op block.Op, startTime time.Duration) *admin.RequestCounters {
	latency, counters := m.loop.GetTurnTime()-startTime, &m.statistics.Operations[op]
	counters.Buckets[admin.FindLatencyBucket(latency)]++
	counters.LatencySum += uint64(latency)
	return counters
}

// readStatistics runs on the loop.
func (m *Meter) readStatistics() admin.VolumeStatistics {
	statistics := m.statistics
	statistics.SampledAt, statistics.Limits, statistics.ThrottledTime = readWallClock(), m.device.GetLimits(), m.device.GetThrottledTime()
	return statistics
}

var processStart = time.Now()

// readWallClock returns a time that is monotonic within a process, and differs between processes.
func readWallClock() time.Duration {
	return time.Duration(processStart.UnixNano()) + time.Since(processStart)
}
