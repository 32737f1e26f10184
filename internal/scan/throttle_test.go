package scan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottleSpacesChunksByCostAndBacklog(t *testing.T) {
	const size, cost, now = 200_000, 1150 * time.Microsecond, time.Hour
	for backlog, expected := range map[time.Duration]time.Duration{
		0: cost, backlogLimit: cost, 3 * backlogLimit: 3 * cost, time.Minute: maxSlowdown * cost,
	} {
		var throttle Throttle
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
