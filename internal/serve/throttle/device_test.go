package throttle

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

// simulatedClock runs timers only inside advance. Each is late by timerDelay.
type simulatedClock struct {
	now, timerDelay time.Duration
	timers          []timer
}

type timer struct {
	deadline time.Duration
	callback func()
}

func (c *simulatedClock) GetTurnTime() time.Duration { return c.now }

func (c *simulatedClock) After(delay time.Duration, callback func()) {
	c.timers = append(c.timers, timer{c.now + delay + c.timerDelay, callback})
	slices.SortStableFunc(c.timers, func(a, b timer) int { return int(a.deadline - b.deadline) })
}

func (c *simulatedClock) advance(duration time.Duration) {
	end := c.now + duration
	for len(c.timers) > 0 && c.timers[0].deadline <= end {
		next := c.timers[0]
		c.timers, c.now = c.timers[1:], next.deadline
		next.callback()
	}
	c.now = end
}

// countingDevice admits every request.
type countingDevice struct{ admittedCount, releasedCount int }

func (*countingDevice) Size() int64                 { return 1 << 30 }
func (d *countingDevice) Admit(*block.Request) bool { d.admittedCount++; return true }
func (*countingDevice) Submit(*block.Request)       {}
func (d *countingDevice) Release(*block.Request)    { d.releasedCount++ }

type fixture struct {
	*Device
	clock   simulatedClock
	backend countingDevice
}

func newFixture(limits admin.Limits) *fixture {
	f := &fixture{clock: simulatedClock{now: time.Hour}}
	f.Device = NewDevice(&f.backend, &f.clock)
	f.SetLimits(limits)
	return f
}

// startQueue repeats request as fast as it is admitted, and returns its count of completions.
func (f *fixture) startQueue(request block.Request) *int {
	var count int
	request.OnAdmit = func() {
		for isAdmitted := true; isAdmitted && count < 1e7; isAdmitted = f.Admit(&request) {
			f.Submit(&request)
			f.Release(&request)
			count++
		}
	}
	if f.Admit(&request) {
		request.OnAdmit()
	}
	return &count
}

var smallWrite = block.Request{Op: block.OpWrite, Length: block.Size}

func TestRateMatchesLimit(t *testing.T) {
	for name, test := range map[string]struct {
		iops, bandwidth int64
		request         block.Request
		expectedRate    float64
	}{
		"minimum IOPS":         {10, 0, smallWrite, 10},
		"high IOPS":            {200_000, 0, smallWrite, 200_000},
		"bandwidth":            {0, 1 << 20, block.Request{Op: block.OpRead, Length: 128 << 10}, 8},
		"IOPS is lower":        {100, 1 << 20, smallWrite, 100},
		"bandwidth is lower":   {1000, 1 << 20, smallWrite, 256},
		"flush":                {100, 1 << 20, block.Request{Op: block.OpFlush}, 100},
		"discard has no bytes": {100, 1 << 20, block.Request{Op: block.OpZero, Length: 8 << 20}, 100},
		"zeroing has bytes":    {100, 80 << 20, block.Request{Op: block.OpZero, KeepAllocated: true, Length: 8 << 20}, 10},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(admin.Limits{IOPS: test.iops, Bandwidth: test.bandwidth, BurstSeconds: admin.MinBurst.Seconds()})
			f.clock.timerDelay = 20 * time.Millisecond
			count := f.startQueue(test.request)
			f.clock.advance(20 * time.Second)
			require.InEpsilon(t, 20*test.expectedRate, *count, 0.01)
			require.Equal(t, 20*time.Second, f.GetThrottledTime())
		})
	}
}

func TestQueuesShareTheLimitEqually(t *testing.T) {
	f := newFixture(admin.Limits{IOPS: 100, BurstSeconds: 1})
	first, second := f.startQueue(smallWrite), f.startQueue(smallWrite)
	f.clock.advance(10 * time.Second)
	require.InDelta(t, 500, *first, 2)
	require.InDelta(t, 500, *second, 2)
}

func TestIdleVolumeSavesUpOnlyItsBurst(t *testing.T) {
	f := newFixture(admin.Limits{IOPS: 100, BurstSeconds: 3})
	f.clock.advance(time.Minute)
	require.InDelta(t, 300, *f.startQueue(smallWrite), 1)
	require.Zero(t, f.GetThrottledTime())
}

func TestChangeAppliesToWaitingRequests(t *testing.T) {
	f := newFixture(admin.Limits{Bandwidth: 1 << 20, BurstSeconds: 1})
	count := f.startQueue(block.Request{Op: block.OpZero, KeepAllocated: true, Length: 64 << 20})
	f.SetLimits(admin.Limits{Bandwidth: 64 << 20, BurstSeconds: 1})
	f.clock.advance(1500 * time.Millisecond)
	require.Equal(t, 1, *count)

	// The remaining half of the second request takes 32 s at the new rate.
	f.SetLimits(admin.Limits{Bandwidth: 1 << 20, BurstSeconds: 1})
	f.clock.advance(31 * time.Second)
	require.Equal(t, 1, *count)
	f.clock.advance(2 * time.Second)
	require.Equal(t, 2, *count)
}

func TestLargeZeroingWaitsInsteadOfOtherRequests(t *testing.T) {
	const stepDuration = time.Second / 80 // block.MaxChunkSize at 10 MiB/s.
	f := newFixture(admin.Limits{Bandwidth: 10 << 20, BurstSeconds: 1})
	isZeroingAdmitted := false
	zeroing := block.Request{Op: block.OpZero, KeepAllocated: true, Length: 400 << 20}
	zeroing.OnAdmit = func() { isZeroingAdmitted = true }
	require.False(t, f.Admit(&zeroing))

	// A read waits for two steps at most, both while the zeroing waits and afterwards.
	for second := range 42 {
		require.Equal(t, second > 40, isZeroingAdmitted, "after %d s", second)
		isReadAdmitted := false
		read := block.Request{Op: block.OpRead, Length: block.Size, OnAdmit: func() { isReadAdmitted = true }}
		isReadAdmitted = f.Admit(&read)
		f.clock.advance(2*stepDuration + minDelay)
		require.True(t, isReadAdmitted, "after %d s", second)
		f.clock.advance(time.Second - 2*stepDuration - minDelay)
	}
}

func TestWaitingRequestIsUnknownToTheBackend(t *testing.T) {
	f := newFixture(admin.Limits{IOPS: 10, BurstSeconds: 1})
	var admittedIndexes []int
	requests := make([]block.Request, 4)
	for index := range requests {
		requests[index].OnAdmit = func() { admittedIndexes = append(admittedIndexes, index) }
		require.Equal(t, index == 0, f.Admit(&requests[index]))
	}
	f.Release(&requests[2])
	require.Equal(t, countingDevice{admittedCount: 1}, f.backend)

	f.SetLimits(admin.Limits{})
	f.clock.advance(time.Second)
	require.Equal(t, []int{1, 3}, admittedIndexes)
	require.Nil(t, f.limiter)
}
