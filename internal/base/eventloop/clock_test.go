package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockCountsSuspensionButNotWallClockSteps(t *testing.T) {
	wall, monotonic, bootTime := 1000*time.Hour, time.Second, time.Hour
	clock := bootClock{
		readBootTime: func() time.Duration { return bootTime },
		readClocks:   func() (time.Duration, time.Duration) { return wall, monotonic },
	}
	for _, step := range []struct{ running, suspended, wallStep time.Duration }{
		{}, {running: time.Microsecond}, {suspended: 5 * time.Second}, {wallStep: -time.Hour}, {wallStep: time.Minute},
		{running: calibrationInterval, suspended: time.Second, wallStep: -time.Second},
	} {
		monotonic += step.running
		bootTime += step.running + step.suspended
		wall += step.running + step.suspended + step.wallStep
		require.Equal(t, bootTime, clock.read(), "%+v", step)
	}
}

func TestNowMatchesTheKernel(t *testing.T) {
	before := systemClock.readBootTime()
	now := newLoops(t, 1)[0].Now()
	require.GreaterOrEqual(t, now, before-maxClockSkew)
	require.LessOrEqual(t, now, systemClock.readBootTime())
}
