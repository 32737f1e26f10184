package nbd

import (
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/serve/drain"
)

// sharedExport gives the connections of a fixture one Barrier, and reports the argument of each Release.
type sharedExport struct {
	*fixture
	barrier  drain.Barrier
	releases chan bool
	// submissions receives the completion function of each request while the requests are held.
	submissions chan func(error)
}

func (e *sharedExport) Open(request OpenRequest) (Export, error) {
	export, err := e.fixture.Open(request)
	release := export.Release
	export.Barrier, export.Release = &e.barrier, func(hasDetached bool) { release(hasDetached); e.releases <- hasDetached }
	return export, err
}

func newSharedExport(t *testing.T) *sharedExport {
	e := &sharedExport{fixture: newFixture(t), releases: make(chan bool, 8), submissions: make(chan func(error), 8)}
	e.Close()
	var err error
	e.path = filepath.Join(filepath.Dir(e.path), "t")
	e.Server, err = Listen(e.path, e, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return e
}

func encodeWrite(offset uint64, text string) []byte {
	return encode(encodeRequest(commandWrite, 0, offset, uint32(len(text))), text)
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(time.Minute):
		panic("no value was sent within a minute")
	}
}

// sendHeldWrite returns once a write of conn is submitted. Later requests are not held.
func (e *sharedExport) sendHeldWrite(t *testing.T, conn net.Conn, text string) (complete func(error)) {
	e.device.SetHook(func(_ *block.Request, finish func(error)) { e.submissions <- finish })
	defer e.device.SetHook(nil)
	send(t, conn, encodeWrite(0, text))
	return receiveValue(t, e.submissions)
}

func (e *sharedExport) waitForAdmissionQueue(t *testing.T) {
	require.Eventually(t, func() bool { return e.device.GetStatistics().Waiting > 0 }, time.Minute, time.Millisecond)
}

func TestClosedConnectionDropsUnsubmittedRequests(t *testing.T) {
	disconnect := encodeRequest(commandDisconnect, 0, 0, 0)
	for name, test := range map[string]struct {
		lastRequest []byte
		closeSocket func(*net.UnixConn) error
		hasDetached bool
	}{
		"close":                    {nil, (*net.UnixConn).Close, false},
		"end of input":             {nil, (*net.UnixConn).CloseWrite, false},
		"disconnect in a payload":  {encodeWrite(512, string(disconnect)), (*net.UnixConn).CloseWrite, false},
		"disconnect without reply": {disconnect, (*net.UnixConn).Close, true},
	} {
		t.Run(name, func(t *testing.T) {
			e := newSharedExport(t)
			e.device.SetBufferLimit(1)
			earlier, later := e.connect(t), e.connect(t)
			complete := e.sendHeldWrite(t, earlier, "first")
			send(t, earlier, encodeWrite(8, "waits"), encodeWrite(0, "unread"), test.lastRequest)
			e.waitForAdmissionQueue(t)
			require.NoError(t, test.closeSocket(earlier))
			send(t, later, encodeWrite(0, "later"))
			complete(nil)
			require.Zero(t, receiveErrorCode(t, later))
			require.Equal(t, test.hasDetached, receiveValue(t, e.releases))
			require.Equal(t, "later\x00\x00\x00\x00\x00\x00\x00\x00", string(e.device.ReadBytes(0, 13)))
		})
	}
}

// libnbd shuts down its sending side after NBD_CMD_DISC.
func TestRequestsBeforeDisconnectAreAnsweredAfterEndOfInput(t *testing.T) {
	e := newSharedExport(t)
	e.device.SetBufferLimit(1)
	conn := e.connect(t)
	complete := e.sendHeldWrite(t, conn, "a")
	send(t, conn, encodeWrite(1, "b"), encodeWrite(2, string(generateData(100<<10))), encodeWrite(2, "c"), encodeRequest(commandDisconnect, 0, 0, 0))
	require.NoError(t, conn.CloseWrite())
	e.waitForAdmissionQueue(t)
	complete(nil)
	for range 4 {
		require.Zero(t, receiveErrorCode(t, conn))
	}
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.True(t, receiveValue(t, e.releases))
	require.Equal(t, "abc", string(e.device.ReadBytes(0, 3)))
}

func TestReadWaitsForSubmittedWriteOfClosedConnection(t *testing.T) {
	e := newSharedExport(t)
	earlier, later := e.connect(t), e.connect(t)
	complete := e.sendHeldWrite(t, earlier, "held")
	send(t, later, encodeRequest(commandRead, 0, 0, 4))
	require.Equal(t, make([]byte, 4), receive(t, later, 16+4)[16:], "a read passes the write of an open connection")

	require.NoError(t, earlier.Close())
	send(t, later, encodeRequest(commandRead, 0, 0, 4))
	time.AfterFunc(100*time.Millisecond, func() { complete(nil) })
	require.Equal(t, "held", string(receive(t, later, 16+4)[16:]))
}
