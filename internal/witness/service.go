package witness

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// This file defines what a witness member adds to etcd's API.

// ResponseHeader is in each response of a witness member. Plain etcd lacks it, and keeps its incarnation ID through
// a restore, which would let an excluded node take over.
const ResponseHeader = "twindisk-witness"

var errNoWitness = status.Error(codes.Unimplemented,
	"it is no twindisk witness of release 0.5.0 or later: upgrade it, or replace an external etcd cluster")

// requireWitness fails each call whose response lacks ResponseHeader.
func requireWitness(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	var header metadata.MD
	err := invoke(ctx, method, request, response, connection, append(options, grpc.Header(&header))...)
	if err == nil && header[ResponseHeader] == nil {
		return errNoWitness
	}
	return err
}
