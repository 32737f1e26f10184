package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/logging"
)

// readOnlyMethods get no audit records. Every other method does, including run-verify, which repairs.
var readOnlyMethods = map[string]bool{methodGetStatus: true, methodGetStatistics: true, methodListDivergences: true}

// callerKey is the context key of a connection's *unix.Ucred.
type callerKey struct{}

// addCaller is an http.Server.ConnContext that records which process has connected.
func addCaller(ctx context.Context, connection net.Conn) context.Context {
	ctx = context.WithValue(ctx, connectionKey{}, connection)
	if raw, err := connection.(*net.UnixConn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // After a failure, the records name no caller.
			if caller, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				ctx = context.WithValue(ctx, callerKey{}, caller)
			}
		})
	}
	return ctx
}

// BeginAudit logs the start of a call, so that a crash during it leaves a record too. finish logs its outcome.
func BeginAudit(ctx context.Context, logger *slog.Logger, method string, argument any) (finish func(err error)) {
	if readOnlyMethods[method] {
		return func(error) {}
	}
	encoded, _ := json.Marshal(argument) // It was decoded from JSON, or holds strings.
	logger, startedAt := logger.With("command", method, "arguments", string(encoded)), time.Now()
	if caller, isKnown := ctx.Value(callerKey{}).(*unix.Ucred); isKnown {
		logger = logger.With("uid", caller.Uid, "pid", caller.Pid)
	}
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
