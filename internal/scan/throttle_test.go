package scan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const size, cost, now = 300_000, 1100 * time.Microsecond, time.Hour

func TestThrottleStartsSlowlyAfterPause(t *testing.T) {
	var throttle Throttle
	for _, step := range []struct{ elapsed, expected time.Duration }{
		{0, maxSlowdown * cost}, {rampDuration / 2, maxSlowdown / 2 * cost}, {rampDuration, cost}, {time.Minute, maxSlowdown * cost},
	} {
		first := throttle.reserve(size, now+step.elapsed)
		require.Equal(t, step.expected, throttle.reserve(size, now+step.elapsed)-first, "after %v", step.elapsed)
	}
}

func TestThrottleSpacesChunksByCostAndBacklog(t *testing.T) {
	for backlog, expected := range map[time.Duration]time.Duration{
		0: cost, backlogLimit: cost, 3 * backlogLimit: 3 * cost, time.Minute: maxSlowdown * cost,
	} {
		throttle := Throttle{nextDueAt: now - rampDuration}
		throttle.addBacklog(backlog)
		first := throttle.reserve(size, now)
		require.Equal(t, now-timerSlack, first, "idle time earns no credit beyond timerSlack")
		require.Equal(t, expected, throttle.reserve(size, now)-first, "backlog %v", backlog)
	}
}

func TestScansShareTheChunksInFlight(t *testing.T) {
	for scanCount, expected := range map[int]int{1: maxDepth, totalDepth / 4: 4, 2 * totalDepth: minDepth} {
		var throttle Throttle
		throttle.addScans(scanCount)
		require.Equal(t, expected, throttle.getDepth(), "%d scans", scanCount)
	}
}
