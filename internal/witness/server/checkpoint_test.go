package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/membership"
)

func TestPublicationLowersNoCheckpointOfSameDisk(t *testing.T) {
	w := startWitness(t, 1)
	credentials := w.createPair("pair1")
	first, second := w.dial(credentials, "pair1"), w.dial(credentials, "pair1")
	newCheckpoints := func(diskA string, numberA, numberB uint64) [2]membership.Checkpoint {
		return [2]membership.Checkpoint{{Disk: diskA, Number: numberA}, {Disk: "disk-b", Number: numberB}}
	}
	w.retryUntilSuccess(func() error { return first.PublishCheckpoints(newCheckpoints("disk-a", 5, 5)) })
	w.retryUntilSuccess(func() error { return second.PublishCheckpoints(newCheckpoints("disk-a", 9, 6)) })
	for _, step := range []struct{ published, expected [2]membership.Checkpoint }{
		{newCheckpoints("disk-a", 7, 7), newCheckpoints("disk-a", 9, 7)},
		{newCheckpoints("new-disk", 1, 2), newCheckpoints("new-disk", 1, 7)},
	} {
		w.retryUntilSuccess(func() error { return first.PublishCheckpoints(step.published) })
		require.Equal(t, step.expected, w.read(second).Checkpoints)
	}
}
