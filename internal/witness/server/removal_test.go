package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestFullWitnessProvesNoSilence(t *testing.T) {
	w := startWitness(t, 1)
	w.read(w.dial(w.createPair("pair1"), "pair1"))
	operator := w.dialOperator()
	checkSilence := func() error { return operator.CheckSilence(t.Context(), "pair1", time.Millisecond) }
	w.retryUntilSuccess(checkSilence)

	connection := w.connectAsOperator()
	defer connection.Close()
	_, err := pb.NewMaintenanceClient(connection).Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
	require.NoError(t, err)
	require.ErrorContains(t, checkSilence(), "reclaim-space")

	require.NoError(t, operator.ReclaimSpace(t.Context()))
	w.retryUntilSuccess(checkSilence)
}
