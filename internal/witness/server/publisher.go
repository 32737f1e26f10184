package server

import (
	"context"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"twindisk/internal/platform/pki"
	"twindisk/internal/witness"
)

// publisher stores the log positions of sole nodes, each in a Raft entry of its own.
type publisher struct {
	server *etcdserver.EtcdServer
	region *resumptionRegion
}

func (p *publisher) publishPosition(ctx context.Context, request witness.PositionRequest) (witness.PositionResponse, error) {
	pair, isPair := pki.ParsePairCommonName(getCertificate(ctx).Subject.CommonName)
	if !isPair {
		return witness.PositionResponse{}, errDenied
	}
	transaction, err := request.BuildTransaction(pair)
	if err != nil {
		return witness.PositionResponse{}, status.Error(codes.InvalidArgument, err.Error())
	}
	response, err := v3rpc.NewKVServer(p.server).Txn(ctx, transaction)
	p.region.raiseRevision(response.GetHeader().GetRevision())
	return witness.PositionResponse{IsStored: response.GetSucceeded()}, err
}
