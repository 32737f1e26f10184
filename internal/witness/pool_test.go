package witness

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// fakeKV fails failureCount requests, and answers the later ones. If it isUnresponsive, each request times out.
type fakeKV struct {
	clientv3.KV
	failureCount   int
	isUnresponsive bool
}

func (f *fakeKV) Do(ctx context.Context, _ clientv3.Op) (clientv3.OpResponse, error) {
	if f.isUnresponsive {
		<-ctx.Done()
		return clientv3.OpResponse{}, ctx.Err()
	}
	if f.failureCount--; f.failureCount >= 0 {
		return clientv3.OpResponse{}, status.Error(codes.Unavailable, "not ready")
	}
	return clientv3.OpResponse{}, nil
}

func readFromFakes(members ...*fakeKV) (pool *memberPool, hasTimedOut bool, err error) {
	pool = &memberPool{}
	for _, kv := range members {
		pool.members = append(pool.members, &member{kv: kv})
	}
	ctx, cancel := context.WithTimeout(context.Background(), SlowCallTimeout)
	defer cancel()
	_, err = pool.read(ctx, clientv3.OpGet("key"))
	return pool, ctx.Err() != nil, err
}

func TestReadBesideUnresponsiveMemberAsksFailedOnesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, _, err := readFromFakes(&fakeKV{isUnresponsive: true}, &fakeKV{failureCount: 100}, &fakeKV{failureCount: 3})
		require.NoError(t, err)
		require.Same(t, pool.members[2], pool.getPreferred())
	})
}

func TestReadEndsOnceEveryMemberHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, hasTimedOut, err := readFromFakes(&fakeKV{failureCount: 1}, &fakeKV{failureCount: 1})
		require.Len(t, err, 2)
		require.False(t, hasTimedOut)

		_, hasTimedOut, err = readFromFakes(&fakeKV{failureCount: 100}, &fakeKV{isUnresponsive: true})
		require.Len(t, err, 2)
		require.True(t, hasTimedOut)
	})
}
