package witness

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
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

// ServiceName is the gRPC service of each Method.
const ServiceName = "twindisk.Witness"

// Method is the name of a gRPC method whose messages are JSON.
type Method[Request, Response any] string

// PublishPositionMethod is for a pair's nodes.
const PublishPositionMethod Method[PositionRequest, PositionResponse] = "PublishPosition"

// SyncMemberMethod is for the operator. The member adds the request to its removals, and stores them.
const SyncMemberMethod Method[Removals, MemberReport] = "SyncMember"

// GetFullName returns the name that gRPC's interceptors see.
func (m Method[Request, Response]) GetFullName() string { return "/" + ServiceName + "/" + string(m) }

func (m Method[Request, Response]) call(ctx context.Context, target *member, request Request) (Response, error) {
	var response Response
	var output wrapperspb.BytesValue
	input, err := json.Marshal(request)
	if err == nil {
		err = target.connection.Invoke(ctx, m.GetFullName(), wrapperspb.Bytes(input), &output)
	}
	if err == nil {
		err = json.Unmarshal(output.Value, &response)
	}
	return response, target.wrapError(err)
}

// Bind returns the description with which a gRPC server passes the method's requests to handle.
func (m Method[Request, Response]) Bind(handle func(context.Context, Request) (Response, error)) grpc.MethodDesc {
	handleMessage := func(ctx context.Context, input any) (any, error) {
		var request Request
		if err := json.Unmarshal(input.(*wrapperspb.BytesValue).Value, &request); err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		response, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		output, err := json.Marshal(response)
		return wrapperspb.Bytes(output), err
	}
	info := &grpc.UnaryServerInfo{FullMethod: m.GetFullName()}
	return grpc.MethodDesc{
		MethodName: string(m),
		Handler: func(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			var input wrapperspb.BytesValue
			if err := decode(&input); err != nil {
				return nil, err
			}
			return intercept(ctx, &input, info, handleMessage)
		},
	}
}
