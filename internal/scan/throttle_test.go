package scan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottleSpacesChunksOnlyWhileGuestsAreActive(t *testing.T) {
	const size, now = 300_000, time.Hour
	var throttle Throttle
	require.Equal(t, now, throttle.reserve(size, false, now))
	first := throttle.reserve(size, true, now)
	// A scan of a volume without a guest yields too.
	require.Equal(t, first+1100*time.Microsecond, throttle.reserve(size, false, now))
	require.Equal(t, now+guestQuietPeriod, throttle.reserve(size, false, now+guestQuietPeriod))
}
