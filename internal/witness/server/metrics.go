package server

import (
	"crypto/tls"
	"log/slog"
	"net/http"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"

	"twindisk/internal/platform/pki"
	"twindisk/internal/witness/setup"
)

// serveMetrics serves etcd's /metrics and /health if settings has an address for them. etcd's own listener would accept revoked keys.
func serveMetrics(settings *setup.Server, etcd *embed.Etcd) (stop func(), err error) {
	if settings.MetricsAddress == "" {
		return func() {}, nil
	}
	serverTLS, err := pki.NewFleetServerConfig(settings.TLS)
	if err != nil {
		return nil, err
	}
	listener, err := tls.Listen("tcp", settings.GetListenAddress(settings.MetricsAddress), serverTLS)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	etcdhttp.HandleMetrics(mux)
	etcdhttp.HandleHealth(etcd.GetLogger(), mux, etcd.Server)
	errorLog := slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: setupTimeout, ErrorLog: errorLog}
	server.SetKeepAlivesEnabled(false) // Only a handshake checks the key.
	go func() { _ = server.Serve(listener) }()
	return func() { _ = listener.Close() }, nil
}
