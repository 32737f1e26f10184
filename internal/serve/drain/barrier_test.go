package drain

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

// idleDevice admits every request, and completes none.
type idleDevice struct{ block.Device }

func (idleDevice) Admit(*block.Request) bool { return true }
func (idleDevice) Submit(*block.Request)     {}

// testClient is a front end that never receives the event of a close.
type testClient struct {
	*Connection
	closeSocket         func()
	isRevoked, isHungUp bool
	checkCount          int
}

func connectClient(t *testing.T, barrier *Barrier) *testClient {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = unix.Close(fds[0]), unix.Close(fds[1]) })
	c := &testClient{}
	c.closeSocket = func() {
		c.isHungUp = true
		require.NoError(t, unix.Shutdown(fds[1], unix.SHUT_RDWR))
	}
	c.Connection = barrier.NewConnection(idleDevice{}, Client{
		FD: fds[0], IsGranted: func() bool { return !c.isRevoked }, IsClosed: func() bool { c.checkCount++; return c.isHungUp },
	})
	return c
}

func (c *testClient) submitRequest(t *testing.T, op block.Op) *block.Request {
	request := &block.Request{Op: op}
	require.True(t, c.Admit(request))
	require.True(t, c.CanSubmit(request))
	c.Submit(request)
	return request
}

func TestRequestsWaitForAllWritesOfEndedConnection(t *testing.T) {
	for name, endConnection := range map[string]func(*testClient){
		"closed by the client": func(c *testClient) { c.closeSocket() },
		"closed by the server": func(c *testClient) { c.Close() },
		"revoked":              func(c *testClient) { c.isRevoked = true },
	} {
		t.Run(name, func(t *testing.T) {
			var barrier Barrier
			earlier, later := connectClient(t, &barrier), connectClient(t, &barrier)
			write, zeroing := earlier.submitRequest(t, block.OpWrite), earlier.submitRequest(t, block.OpZero)
			earlier.submitRequest(t, block.OpRead)
			later.submitRequest(t, block.OpWrite)
			endConnection(earlier)

			var admitted []int
			requests := make([]block.Request, 3)
			for index := range requests {
				requests[index].OnAdmit = func() { admitted = append(admitted, index) }
				require.False(t, later.Admit(&requests[index]))
			}
			later.Release(&requests[1])
			earlier.RecordCompletion(write)
			require.Empty(t, admitted)
			earlier.RecordCompletion(zeroing)
			require.Equal(t, []int{0, 2}, admitted)
		})
	}
}

func TestClosedConnectionSubmitsNoWriteAfterLaterRequest(t *testing.T) {
	var barrier Barrier
	earlier, later := connectClient(t, &barrier), connectClient(t, &barrier)
	for range 3 {
		earlier.RecordCompletion(earlier.submitRequest(t, block.OpWrite))
	}
	require.Equal(t, 1, earlier.checkCount, "system calls of the only active connection")
	write := &block.Request{Op: block.OpWrite}
	require.True(t, earlier.Admit(write))
	earlier.closeSocket()
	require.True(t, later.Admit(&block.Request{Op: block.OpRead}))
	require.False(t, earlier.CanSubmit(write))
}
