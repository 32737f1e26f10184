package servers

import (
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
)

// Link relays TCP connections. While it is cut, it delivers nothing and closes nothing, like a pulled cable.
type Link struct{ gate sync.RWMutex }

// Cut lasts until the test calls restore.
func (l *Link) Cut() (restore func()) {
	l.gate.Lock()
	return sync.OnceFunc(l.gate.Unlock)
}

func (l *Link) waitUntilConnected() {
	l.gate.RLock()
	defer l.gate.RUnlock()
}

// Carry returns an option of Start that leads the nodes' connections to each other through l.
func (l *Link) Carry(t *testing.T) func(*config.Node) {
	return func(settings *config.Node) { settings.PeerAddress = l.listen(t, settings.PeerAddress) }
}

// listen returns the address that stands for target.
func (l *Link) listen(t *testing.T, target string) string {
	host, _, err := net.SplitHostPort(target)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go l.relay(source, target)
		}
	}()
	return listener.Addr().String()
}

func (l *Link) relay(source net.Conn, target string) {
	defer source.Close()
	l.waitUntilConnected()
	if destination, err := net.Dial("tcp", target); err == nil {
		go l.copyStream(source, destination)
		l.copyStream(destination, source)
	}
}

func (l *Link) copyStream(destination, source net.Conn) {
	_, _ = io.Copy(destination, gatedReader{source, l}) // Any end of the stream closes both connections.
	_, _ = source.Close(), destination.Close()
}

type gatedReader struct {
	source io.Reader
	link   *Link
}

func (r gatedReader) Read(buffer []byte) (int, error) {
	defer r.link.waitUntilConnected()
	return r.source.Read(buffer)
}
