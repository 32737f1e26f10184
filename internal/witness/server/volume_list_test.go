package server_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
)

func TestLargestVolumeListIsPublished(t *testing.T) {
	w := startWitness(t, 1)
	client, operator := w.dial(w.createPair("pair1"), "pair1"), w.dialOperator()
	var status admin.Status
	for index := range metadata.MaxVolumeCount {
		status.Volumes = append(status.Volumes, admin.Volume{VolumeSpec: admin.VolumeSpec{Name: fmt.Sprintf("%048d", index), Size: metadata.MaxVolumeSize}})
	}
	w.retryUntilSuccess(func() error { return client.PublishStatus(status) })
	entries, err := operator.ListPairs(t.Context())
	require.NoError(t, err)
	require.Len(t, entries[0].Volumes[status.Node], metadata.MaxVolumeCount)
}
