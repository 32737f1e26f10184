package vhostuser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestIgnoredMessagesKeepTheDisk(t *testing.T) {
	const writebackOffset = 32
	e := newFixture(t).attachFrontend()
	require.NoError(t, e.call(messageSetConfig, noFD, configHeader{Offset: writebackOffset, Size: 1}, byte(0)))
	require.NoError(t, e.call(messageSetLogFD, e.callFD))
	require.Equal(t, statusOK, e.executeRequest(typeFlush, 0))
}

func TestRefusedConfigurationReadGetsAnEmptyPayload(t *testing.T) {
	e := newFixture(t).attachFrontend()
	require.NoError(t, e.send(messageGetConfig, noFD, configHeader{Offset: configSpaceSize, Size: 1}, byte(0)))
	reply, err := e.receive()
	require.NoError(t, err)
	require.Equal(t, messageGetConfig, reply.kind)
	require.Empty(t, reply.payload)
}

func TestUsedLengthReachesTheStatusOfAFailedRead(t *testing.T) {
	e := newFixture(t).attachFrontend()
	e.disk.SetHook(func(_ *block.Request, complete func(error)) { complete(block.ErrUnavailable) })
	status := e.submitRequest(typeRead, 0, e.allocateWritable(block.Size))
	require.EqualValues(t, block.Size+1, e.awaitCompletion().Length)
	require.EqualValues(t, statusIOError, *status)
}
