package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestActivityExpiresAfterTwoIntervals(t *testing.T) {
	var activity Activity
	require.False(t, activity.IsRecent())
	activity.Record()
	for _, expected := range [][2]bool{{true, true}, {false, true}, {false, false}, {false, false}} {
		require.Equal(t, expected, [2]bool{activity.IsCurrent(), activity.IsRecent()})
		activity.Age()
	}
}
