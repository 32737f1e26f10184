package nbd

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// QEMU repeats the requests of a closed connection, but passes an error reply to its guest.
func TestSuspendedServerClosesConnectionsWithoutReply(t *testing.T) {
	f := newFixture(t)
	held := make(chan func(error), 1)
	f.device.SetHook(func(_ *block.Request, finish func(error)) { held <- finish })
	conn := f.connect(t)
	send(t, conn, encodeRequest(commandFlush, 0, 0, 0))
	var finish func(error)
	select {
	case finish = <-held:
	case <-time.After(time.Minute):
		t.Fatal("the flush was not submitted")
	}

	f.Suspend()
	finish(block.ErrUnavailable)
	reply, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Empty(t, reply)
	_, err = net.Dial("unix", f.path)
	require.Error(t, err)
}
