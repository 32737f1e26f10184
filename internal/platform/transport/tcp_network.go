package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"twindisk/internal/platform/connlimit"
	"twindisk/internal/platform/dialer"
	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/socket"
)

const (
	// maxPendingHandshakes bounds the accepted connections that are not yet authenticated.
	maxPendingHandshakes = 512
)

// timeouts bounds the steps of a new connection.
type timeouts struct{ connect, handshake time.Duration }

// Options configures a TCPNetwork.
type Options struct {
	// ListenAddress and PeerAddress have the form host:port.
	ListenAddress, PeerAddress string
	// AddressCachePath, if set, names a file that keeps the addresses of the peer's host name for the next process.
	AddressCachePath string
	// ServerTLS and ClientTLS must require and verify the peer's certificate.
	ServerTLS, ClientTLS *tls.Config
	// Revoked, unless it is nil, fails each Stream with pki.ErrRevoked once it lists the key of that stream's peer.
	Revoked *pki.RevocationList
	// Plaintext leaves data connections unencrypted after mutual authentication.
	// Both nodes must have the same setting.
	Plaintext bool
	// Logger receives the reasons for rejected connections; nil selects slog.Default.
	Logger *slog.Logger
}

// TCPNetwork is the Network of a real node. Its connections must be opened on an
// *eventloop.Loop.
type TCPNetwork struct {
	timeouts timeouts
	options  Options
	listener *net.TCPListener
	dialer   *dialer.Dialer
	pending  connlimit.Set
	loss     lossMeter
	// rejectionLog keeps a connection flood from becoming a log flood.
	rejectionLog rate.Sometimes

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Listen binds options.ListenAddress, also if the host lacks it. Connections wait in the backlog until Accept.
func Listen(options Options) (*TCPNetwork, error) {
	if options.ServerTLS == nil || options.ClientTLS == nil {
		return nil, errors.New("ServerTLS and ClientTLS are required, also with Plaintext")
	}
	options.ServerTLS, options.ClientTLS = tuneTLS(options.ServerTLS), tuneTLS(options.ClientTLS)
	if options.ClientTLS.ServerName == "" {
		options.ClientTLS.ServerName, _, _ = net.SplitHostPort(options.PeerAddress) // Dial reports an invalid address.
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	address, err := net.ResolveTCPAddr("tcp", options.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("resolve replication address %q: %w", options.ListenAddress, err)
	}
	config := net.ListenConfig{Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(setTCPOptions(network, address, raw), socket.AllowMissingAddress(network, address, raw))
	}}
	config.SetMultipathTCP(false) // A multipath socket refuses most TCP options.
	listener, err := config.Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return nil, fmt.Errorf("listen for the peer: %w", err)
	}
	network := &TCPNetwork{
		options:      options,
		timeouts:     timeouts{connect: time.Second, handshake: 5 * time.Second},
		listener:     listener.(*net.TCPListener),
		dialer:       dialer.New(options.PeerAddress, options.AddressCachePath),
		pending:      connlimit.Set{Limit: maxPendingHandshakes},
		rejectionLog: rate.Sometimes{Interval: time.Second},
	}
	network.dialer.StartLookup()
	network.lifetime, network.cancel = context.WithCancel(context.Background())
	return network, nil
}

func tuneTLS(original *tls.Config) *tls.Config {
	config := original.Clone()
	config.MinVersion = tls.VersionTLS13
	config.DynamicRecordSizingDisabled = true
	// Without resumption, every connection proves possession of a current certificate.
	config.SessionTicketsDisabled = true
	return config
}

// Addr returns the address that the network listens on.
func (n *TCPNetwork) Addr() net.Addr { return n.listener.Addr() }

// Close stops listening, aborts the handshakes in progress, and waits for the calls
// to Accept's receiver. Dials in progress fail. Established connections stay open.
func (n *TCPNetwork) Close() {
	n.cancel()
	_ = n.listener.Close() // Fails only if already closed.
	n.goroutines.Wait()
}

// Dial implements Network.
func (n *TCPNetwork) Dial(header ConnectionHeader, done func(Connection, error)) {
	go func() {
		connection, err := n.dial(header)
		if err != nil {
			done(nil, fmt.Errorf("connect to peer %s: %w", n.options.PeerAddress, err))
			return
		}
		done(connection, nil)
	}()
}

func (n *TCPNetwork) dial(header ConnectionHeader) (*tcpConnection, error) {
	ctx := n.lifetime
	raw, err := n.dialer.Dial(ctx, n.timeouts.connect, setTCPOptions)
	if errors.Is(err, unix.ECONNREFUSED) {
		return nil, ErrRefused
	}
	if err != nil {
		return nil, err
	}
	tcp, _ := raw.(*net.TCPConn)
	return n.establish(ctx, tcp, func(h *handshake) error {
		return h.runClient(n.options.ClientTLS, hello{ProtocolVersion, n.options.Plaintext, header})
	})
}

// Accept implements Network.
func (n *TCPNetwork) Accept(receive func(ConnectionHeader, Connection)) {
	n.goroutines.Go(func() {
		socket.Serve(n.listener.AcceptTCP, n.options.Logger, func(tcp *net.TCPConn) {
			n.pending.Add(tcp)
			n.goroutines.Go(func() { n.authenticate(tcp, receive) })
		})
	})
}

func (n *TCPNetwork) authenticate(tcp *net.TCPConn, receive func(ConnectionHeader, Connection)) {
	var header ConnectionHeader
	connection, err := n.establish(n.lifetime, tcp, func(h *handshake) (err error) {
		defer n.pending.Remove(tcp)
		header, err = h.runServer(n.options.ServerTLS, hello{Version: ProtocolVersion, Plaintext: n.options.Plaintext})
		return err
	})
	switch {
	case err == nil:
		receive(header, connection)
	case n.lifetime.Err() == nil:
		n.rejectionLog.Do(func() {
			n.options.Logger.Warn("rejected a replication connection", "remote", tcp.RemoteAddr(), "error", err)
		})
	}
}
