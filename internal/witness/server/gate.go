package server

import (
	"context"
	"log/slog"
	"strings"
	"sync"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"twindisk/internal/pki"
)

var errDenied = status.Error(codes.PermissionDenied, "this certificate may not call this witness method")

// gate runs before etcd's own authorization. It holds all requests until that is
// enabled, limits pairs to the key-value service, and registers a pair at its first request.
type gate struct {
	// opened is closed once etcd's authorization is on and register is set.
	opened   chan struct{}
	register func(pair string) error

	registeredPairs sync.Map
	registrations   singleflight.Group
}

func (g *gate) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := g.admitRequest(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

func (g *gate) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := g.admitRequest(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	return handler(service, stream)
}

func (g *gate) admitRequest(ctx context.Context, method string) error {
	select {
	case <-g.opened:
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	commonName := getCommonName(ctx)
	if commonName == pki.OperatorCommonName {
		return nil
	}
	pair, isPair := pki.ParsePairCommonName(commonName)
	if !isPair || !strings.HasPrefix(method, "/etcdserverpb.KV/") {
		return errDenied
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

// getCommonName returns the name in the caller's verified certificate, or "".
func getCommonName(ctx context.Context) string {
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(credentials.TLSInfo); ok && len(info.State.VerifiedChains) > 0 {
			return info.State.VerifiedChains[0][0].Subject.CommonName
		}
	}
	return ""
}
