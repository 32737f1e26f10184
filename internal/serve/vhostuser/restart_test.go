package vhostuser

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/serve/attachment"
	"twindisk/test/granttest"
)

// QEMU 7.2 never recovers from a refused reconnection.
func TestReconnectingVMIsNotRefusedBehindSilentClient(t *testing.T) {
	e := newFixture(t).attachFrontend()
	// Both clients are this process, so the first one must be refused by its order.
	acquire, callCount := e.options.AcquireGrant, new(atomic.Int32)
	e.options.AcquireGrant = func(ctx context.Context, client attachment.Client, isBoot bool) (Grant, error) {
		if callCount.Add(1) == 1 {
			return nil, granttest.ErrFenced
		}
		return acquire(ctx, client, isBoot)
	}
	e.restartServer()
	silent := e.newFrontend()
	silent.dial()
	e.connect()
	require.NoError(t, e.startDevice())
	require.Equal(t, statusOK, e.executeRequest(typeFlush, 0))
	silent.requireDisconnected()
}

// A saved VM has no in-flight region, so the base must count only completed requests.
func TestStopCompletesRecoveredRequests(t *testing.T) {
	const requestCount = 5
	e := newFixture(t).attachFrontend()
	awaitRequest := e.holdRequests()
	var held []heldRequest
	for range requestCount {
		e.submitRequest(typeFlush, 0)
		held = append(held, awaitRequest())
	}
	e.server.Suspend()
	for _, request := range held {
		request.complete(block.ErrUnavailable)
	}
	e.restartServer()
	e.disk.SetBufferLimit(1)
	e.connect()
	require.NoError(t, e.startDevice())
	first := awaitRequest()
	e.submitRequest(typeFlush, 0)
	require.NoError(t, e.call(messageSetVringEnable, noFD, vringState{}))
	require.NoError(t, e.send(messageGetVringBase, noFD, vringState{}))
	e.disk.SetHook(nil)
	first.complete(nil)

	var state vringState
	_, err := e.receive(&state)
	require.NoError(t, err)
	require.EqualValues(t, requestCount, state.Value)
	require.EqualValues(t, requestCount, e.loadWord(usedOffset)>>16, "the used index")
}
