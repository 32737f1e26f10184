package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
)

// slowWitness fails its first timeoutCount reads.
type slowWitness struct {
	membership.Witness
	timeoutCount, readCount int
}

func (w *slowWitness) Read() (membership.Snapshot, error) {
	if w.readCount++; w.readCount <= w.timeoutCount {
		return membership.Snapshot{}, context.DeadlineExceeded
	}
	return membership.Snapshot{Incarnation: "current"}, nil
}

func TestWitnessReadOfOfflineCommandIsRepeatedOnce(t *testing.T) {
	for timeoutCount, expectedError := range []error{nil, nil, context.DeadlineExceeded} {
		slow := &slowWitness{timeoutCount: timeoutCount}
		snapshot, err := retryingWitness{slow}.Read()
		require.ErrorIs(t, err, expectedError)
		require.Equal(t, err == nil, snapshot.Incarnation == "current")
		require.Equal(t, min(timeoutCount+1, 2), slow.readCount)
	}
}
