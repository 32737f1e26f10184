package transport

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDialUsesStoredAddressWhileLookupFails(t *testing.T) {
	const host = "peer..test" // The resolver refuses this name without a query.
	config := newTLSConfig(t)
	server := newNetwork(t, config, "", false)
	server.Accept(func(_ ConnectionHeader, connection Connection) { connection.Close() })
	_, port, _ := net.SplitHostPort(server.Addr().String())
	cachePath := filepath.Join(t.TempDir(), "addresses")
	require.NoError(t, os.WriteFile(cachePath, []byte(`{"host": "`+host+`", "addresses": ["127.0.0.1"]}`), 0o600))
	client, err := Listen(Options{ListenAddress: "127.0.0.1:0", PeerAddress: net.JoinHostPort(host, port), AddressCachePath: cachePath, ServerTLS: config, ClientTLS: config})
	require.NoError(t, err)
	client.timeouts = server.timeouts
	defer client.Close()
	connection, err := dialOnce(client, ConnectionHeader{})
	require.NoError(t, err)
	connection.Close()
}
