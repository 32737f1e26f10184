package throttle

import "time"

// bucket is a token bucket that may go into debt, so that a request of any cost can pass. A rate of 0 is unlimited.
type bucket struct{ rate, capacity, tokens float64 }

// setRate keeps a debt at the same duration, so that lowering the rate never stops the volume for long.
func (b *bucket) setRate(rate int64, burstSeconds float64) {
	if b.tokens < 0 && float64(rate) < b.rate {
		b.tokens *= float64(rate) / b.rate
	}
	b.rate, b.capacity = float64(rate), float64(rate)*burstSeconds
	b.tokens = min(b.tokens, b.capacity)
}

func (b *bucket) refill(elapsed time.Duration) {
	b.tokens = min(b.tokens+b.rate*elapsed.Seconds(), b.capacity)
}

func (b *bucket) charge(cost int64) {
	if b.rate > 0 {
		b.tokens -= float64(cost)
	}
}

// getDelay returns the time until the debt is repaid.
func (b *bucket) getDelay() time.Duration {
	if b.tokens >= 0 {
		return 0
	}
	return time.Duration(-b.tokens / b.rate * float64(time.Second))
}
