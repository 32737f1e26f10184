package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func newPut(pair, key string, sizeBytes int) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte("/twindisk/pairs/" + pair + "/" + key), Value: make([]byte, sizeBytes)}
}

func wrapInTransaction(operation *pb.RequestOp) *pb.TxnRequest {
	return &pb.TxnRequest{Failure: []*pb.RequestOp{operation}}
}

func TestQuotaLimitsOnlyTheAccountThatExceedsIt(t *testing.T) {
	const sizeBytes = quotaBurstBytes * 2 / 3
	var q quota
	now, report := time.Unix(1, 0), newPut("pair1", "status/a", sizeBytes)
	require.NoError(t, q.admitRequest("pair1", report, now))
	err := q.admitRequest("pair1", wrapInTransaction(&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: report}}), now)
	require.Equal(t, codes.ResourceExhausted, status.Code(err), err)

	require.NoError(t, q.admitRequest("pair1", &pb.RangeRequest{}, now))
	require.NoError(t, q.admitRequest("pair1", newPut("pair1", "state/record", sizeBytes), now))
	require.NoError(t, q.admitRequest("pair2", newPut("pair2", "status/a", sizeBytes), now))
	require.NoError(t, q.admitRequest("pair1", report, now.Add(time.Minute)))
}

func TestQuotaRefusesWhatNoNodeSends(t *testing.T) {
	repeatedPut := newPut("pair1", "status/a", 0)
	repeatedPut.IgnoreValue = true
	for name, request := range map[string]any{
		"unknown key":        newPut("pair1", "status/c", 1),
		"operator's key":     newPut("pair1", "registered", 1),
		"previous value":     repeatedPut,
		"invalid record":     &pb.PutRequest{Key: repeatedPut.Key, Value: []byte(`{"version":3,"value":{"term":1},"crc32c":"0"}`)},
		"deletion":           &pb.DeleteRangeRequest{},
		"compaction":         &pb.CompactionRequest{},
		"nested transaction": wrapInTransaction(&pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{}}}),
	} {
		require.Equal(t, codes.PermissionDenied, status.Code(new(quota).admitRequest("pair1", request, time.Time{})), name)
	}
}

func TestQuotaCountsComparisons(t *testing.T) {
	var q quota
	transaction := wrapInTransaction(&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: newPut("pair1", "state/lease", 1)}})
	transaction.Compare = []*pb.Compare{{TargetUnion: &pb.Compare_Value{Value: make([]byte, quotaBurstBytes*2/3)}}}
	require.NoError(t, q.admitRequest("pair1", transaction, time.Unix(1, 0)))
	require.Equal(t, codes.ResourceExhausted, status.Code(q.admitRequest("pair1", transaction, time.Unix(1, 0))))
}
