package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

type testNode struct {
	files          Files
	server, client *tls.Config
}

func createAuthority(t *testing.T) *Authority {
	authority, err := CreateAuthority(t.TempDir())
	require.NoError(t, err)
	return authority
}

func createNode(t *testing.T, authority *Authority, pair string, node block.NodeID) testNode {
	files := NewFiles(t.TempDir(), "node")
	require.NoError(t, authority.Issue(files, NewNodeIdentity(pair, node), time.Hour))
	server, client, err := NewReplicationConfigs(files, pair, node)
	require.NoError(t, err)
	return testNode{files, server, client}
}

// performHandshake returns the client's view of the connection, and the errors of both sides.
func performHandshake(t *testing.T, server, client *tls.Config) (tls.ConnectionState, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	serverResult := make(chan error)
	go func() { serverResult <- accepted.(*tls.Conn).Handshake() }()
	session := tls.Client(connection, client)
	err = session.Handshake()
	return session.ConnectionState(), errors.Join(err, <-serverResult)
}

func TestReplicationAcceptsOnlyPeer(t *testing.T) {
	authority := createAuthority(t)
	a, b := createNode(t, authority, "p1", block.NodeA), createNode(t, authority, "p1", block.NodeB)
	_, err := performHandshake(t, a.server, b.client)
	require.NoError(t, err)

	anonymous := b.client.Clone()
	anonymous.GetClientCertificate = nil
	_, err = performHandshake(t, a.server, anonymous)
	require.Error(t, err)
	for name, other := range map[string]testNode{
		"same node":     a,
		"another pair":  createNode(t, authority, "p10", block.NodeB),
		"another fleet": createNode(t, createAuthority(t), "p1", block.NodeB),
	} {
		client, server := b.client.Clone(), b.server.Clone()
		client.GetClientCertificate, server.GetCertificate = other.client.GetClientCertificate, other.server.GetCertificate
		_, err = performHandshake(t, a.server, client)
		require.Error(t, err, name)
		_, err = performHandshake(t, server, a.client)
		require.Error(t, err, name)
	}
	_, _, err = NewReplicationConfigs(a.files, "p1", block.NodeB)
	require.ErrorContains(t, err, "not valid for node b")
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	authority := createAuthority(t)
	a, b := createNode(t, authority, "p1", block.NodeA), createNode(t, authority, "p1", block.NodeB)
	require.NoError(t, authority.Renew(a.files, 48*time.Hour))
	expiry, err := ReadExpiry(a.files)
	require.NoError(t, err)
	require.Greater(t, time.Until(expiry), 47*time.Hour)
	// The second handshake happens while the certificate file is being copied.
	for range 2 {
		state, err := performHandshake(t, a.server, b.client)
		require.NoError(t, err)
		require.Equal(t, expiry, state.PeerCertificates[0].NotAfter)
		require.NoError(t, os.Truncate(a.files.Certificate, 10))
	}
}

func TestExpiryOfAServerIsFetchedAlsoAfterItHasPassed(t *testing.T) {
	authority := createAuthority(t)
	a, b := createNode(t, authority, "p1", block.NodeA), createNode(t, authority, "p1", block.NodeB)
	expected, err := ReadExpiry(a.files)
	require.NoError(t, err)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", a.server)
	require.NoError(t, err)
	defer listener.Close()
	for _, now := range []time.Time{time.Now(), expected.Add(time.Second)} {
		go func() {
			if connection, err := listener.Accept(); err == nil {
				_ = connection.(*tls.Conn).Handshake() // The client rejects the second one.
				_ = connection.Close()
			}
		}()
		b.client.Time = func() time.Time { return now }
		expiry, err := FetchExpiry(t.Context(), b.client, listener.Addr().String())
		require.NoError(t, err)
		require.Equal(t, expected, expiry)
	}
}
