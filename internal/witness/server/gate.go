package server

import (
	"context"
	"crypto/x509"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"twindisk/internal/platform/pki"
	"twindisk/internal/witness"
)

var (
	errDenied        = status.Error(codes.PermissionDenied, "this certificate may not call this witness method")
	errNoIncarnation = status.Error(codes.Unavailable, "no quorum of the witness members holds the incarnation ID")
)

var (
	responseHeader      = metadata.Pairs(witness.ResponseHeader, "1")
	publishPositionName = witness.PublishPositionMethod.GetFullName()
)

// gate runs before etcd's own authorization. It holds all requests until that is
// enabled, refuses revoked keys and removed pairs, limits pairs to the key-value service and their quota, and registers a pair at its first request.
// It refuses a new member that the configuration lacks, and withholds every response that contains an invalid incarnation ID.
type gate struct {
	// opened is closed once etcd's authorization is on and register is set.
	opened      chan struct{}
	register    func(pair string) error
	incarnation *incarnation
	lists       *accessLists
	quota       quota
	publisher   publisher
	// peerAddresses lists the members in the configuration. No other member could ever start.
	peerAddresses []string

	registeredPairs sync.Map
	registrations   singleflight.Group
}

func (g *gate) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := g.admitRequest(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	pair, isPair := pki.ParsePairCommonName(getCertificate(ctx).Subject.CommonName)
	if isPair && info.FullMethod != publishPositionName {
		if err := g.quota.admitRequest(pair, request, time.Now()); err != nil {
			return nil, err
		}
	}
	if addition, isAddition := request.(*pb.MemberAddRequest); isAddition {
		if err := g.admitMember(addition.GetPeerURLs()); err != nil {
			return nil, err
		}
	}
	if err := grpc.SetHeader(ctx, responseHeader); err != nil {
		return nil, err
	}
	response, err := handler(ctx, request)
	if reply, hasHeader := response.(interface{ GetHeader() *pb.ResponseHeader }); hasHeader && err == nil {
		g.incarnation.region.raiseRevision(reply.GetHeader().GetRevision())
	}
	if transaction, isTransaction := response.(*pb.TxnResponse); isTransaction && err == nil {
		// The check follows the transaction, so no member with a backup for a disk had started before that.
		if id, isRead := findIncarnationID(transaction); isRead && !g.incarnation.isValid(ctx, id) {
			return nil, errNoIncarnation
		}
	}
	return response, err
}

func (g *gate) admitMember(peerURLs []string) error {
	for _, peerURL := range peerURLs {
		if address := strings.TrimPrefix(peerURL, "https://"); !slices.Contains(g.peerAddresses, address) {
			return status.Errorf(witness.UnknownMemberCode, "%q is no peer_address in witness.toml, expected one of %s", address, strings.Join(g.peerAddresses, ", "))
		}
	}
	return nil
}

func findIncarnationID(transaction *pb.TxnResponse) (id string, isRead bool) {
	for _, result := range transaction.GetResponses() {
		for _, entry := range result.GetResponseRange().GetKvs() {
			if string(entry.Key) == witness.IncarnationKey {
				return string(entry.Value), true
			}
		}
	}
	return "", false
}

func (g *gate) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := g.admitRequest(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	ctx, stop := g.lists.revoked.WatchCertificate(stream.Context(), getCertificate(stream.Context()))
	defer stop()
	return handler(service, revocableStream{stream, ctx})
}

// revocableStream ends when its caller's key is revoked.
type revocableStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s revocableStream) Context() context.Context { return s.ctx }

func (g *gate) admitRequest(ctx context.Context, method string) error {
	select {
	case <-g.opened:
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	certificate := getCertificate(ctx)
	if err := g.lists.revoked.CheckCertificate(certificate); err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	commonName := certificate.Subject.CommonName
	if commonName == pki.OperatorCommonName {
		return nil
	}
	pair, isPair := pki.ParsePairCommonName(commonName)
	if !isPair || !strings.HasPrefix(method, "/etcdserverpb.KV/") && method != publishPositionName {
		return errDenied
	}
	if g.lists.removals.Load().IsRemoved(pair) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	if _, isRegistered := g.registeredPairs.Load(pair); isRegistered {
		return nil
	}
	// The registration continues if this request times out, so that a later one succeeds.
	done := g.registrations.DoChan(pair, func() (any, error) {
		if err := g.register(pair); err != nil {
			slog.Warn("pair registration failed", "error", err)
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		g.registeredPairs.Store(pair, true)
		return nil, nil
	})
	select {
	case result := <-done:
		return result.Err
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// getCertificate returns the caller's verified certificate, or an empty one.
func getCertificate(ctx context.Context) *x509.Certificate {
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(credentials.TLSInfo); ok && len(info.State.VerifiedChains) > 0 {
			return info.State.VerifiedChains[0][0]
		}
	}
	return &x509.Certificate{}
}
