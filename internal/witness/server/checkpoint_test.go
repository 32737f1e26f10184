package server_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"twindisk/internal/control/membership"
	"twindisk/internal/witness"
)

func isTimeoutOrUnavailable(err error) bool {
	code := status.Code(err)
	if etcdError := (rpctypes.EtcdError{}); errors.As(err, &etcdError) {
		code = etcdError.Code()
	}
	return errors.Is(err, context.DeadlineExceeded) || code == codes.DeadlineExceeded || code == codes.Unavailable
}

// publishCheckpoints repeats only the failures that a slow member causes. Any other error fails the test at once.
func (w *testWitness) publishCheckpoints(client *witness.Client, checkpoints [2]membership.Checkpoint) {
	w.Helper()
	w.retryUntilSuccess(func() error {
		err := client.PublishCheckpoints(checkpoints)
		if !isTimeoutOrUnavailable(err) {
			require.NoError(w, err)
		}
		return err
	})
}

func TestPublicationLowersNoCheckpointOfSameDisk(t *testing.T) {
	w := startWitness(t, 1)
	credentials := w.createPair("pair1")
	first, second := w.dial(credentials, "pair1"), w.dial(credentials, "pair1")
	newCheckpoints := func(diskA string, numberA, numberB uint64) [2]membership.Checkpoint {
		return [2]membership.Checkpoint{{Disk: diskA, Number: numberA}, {Disk: "disk-b", Number: numberB}}
	}
	w.publishCheckpoints(first, newCheckpoints("disk-a", 5, 5))
	w.publishCheckpoints(second, newCheckpoints("disk-a", 9, 6))
	for _, step := range []struct{ published, expected [2]membership.Checkpoint }{
		{newCheckpoints("disk-a", 7, 7), newCheckpoints("disk-a", 9, 7)},
		{newCheckpoints("new-disk", 1, 2), newCheckpoints("new-disk", 1, 7)},
	} {
		w.publishCheckpoints(first, step.published)
		require.Equal(t, step.expected, w.read(second).Checkpoints)
	}
}
