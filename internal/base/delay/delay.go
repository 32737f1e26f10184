// Package delay has the waits of goroutines that poll or retry. Code on an event loop uses package task instead.
package delay

import (
	"context"
	"fmt"
	"time"
)

// Sleep reports whether ctx has outlived duration.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Poll repeats check until it returns nil.
// If timeout passes or ctx ends first, it returns check's last error and the cause.
func Poll(ctx context.Context, interval, timeout time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := check(ctx)
	for ; err != nil; err = check(ctx) {
		if !Sleep(ctx, interval) {
			return fmt.Errorf("%w: %w", err, context.Cause(ctx))
		}
	}
	return nil
}
