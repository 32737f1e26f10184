package backup

import (
	"context"

	"golang.org/x/time/rate"

	"twindisk/internal/control/admin"
)

// meterInterval is the number of bytes between two reports. It exceeds the largest read of a file.
const meterInterval = 1 << 20

// Pace limits and reports the steps of a command.
type Pace struct {
	// Rate is in bytes per second. 0 means no limit.
	Rate int64
	// StartStep returns the function that receives the progress of a step.
	StartStep func(description string) func(admin.Progress)
}

// meter counts the bytes of one step. It fails once its context has ended.
type meter struct {
	ctx        context.Context
	limiter    *rate.Limiter
	progress   admin.Progress
	onProgress func(admin.Progress)
	// reportedBytes is the progress that onProgress and limiter have seen.
	reportedBytes int64
}

func (p Pace) startMeter(ctx context.Context, description string, totalBytes int64) *meter {
	limiter := rate.NewLimiter(rate.Inf, 2*meterInterval)
	if p.Rate > 0 {
		limiter.SetLimit(rate.Limit(p.Rate))
	}
	return &meter{ctx, limiter, admin.Progress{Total: totalBytes}, p.StartStep(description), 0}
}

// Write counts data. It waits for the rate only once in each interval, because a sleep costs more than a cluster.
func (m *meter) Write(data []byte) (int, error) {
	m.progress.Done += int64(len(data))
	if m.progress.Done-m.reportedBytes < meterInterval && m.progress.Done != m.progress.Total {
		return len(data), nil
	}
	m.onProgress(m.progress)
	err := m.limiter.WaitN(m.ctx, int(m.progress.Done-m.reportedBytes))
	m.reportedBytes = m.progress.Done
	return len(data), err
}
