package rpc

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/rpc/rpctest"
)

func startServer(t *testing.T, intercept func(context.Context, string, progressFunc) error) (*Server, *Client) {
	path := filepath.Join(t.TempDir(), "s")
	server, err := Listen(path, &rpctest.Service{Intercept: intercept})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server, NewClient(path)
}

func TestSocketIsPrivateAndExclusive(t *testing.T) {
	_, client := startServer(t, nil)
	info, err := os.Stat(client.socketPath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	_, err = Listen(client.socketPath, &rpctest.Service{})
	require.ErrorContains(t, err, "in use")
}

func TestServiceErrorKeepsItsText(t *testing.T) {
	_, client := startServer(t, func(context.Context, string, progressFunc) error { return errors.New("not in sync") })
	require.EqualError(t, client.Switchover(t.Context(), admin.RestartVMs), "not in sync")
}

func TestProgressAndCancellation(t *testing.T) {
	cancelled := make(chan struct{})
	_, client := startServer(t, func(ctx context.Context, _ string, progress progressFunc) error {
		progress(admin.Progress{Done: 1, Total: 2})
		<-ctx.Done()
		close(cancelled)
		return ctx.Err()
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := client.RunVerify(ctx, admin.Scope{}, func(progress admin.Progress) {
		require.Equal(t, admin.Progress{Done: 1, Total: 2}, progress)
		cancel()
	})
	require.ErrorIs(t, err, context.Canceled)
	<-cancelled
}

func TestCloseEndsRunningCalls(t *testing.T) {
	started, result := make(chan struct{}), make(chan error)
	server, client := startServer(t, func(ctx context.Context, _ string, _ progressFunc) error {
		close(started)
		<-ctx.Done()
		return ctx.Err()
	})
	go func() { result <- client.Switchover(t.Context(), admin.RestartVMs) }()
	<-started
	require.NoError(t, server.Close())
	require.ErrorContains(t, <-result, "shutting down")
	require.ErrorIs(t, client.Switchover(t.Context(), admin.RestartVMs), ErrNotRunning)
}

func TestLongCallOutlastsIdleTimeout(t *testing.T) {
	t.Parallel()
	_, client := startServer(t, func(ctx context.Context, _ string, _ progressFunc) error {
		time.Sleep(idleTimeout + time.Second)
		return ctx.Err()
	})
	require.NoError(t, client.Switchover(t.Context(), admin.RestartVMs))
}

func TestStoppedNodeIsUnresponsive(t *testing.T) {
	client := NewClient(filepath.Join(t.TempDir(), "s"))
	client.idleTimeout = 50 * time.Millisecond
	listener, err := net.Listen("unix", client.socketPath)
	require.NoError(t, err)
	defer listener.Close()
	_, err = client.GetStatus(t.Context())
	require.ErrorIs(t, err, ErrUnresponsive)
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	_, client := startServer(t, nil)
	require.ErrorContains(t, client.call(t.Context(), methodRepair, map[string]bool{"new_option": true}, nil, &empty{}), `unknown field "new_option"`)
	longName := strings.Repeat("x", maxRequestBytes)
	require.ErrorContains(t, client.DeleteVolume(t.Context(), longName), "the limit is")
	response, err := client.httpClient.Post("http://twindisk"+pathPrefix+methodDeleteVolume, "", strings.NewReader(`{"name":"`+longName+`"}`))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 400, response.StatusCode)
}
