package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"twindisk/internal/control/admin"
	"twindisk/internal/platform/connlimit"
	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/socket"
)

// This file admits the callers that use TCP.

const (
	// maxPendingConnections bounds the connections that have yet to send a request's header.
	maxPendingConnections = 128
	// maxCallsPerRole keeps one role from exhausting the node's memory, or excluding another role.
	maxCallsPerRole = 64
)

// ListenTLS also serves at address, with the node's credentials in files. A call is cancelled once revoked lists its key.
func (s *Server) ListenTLS(address string, files pki.Files, revoked *pki.RevocationList) error {
	config, err := pki.NewControlServerConfig(files)
	if err != nil {
		return err
	}
	listener, err := (&net.ListenConfig{Control: socket.AllowMissingAddress}).Listen(context.Background(), "tcp", address)
	if err != nil {
		return fmt.Errorf("control_address: %w", err)
	}
	pending, slots := &connlimit.Set{Limit: maxPendingConnections}, map[pki.Role]chan struct{}{}
	for _, role := range pki.Roles {
		slots[role] = make(chan struct{}, maxCallsPerRole)
	}
	server := newHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		certificate := request.TLS.PeerCertificates[0]
		caller := pki.IdentifyCaller(certificate)
		select {
		case slots[caller.Role] <- struct{}{}:
			defer func() { <-slots[caller.Role] }()
		default:
			writeRefusal(writer, admin.Errorf(admin.Unavailable, "the role %s has %d running calls", caller.Role, maxCallsPerRole))
			return
		}
		connection := getConnection(request.Context())
		pending.Remove(connection)
		defer pending.Add(connection) // net/http may still wait for the rest of a refused request.
		ctx, stop := revoked.WatchCertificate(context.WithValue(request.Context(), callerKey{}, caller), certificate)
		defer stop()
		s.router.ServeHTTP(writer, request.WithContext(ctx))
	}))
	server.ConnState = pending.Track
	server.ErrorLog = slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug) // Anybody can fail a handshake.
	server.SetKeepAlivesEnabled(false)                                             // Only a handshake checks the expiry.
	s.serve(server, tls.NewListener(connlimit.LimitRate(listener), config))
	return nil
}

// callerKey is the context key of a request's pki.Caller. A request on the Unix socket has none.
type callerKey struct{}

// checkRole fails if the caller may not call m with argument. A nil argument checks only the method.
func checkRole(ctx context.Context, m method, argument any) error {
	caller, isRemote := ctx.Value(callerKey{}).(pki.Caller)
	if !isRemote || caller.Role == pki.OperatorRole {
		return nil
	}
	if !caller.Role.Includes(m.role) {
		return admin.Errorf(admin.Forbidden, "%s requires the role %s, and %s has the role %s", m.name, m.role, caller.Name, caller.Role)
	}
	if restricted, isRestricted := argument.(interface{ CheckProvisioning() error }); isRestricted {
		return restricted.CheckProvisioning()
	}
	return nil
}

// NewTLSClient returns a client for the node at address. It does not connect.
func NewTLSClient(address string, config *tls.Config) *Client {
	dialer := &tls.Dialer{NetDialer: &net.Dialer{Timeout: idleTimeout}, Config: config}
	return newClient("control address "+address, func(ctx context.Context) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	})
}
