package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const tickInterval = 100 * time.Millisecond

// measureForMinute calls step before each measurement, and returns the worst results.
func measureForMinute(meters []*StallMeter, step func()) (worst Stall) {
	var monitor StallMonitor
	for now := time.Hour; now < time.Hour+time.Minute; now += tickInterval {
		step()
		stall := monitor.Measure(now, meters)
		worst = Stall{Duration: max(worst.Duration, stall.Duration), OldestAge: max(worst.OldestAge, stall.OldestAge), IsBusy: worst.IsBusy || stall.IsBusy}
	}
	return worst
}

// 40 volumes keep 32 operations each in one FIFO queue, of which the disk completes 100 a second.
func TestDeepQueueOnSlowDiskIsNoStall(t *testing.T) {
	type operation struct {
		meter *StallMeter
		token uint32
	}
	var meters []*StallMeter
	var queue []operation
	for range 40 {
		meter := &StallMeter{}
		meters = append(meters, meter)
		for range 32 {
			queue = append(queue, operation{meter, meter.Begin()})
		}
	}
	worst := measureForMinute(meters, func() {
		for _, done := range queue[:10] {
			done.meter.End(done.token)
			queue = append(queue[1:], operation{done.meter, done.meter.Begin()})
		}
	})
	require.Greater(t, worst.OldestAge, 12*time.Second)
	require.Less(t, worst.Duration, time.Second)
}

func TestOperationsThatPassAHungOneAreNoProgress(t *testing.T) {
	meters := []*StallMeter{{}, {}}
	meters[0].Begin()
	tokens := []uint32{meters[0].Begin(), meters[1].Begin()}
	worst := measureForMinute(meters, func() {
		for index, meter := range meters {
			meter.End(tokens[index])
			tokens[index] = meter.Begin()
		}
	})
	require.Greater(t, worst.Duration, 59*time.Second)
}

func TestStepsAreProgressOnlyOfTheirOwnMeter(t *testing.T) {
	zeroing, hung := &StallMeter{}, &StallMeter{}
	token := zeroing.Begin()
	step := func() { zeroing.RecordProgress(token) }
	require.Equal(t, Stall{IsBusy: true}, measureForMinute([]*StallMeter{zeroing}, step))
	hung.Begin()
	require.Greater(t, measureForMinute([]*StallMeter{zeroing, hung}, step).Duration, 59*time.Second)
}
