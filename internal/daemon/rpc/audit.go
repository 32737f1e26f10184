package rpc

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"time"

	"twindisk/internal/base/logging"
	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/socket"
)

// connectionKey is the context key of a request's *net.UnixConn or *net.TCPConn.
type connectionKey struct{}

// addCaller is an http.Server.ConnContext that records the connection, which tells who the caller is.
func addCaller(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(ctx context.Context) net.Conn {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	return connection
}

// nameCaller returns a logger whose records say who has made the call of ctx.
func nameCaller(ctx context.Context, logger *slog.Logger) *slog.Logger {
	if caller, isRemote := ctx.Value(callerKey{}).(pki.Caller); isRemote {
		return logger.With("caller", caller.Name, "role", caller.Role, "address", getConnection(ctx).RemoteAddr().String())
	}
	if connection, isSocket := getConnection(ctx).(*net.UnixConn); isSocket {
		if pid, userID, err := socket.GetPeerIDs(connection); err == nil {
			return logger.With("uid", userID, "pid", pid)
		}
	}
	return logger
}

// BeginAudit logs the start of a call, so that a crash during it leaves a record too. finish logs its outcome.
func BeginAudit(ctx context.Context, logger *slog.Logger, method string, argument any) (finish func(err error)) {
	encoded, _ := json.Marshal(argument) // It was decoded from JSON, or holds strings.
	logger, startedAt := nameCaller(ctx, logger.With("command", method, "arguments", string(encoded))), time.Now()
	logger.Log(ctx, logging.LevelAudit, "command started")
	return func(err error) {
		duration := time.Since(startedAt).Round(time.Millisecond)
		switch {
		case errors.Is(err, errAbandoned):
			logger.Log(ctx, logging.LevelAudit, "command interrupted", "duration", duration, "error", err)
		case err != nil:
			logger.Log(ctx, logging.LevelAudit, "command failed", "duration", duration, "error", err)
		default:
			logger.Log(ctx, logging.LevelAudit, "command succeeded", "duration", duration)
		}
	}
}
