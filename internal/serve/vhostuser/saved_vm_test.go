package vhostuser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// saveVM writes a block, stops the queue, and disconnects. The front end keeps only its memory.
func (e *frontend) saveVM() {
	require.Equal(e.t, statusOK, e.executeRequest(typeWrite, 0, e.allocate(generateBytes(1, block.Size))))
	require.NoError(e.t, e.send(messageGetVringBase, noFD, vringState{}))
	_, err := e.receive(&vringState{})
	require.NoError(e.t, err)
	require.NoError(e.t, e.socket.CloseWrite())
	e.requireDisconnected()
	e.inflightFD = noFD
	e.volume.Fence()
}

// restoreVM submits a request before it starts the queue, since QEMU resumes the guest without waiting for the back end.
func (e *frontend) restoreVM() error {
	e.connect()
	e.readCapacity()
	e.submitRequest(typeFlush, 0)
	return e.startDevice()
}

func TestValidSaveIsAdmittedIfItsGuestRunsBeforeTheQueueStarts(t *testing.T) {
	e := newFixture(t).attachFrontend()
	e.saveVM()
	require.NoError(t, e.restoreVM())
	e.awaitCompletion()
}
