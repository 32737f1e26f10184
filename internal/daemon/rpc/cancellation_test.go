package rpc

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
)

func TestCancelledCallReturnsRealOutcome(t *testing.T) {
	for _, outcome := range []error{nil, admin.ErrCancelled} {
		ctx, cancel := context.WithCancel(t.Context())
		_, client := startServer(t, func(callContext context.Context, _ string, _ progressFunc) error {
			cancel()
			<-callContext.Done()
			return outcome
		})
		var hasCancelled, isLate bool
		client.OnCancel, client.OnLateCancel = func() { hasCancelled = true }, func() { isLate = true }
		err := client.DeleteVolume(ctx, "vm")
		require.True(t, hasCancelled)
		require.Equal(t, outcome == nil, isLate)
		if outcome == nil {
			require.NoError(t, err)
		} else {
			require.EqualError(t, err, outcome.Error())
		}
	}
}

func TestCallContextEndsAsSoonAsCallerHasClosed(t *testing.T) {
	listener, err := net.Listen("unix", t.TempDir()+"/s")
	require.NoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("unix", listener.Addr().String())
	require.NoError(t, err)
	defer caller.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	parent, cancel := context.WithCancel(addCaller(t.Context(), accepted))
	ctx := callContext{parent, cancel}
	require.NoError(t, ctx.Err())
	require.NoError(t, caller.(*net.UnixConn).CloseWrite())
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

func TestCloseAbandonsCallThatDoesNotEnd(t *testing.T) {
	started, result := make(chan struct{}), make(chan error)
	server, client := startServer(t, func(context.Context, string, progressFunc) error {
		close(started)
		<-t.Context().Done()
		return errors.New("the test has ended")
	})
	go func() { result <- client.Switchover(t.Context(), admin.RestartVMs) }()
	<-started
	require.NoError(t, server.Close())
	require.ErrorContains(t, <-result, "may or may not have taken effect")
}
