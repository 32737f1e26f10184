package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/eventloop"
)

// newTLSConfig returns a configuration for both roles that trusts only itself.
const eventTimeout = time.Minute

func newTLSConfig(t testing.TB) *tls.Config {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"peer"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: private}},
		RootCAs:      roots, ClientCAs: roots, ServerName: "peer", ClientAuth: tls.RequireAndVerifyClientCert,
	}
}

func newNetwork(t testing.TB, config *tls.Config, peer string, plaintext bool) *TCPNetwork {
	network, err := Listen(Options{
		ListenAddress: "127.0.0.1:0", PeerAddress: peer, ServerTLS: config, ClientTLS: config,
		Plaintext: plaintext, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	// No test passes because an idle connection has expired, or fails because the machine is busy.
	network.timeouts = timeouts{connect: eventTimeout, handshake: time.Hour}
	t.Cleanup(network.Close)
	return network
}

func dialOnce(network Network, header ConnectionHeader) (connection Connection, err error) {
	done := make(chan struct{})
	network.Dial(header, func(result Connection, failure error) { connection, err = result, failure; close(done) })
	<-done
	return connection, err
}

func connectPair(t testing.TB, plaintext bool) (dialed, accepted Connection) {
	config, expected := newTLSConfig(t), ConnectionHeader{ControlID: 5, LinkID: 9}
	server := newNetwork(t, config, "", plaintext)
	headers := make(chan ConnectionHeader, 1)
	server.Accept(func(header ConnectionHeader, connection Connection) { accepted = connection; headers <- header })
	dialed, err := dialOnce(newNetwork(t, config, server.Addr().String(), plaintext), expected)
	require.NoError(t, err)
	require.Equal(t, expected, <-headers)
	return dialed, accepted
}

// runStream opens connection on a new loop, and calls onReady there.
func runStream(t testing.TB, connection Connection, onReady func(Stream)) {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	loop := group.NewLoop()
	var stream Stream
	loop.Call(func() { stream = connection.Open(loop, func() { onReady(stream) }) })
	t.Cleanup(func() { loop.Call(stream.Close); loop.Close(); group.Close() })
}

func TestStreamDeliversDataThenEOF(t *testing.T) {
	for _, plaintext := range []bool{false, true} {
		dialed, accepted := connectPair(t, plaintext)
		data := make([]byte, 16<<20)
		_, _ = rand.Read(data)
		unsent, length := data, 1
		runStream(t, dialed, func(stream Stream) {
			for ; len(unsent) > 0 && !stream.IsCongested(); length = (length*31 + 7) % 200_003 {
				count := min(length, len(unsent))
				stream.Write(unsent[:count])
				unsent = unsent[count:]
			}
			if count, _ := stream.Read(make([]byte, 1)); count > 0 {
				stream.Write([]byte("end"))
				stream.Close()
			}
		})
		var received []byte
		ended, buffer := make(chan error), make([]byte, 70_001)
		runStream(t, accepted, func(stream Stream) {
			count, err := stream.Read(buffer)
			for ; count > 0; count, err = stream.Read(buffer) {
				if received = append(received, buffer[:count]...); len(received) == len(data) {
					stream.Write([]byte{1})
				}
			}
			if err != nil {
				stream.Close()
				go func() { ended <- err }()
			}
		})
		require.ErrorIs(t, <-ended, io.EOF)
		require.True(t, bytes.Equal(append(data, "end"...), received))
	}
}

func TestDialFailuresNameTheirCause(t *testing.T) {
	config := newTLSConfig(t)
	server := newNetwork(t, config, "", false)
	server.Accept(func(ConnectionHeader, Connection) { t.Error("an invalid peer was accepted") })
	address := server.Addr().String()
	_, err := dialOnce(newNetwork(t, config, address, true), ConnectionHeader{})
	require.ErrorContains(t, err, "the peer has plaintext = false and this node has plaintext = true")
	for _, certificates := range [][]tls.Certificate{nil, newTLSConfig(t).Certificates} {
		foreign := config.Clone()
		foreign.Certificates = certificates
		_, err = dialOnce(newNetwork(t, foreign, address, false), ConnectionHeader{})
		require.ErrorContains(t, err, "handshake")
		require.NotErrorIs(t, err, ErrRefused)
	}
	client := newNetwork(t, config, address, false)
	server.Close()
	_, err = dialOnce(client, ConnectionHeader{})
	require.ErrorIs(t, err, ErrRefused)
}

func TestConcurrentDialsSucceedAfterFlood(t *testing.T) {
	config := newTLSConfig(t)
	server := newNetwork(t, config, "", false)
	server.Accept(func(_ ConnectionHeader, connection Connection) { connection.Close() })
	for range maxPendingHandshakes + 50 {
		idle, err := net.Dial("tcp", server.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = idle.Close() })
	}
	client, results, start := newNetwork(t, config, server.Addr().String(), false), make(chan error, 400), time.Now()
	for volume := range uint64(cap(results)) {
		client.Dial(ConnectionHeader{LinkID: volume}, func(connection Connection, err error) {
			if err == nil {
				connection.Close()
			}
			results <- err
		})
	}
	for range cap(results) {
		require.NoError(t, <-results)
	}
	t.Logf("%d dials took %v", cap(results), time.Since(start))
}

// BenchmarkStream sends messages that are each acknowledged with one byte. Depth 1
// measures the round trip, and depth 16 the bandwidth.
func BenchmarkStream(b *testing.B) {
	for _, plaintext := range []bool{false, true} {
		for _, shape := range []struct{ size, depth int }{{4 << 10, 1}, {128 << 10, 16}} {
			b.Run(fmt.Sprintf("plaintext=%t/size=%d/depth=%d", plaintext, shape.size, shape.depth), func(b *testing.B) {
				dialed, accepted := connectPair(b, plaintext)
				message, input, acks := make([]byte, shape.size), make([]byte, shape.size), make([]byte, shape.depth)
				var filled, sentCount, ackCount int
				runStream(b, accepted, func(stream Stream) {
					for count := 1; count > 0; {
						count, _ = stream.Read(input[filled:])
						if filled += count; filled == len(input) {
							stream.Write(input[:1])
							filled = 0
						}
					}
				})
				done, total := make(chan struct{}), b.N
				b.SetBytes(int64(shape.size))
				b.ResetTimer()
				runStream(b, dialed, func(stream Stream) {
					for count := 1; count > 0; {
						count, _ = stream.Read(acks)
						if ackCount += count; count > 0 && ackCount == total {
							close(done)
						}
					}
					for ; sentCount < min(total, ackCount+shape.depth) && !stream.IsCongested(); sentCount++ {
						stream.Write(message)
					}
				})
				<-done
			})
		}
	}
}

// ErrRefused would tell a node that its peer has stopped, but a peer with another version may be serving.
func TestEarlierProtocolVersionIsRejectedInBothDirections(t *testing.T) {
	const expected = "the peer has wire protocol version 1 and this node has version 6"
	config := newTLSConfig(t)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	require.NoError(t, err)
	defer listener.Close()
	// The hello of version 1 has a version, a flag and two 64-bit IDs.
	earlierHello := append([]byte{0, 0, 0, 1}, make([]byte, 17)...)
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			_, _ = io.ReadFull(connection, make([]byte, len(earlierHello)))
			_, _ = connection.Write(earlierHello)
		}
	}()
	network := newNetwork(t, config, listener.Addr().String(), false)
	_, err = dialOnce(network, ConnectionHeader{})
	require.ErrorContains(t, err, expected)
	require.NotErrorIs(t, err, ErrRefused)

	network.Accept(func(ConnectionHeader, Connection) { t.Error("a peer of version 1 was accepted") })
	connection, err := tls.Dial("tcp", network.Addr().String(), config)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = connection.Write(earlierHello)
	require.NoError(t, err)
	reply, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, append([]byte{0, 0, 0, 6}, make([]byte, 17)...), reply, "the earlier node can name both versions")
}
