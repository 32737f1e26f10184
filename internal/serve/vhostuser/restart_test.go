package vhostuser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// QEMU 7.2 never recovers from a refused reconnection.
func TestReconnectingVMIsNotRefusedBehindSilentClient(t *testing.T) {
	e := newFixture(t).attachFrontend()
	e.registryOptions.Volatile = newFixture(t).registryOptions.Volatile // Both clients are this process, which must not be the owner.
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
