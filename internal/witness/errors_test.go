package witness

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestPoolErrorNamesEachCauseOnce(t *testing.T) {
	newConnectionError := func(text string) error {
		return status.Errorf(codes.Unavailable, "connection error: desc = %q", "transport: "+text)
	}
	err := poolError{
		memberError{"w3:1", context.DeadlineExceeded},
		memberError{"w2:1", newConnectionError("authentication handshake failed: tls: failed to verify certificate: x509: certificate has expired or is not yet valid")},
		memberError{"w1:1", newConnectionError("Error while dialing: dial tcp 192.0.2.1:1: i/o timeout")},
		memberError{"w4:1", newConnectionError("authentication handshake failed: EOF")},
		memberError{"w5:1", rpctypes.ErrPermissionDenied},
	}
	require.EqualError(t, err, "cannot read from the witness at w1:1, w3:1 (no answer in time) or w2:1 (its certificate has expired)"+
		" or w4:1 (EOF) or w5:1 (etcdserver: permission denied)")
	require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
}
