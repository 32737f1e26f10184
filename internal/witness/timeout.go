package witness

import (
	"context"
	"sync/atomic"
	"time"

	"twindisk/internal/control/membership"
)

const (
	// CallTimeout bounds a request to a witness that has been quick,
	// so that a request to a member that has died is soon repeated.
	CallTimeout = time.Second
	// SlowCallTimeout bounds any other request. The lease must last for its own reply and the next,
	// so a later reply could not sustain it.
	SlowCallTimeout = membership.WitnessLeaseDuration / 2
)

// requestTimer chooses the timeout for one kind of request. Any goroutine may use it. The zero value is ready.
type requestTimer struct{ isSlow atomic.Bool }

// run returns the result of request, whose context ends at the timeout.
func (r *requestTimer) run(request func(ctx context.Context) error) error {
	timeout := CallTimeout
	if r.isSlow.Load() {
		timeout = SlowCallTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	startedAt := time.Now()
	err := request(ctx)
	isSlow := time.Since(startedAt) > CallTimeout/2
	if err == nil || isSlow { // A quick failure says nothing about the speed of a reply.
		r.isSlow.Store(isSlow)
	}
	return err
}
