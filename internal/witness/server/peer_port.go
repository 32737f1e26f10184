package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"twindisk/internal/platform/pki"
	"twindisk/internal/witness/setup"
)

// maxMemberConnectionCount bounds the connections and the dials to one other member.
const maxMemberConnectionCount = 512

// peerPort serves a member's peer address. It passes raft's traffic to etcd, which listens on
// loopback, because members must also talk before their etcd starts, and etcd accepts no other handlers there.
type peerPort struct {
	*http.ServeMux
	server   *http.Server
	listener net.Listener
	// client reaches the peer ports of the other members.
	client    *http.Client
	clientTLS *tls.Config
	host      string
	revoked   *pki.RevocationList
	// isEmpty means that this member has no data directory yet.
	isEmpty bool
	etcd    atomic.Pointer[httputil.ReverseProxy]
}

// listenOnPeerPort accepts connections, which wait until serve.
func listenOnPeerPort(settings *setup.Server, peerTLS transport.TLSInfo, revoked *pki.RevocationList, isEmpty bool) (port *peerPort, serve func(), err error) {
	address := settings.GetOwnMember().PeerAddress
	port = &peerPort{ServeMux: http.NewServeMux(), revoked: revoked, isEmpty: isEmpty}
	if port.host, _, err = net.SplitHostPort(address); err != nil {
		return nil, nil, err
	}
	serverTLS, err := peerTLS.ServerConfig()
	if err != nil {
		return nil, nil, err
	}
	serverTLS.NextProtos, serverTLS.MinVersion = nil, tls.VersionTLS13
	if port.clientTLS, err = peerTLS.ClientConfig(); err != nil {
		return nil, nil, err
	}
	if port.listener, err = tls.Listen("tcp", settings.GetListenAddress(address), serverTLS); err != nil {
		return nil, nil, err
	}
	port.client = &http.Client{Transport: &http.Transport{
		// A dial goes on after its request has ended.
		DialContext: (&net.Dialer{Timeout: setupTimeout}).DialContext, MaxConnsPerHost: maxMemberConnectionCount,
		TLSClientConfig: port.clientTLS, TLSHandshakeTimeout: setupTimeout, MaxIdleConnsPerHost: 8,
	}}
	port.server = &http.Server{Handler: http.HandlerFunc(port.admitRequest), ReadHeaderTimeout: 5 * time.Second, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)}
	port.HandleFunc("/", port.forwardRequest)
	return port, func() { _ = port.server.Serve(port.listener) }, nil
}

func (p *peerPort) close() {
	_ = p.listener.Close() // It has no data to lose. server knows it only once Serve has started.
	_ = p.server.Close()
	p.client.CloseIdleConnections()
}

// admitRequest refuses a revoked key, and ends its streams.
func (p *peerPort) admitRequest(writer http.ResponseWriter, request *http.Request) {
	certificate := request.TLS.PeerCertificates[0]
	if err := p.revoked.CheckCertificate(certificate); err != nil {
		writer.Header().Set("Connection", "close") // Only a new handshake presents the key's replacement.
		http.Error(writer, err.Error(), http.StatusUnauthorized)
		return
	}
	ctx, stop := p.revoked.WatchCertificate(request.Context(), certificate)
	defer stop()
	p.ServeHTTP(writer, request.WithContext(ctx))
}

// forwardTo starts to pass requests to etcd's peer listener at address.
func (p *peerPort) forwardTo(address string) {
	etcdTLS := p.clientTLS.Clone()
	etcdTLS.ServerName = p.host
	p.etcd.Store(&httputil.ReverseProxy{
		Rewrite:       func(request *httputil.ProxyRequest) { request.SetURL(&url.URL{Scheme: "https", Host: address}) },
		Transport:     &http.Transport{TLSClientConfig: etcdTLS, DisableCompression: true},
		FlushInterval: -1, // Raft's messages are streamed responses.
		ErrorLog:      p.server.ErrorLog,
	})
}

func (p *peerPort) forwardRequest(writer http.ResponseWriter, request *http.Request) {
	switch etcd := p.etcd.Load(); {
	case etcd != nil:
		etcd.ServeHTTP(writer, request)
	case p.isEmpty && request.URL.Path == memberListPath:
		_, _ = io.WriteString(writer, "[]")
	default:
		http.Error(writer, "etcd has not started", http.StatusServiceUnavailable)
	}
}

// statusError is an HTTP status other than 200.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("HTTP status %d", int(e)) }

// callMember sends input, unless it is nil, to path on the peer port at address, and decodes the response into output.
func (p *peerPort) callMember(ctx context.Context, address, path string, input, output any) error {
	method, content := http.MethodGet, []byte(nil)
	if input != nil {
		var err error
		if content, err = json.Marshal(input); err != nil {
			return err
		}
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, bytes.NewReader(content))
	if err != nil {
		return err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := p.revoked.CheckCertificate(response.TLS.PeerCertificates[0]); err != nil {
		return err
	}
	if content, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return statusError(response.StatusCode)
	}
	return json.Unmarshal(content, output)
}
