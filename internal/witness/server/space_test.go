package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"twindisk/internal/control/membership"
)

func TestFullWitnessShrinksItselfAndAcceptsSwaps(t *testing.T) {
	const valueCount, valueBytes = 40, 100 << 10
	w := startWitness(t, 3)
	client := w.dial(w.createPair("pair1"), "pair1")
	w.swap(client, membership.Record{}, firstRecord)
	for range valueCount {
		w.putAsOperator("/twindisk/filler", strings.Repeat("x", valueBytes))
	}
	connection := w.connectAsOperator()
	defer connection.Close()
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}
	w.retryUntilSuccess(func() error { _, err := pb.NewMaintenanceClient(connection).Alarm(t.Context(), alarm); return err })

	second := membership.Record{Term: 2}
	require.Equal(t, second, w.swap(client, firstRecord, second).Record)
	for _, member := range w.members {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			info, err := os.Stat(filepath.Join(member.DataDirectory, "etcd", "member", "snap", "db"))
			require.NoError(t, err)
			require.Less(t, info.Size(), int64(valueCount*valueBytes/2))
		}, testTimeout, pollInterval)
	}
}
