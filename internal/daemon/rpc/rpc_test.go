package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/test/support/rpctest"
)

func startServer(t *testing.T, intercept func(context.Context, string, progressFunc) error) (*Server, *Client) {
	path := filepath.Join(t.TempDir(), "s")
	server, err := Listen(path, (&rpctest.Service{Intercept: intercept}).ListMethods())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server, NewClient(path)
}

func TestSocketIsPrivateAndExclusive(t *testing.T) {
	_, client := startServer(t, nil)
	path := strings.TrimPrefix(client.target, "control socket ")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	_, err = Listen(path, admin.Service{})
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
	path := filepath.Join(t.TempDir(), "s")
	client := NewClient(path)
	client.idleTimeout = 50 * time.Millisecond
	listener, err := net.Listen("unix", path)
	require.NoError(t, err)
	defer listener.Close()
	_, err = client.GetStatus(t.Context())
	require.ErrorIs(t, err, ErrUnresponsive)
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	_, client := startServer(t, nil)
	require.ErrorContains(t, client.call(t.Context(), method{name: "repair"}, map[string]bool{"new_option": true}, nil, new(any)),
		`unknown field "new_option"`)
	longName := strings.Repeat("x", maxRequestBytes)
	require.ErrorContains(t, client.DeleteVolume(t.Context(), longName), "the limit is")
	response, err := client.httpClient.Post("http://twindisk"+pathPrefix+"delete-volume", "",
		strings.NewReader(`{"name":"`+longName+`"}`))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 400, response.StatusCode)
}

// The requests are those of release 0.4.0, whose nodes a newer program must operate during an upgrade.
func TestRequestsKeepTheirEncoding(t *testing.T) {
	var service admin.Service
	var requests []string
	for _, m := range listMethods(&service) {
		require.NotEmpty(t, m.name)
		// Only the context and a progress callback are no part of the argument.
		signature := m.function.Type()
		otherCount := signature.NumIn() - len(m.listParameters(reflect.New(m.argumentType).Elem()))
		hasProgress := signature.In(signature.NumIn()-1) == reflect.TypeFor[progressFunc]()
		require.Equal(t, map[bool]int{false: 1, true: 2}[hasProgress], otherCount, m.name)
		m.implement(func(_ context.Context, m method, argument any, _ progressFunc, _ any) error {
			encoded, err := json.Marshal(argument)
			requests = append(requests, m.name+" "+string(encoded))
			return err
		})
	}
	ctx := t.Context()
	require.NoError(t, errors.Join(service.FinishImport(ctx, 7), service.ResizeVolume(ctx, "vm", 4096, nil),
		service.DeleteVolume(ctx, "vm"), service.SetResyncMinRate(ctx, 5), service.Switchover(ctx, ""),
		service.Switchover(ctx, admin.RoleOnly), service.ForcePromote(ctx)))
	require.Equal(t, []string{
		`finish-import {"id":"7"}`, `resize-volume {"name":"vm","size":4096}`, `delete-volume {"name":"vm"}`,
		`set-resync-min-rate 5`, `switchover {}`, `switchover {"mode":"role-only"}`, `force-promote {}`,
	}, requests)
}
