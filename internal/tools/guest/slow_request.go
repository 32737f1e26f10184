package guest

import "time"

// maxSlowRequestCount bounds the slow requests that one event loop lists.
const maxSlowRequestCount = 10000

// SlowRequest is a request that exceeded --slow-threshold. Its times are those of CLOCK_MONOTONIC in
// nanoseconds, so that they match a trace of `perf record --clockid monotonic`.
type SlowRequest struct {
	Volume    string        `json:"volume"`
	Op        string        `json:"op"`
	Length    int           `json:"length"`
	Scheduled time.Duration `json:"scheduled_ns"`
	Submitted time.Duration `json:"submitted_ns"`
	Completed time.Duration `json:"completed_ns"`
}

func (op *operation) recordIfSlow(now time.Duration) {
	threshold, loop := op.vm.config.SlowThreshold, op.vm.loop
	isSlow := threshold > 0 && now-op.scheduled > threshold && !op.isSweep && loop.window.isMeasured(op.scheduled)
	if isSlow && len(loop.summary.SlowRequests) < maxSlowRequestCount {
		loop.summary.SlowRequests = append(loop.summary.SlowRequests, SlowRequest{
			Volume: op.vm.name, Op: op.Op.String(), Length: len(op.Data), Scheduled: op.scheduled, Submitted: op.submitted, Completed: now,
		})
	}
}
