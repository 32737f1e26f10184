package node

import (
	"context"
	"time"

	"twindisk/internal/base/cpu"
)

// sleep reports whether ctx has outlived delay.
func sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

// awaitTick is sleep until the next multiple of interval, so that the periodic checks of an idle node share one wake-up.
func awaitTick(ctx context.Context, interval time.Duration) bool {
	return sleep(ctx, interval-cpu.ReadClock()%interval)
}
