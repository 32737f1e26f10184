package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"twindisk/internal/platform/socket"
)

// ProtocolVersion identifies the format of everything that the two nodes exchange.
// Nodes with different versions refuse to connect.
const ProtocolVersion uint32 = 6

// hello is the first message in each direction after the TLS handshake, in big-endian
// byte order. Its layout is the same in every version, so a mismatch can be reported.
type hello struct {
	Version   uint32
	Plaintext bool
	// Header is zero in the accepting node's reply.
	Header ConnectionHeader
}

func (local hello) checkPeer(peer hello) error {
	if peer.Version != local.Version {
		olderNode := "the peer"
		if local.Version < peer.Version {
			olderNode = "this node"
		}
		return &IncompatibleError{fmt.Sprintf("the peer has wire protocol version %d and this node has version %d: restart %s with the newer release",
			peer.Version, local.Version, olderNode)}
	}
	if peer.Plaintext != local.Plaintext {
		return &IncompatibleError{fmt.Sprintf("the peer has plaintext = %t and this node has plaintext = %t; the settings must be equal",
			peer.Plaintext, local.Plaintext)}
	}
	return nil
}

// handshake is the blocking phase of a connection.
type handshake struct {
	carrier *recordCarrier
	// session is nil once the connection has switched to plaintext.
	session         *tls.Conn
	peerCertificate *x509.Certificate
}

// establish runs exchange within timeouts.handshake, then removes tcp from Go's network
// poller. It always closes tcp. Package net has already set TCP_NODELAY.
func (n *TCPNetwork) establish(ctx context.Context, tcp *net.TCPConn, exchange func(*handshake) error) (*tcpConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, n.timeouts.handshake)
	defer cancel()
	// The cancellation above closes tcp after a failure, too.
	context.AfterFunc(ctx, func() { _ = tcp.Close() })

	h := handshake{carrier: &recordCarrier{Conn: tcp}}
	if err := exchange(&h); err != nil {
		if ctx.Err() != nil {
			err = ctx.Err()
		}
		return nil, fmt.Errorf("handshake: %w", err)
	}
	fd, err := socket.Detach(tcp)
	if err != nil {
		return nil, err
	}
	return &tcpConnection{fd: fd, handshake: h, loss: &n.loss, revoked: n.options.Revoked}, nil
}

func (h *handshake) runClient(config *tls.Config, local hello) error {
	h.session = tls.Client(h.carrier, config)
	if err := binary.Write(h.session, binary.BigEndian, local); err != nil {
		return err
	}
	var peer hello
	if err := binary.Read(h.session, binary.BigEndian, &peer); err != nil {
		return err
	}
	h.peerCertificate = h.session.ConnectionState().PeerCertificates[0] // A TLS 1.3 server without resumption must send one.
	if err := local.checkPeer(peer); err != nil {
		return err
	}
	if !local.Plaintext || local.Header.LinkID == 0 {
		return nil
	}
	// crypto/tls reads ahead, so the server must send no plaintext until this byte
	// tells it that the last record has been read.
	h.session = nil
	_, err := h.carrier.Write([]byte{0})
	return err
}

func (h *handshake) runServer(config *tls.Config, local hello) (ConnectionHeader, error) {
	h.session = tls.Server(h.carrier, config)
	var peer hello
	if err := binary.Read(h.session, binary.BigEndian, &peer); err != nil {
		return ConnectionHeader{}, err
	}
	state := h.session.ConnectionState()
	if len(state.PeerCertificates) == 0 {
		return ConnectionHeader{}, errors.New("the peer presented no certificate")
	}
	h.peerCertificate = state.PeerCertificates[0]
	// The reply precedes the check, so that both nodes report a mismatch.
	if err := binary.Write(h.session, binary.BigEndian, local); err != nil {
		return ConnectionHeader{}, err
	}
	if err := local.checkPeer(peer); err != nil {
		return ConnectionHeader{}, err
	}
	if !local.Plaintext || peer.Header.LinkID == 0 {
		return peer.Header, nil
	}
	h.session = nil
	_, err := io.ReadFull(h.carrier, make([]byte, 1))
	return peer.Header, err
}
