// Package metrics counts the guests' requests, and serves a node's Prometheus metrics.
package metrics

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/connlimit"
	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/socket"
)

const (
	// maxConnections keeps a connection flood from exhausting the node's file descriptors.
	maxConnections = 64
	clientTimeout  = 10 * time.Second
)

// Sources supplies the values of a scrape. Every field is required.
type Sources struct {
	GetStatus        func(context.Context) (admin.Status, error)
	ListHookFailures func() []string
	Recorder         *Recorder
}

// Server serves /metrics.
type Server struct {
	server  *http.Server
	address net.Addr
}

// Listen serves at cfg.MetricsAddress until Close: plain HTTP on a loopback
// address, and mutual TLS on any other. Every series has the labels pair and node.
func Listen(cfg *config.Node, sources Sources, logger *slog.Logger) (*Server, error) {
	var tlsConfig *tls.Config
	if cfg.RequiresMetricsTLS() {
		var err error
		if tlsConfig, err = pki.NewMetricsServerConfig(cfg.TLS); err != nil {
			return nil, fmt.Errorf("metrics_address %q requires TLS: %w", cfg.MetricsAddress, err)
		}
	}
	listener, err := (&net.ListenConfig{Control: socket.AllowMissingAddress}).Listen(context.Background(), "tcp", cfg.MetricsAddress)
	if err != nil {
		return nil, fmt.Errorf("metrics_address: %w", err)
	}
	if tlsConfig != nil {
		listener = tls.NewListener(connlimit.LimitRate(listener), tlsConfig)
	}

	registry := prometheus.NewRegistry()
	prometheus.WrapRegistererWith(prometheus.Labels{"pair": cfg.Pair, "node": cfg.Node.String()}, registry).MustRegister(
		collector{sources},
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	router := http.NewServeMux()
	router.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	server := &http.Server{
		Handler:        router,
		ConnState:      (&connlimit.Set{Limit: maxConnections}).Track,
		ReadTimeout:    clientTimeout,
		WriteTimeout:   clientTimeout,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	server.SetKeepAlivesEnabled(tlsConfig == nil) // Only a handshake checks the list of revoked keys.
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("the metrics endpoint failed", "error", err)
		}
	}()
	return &Server{server, listener.Addr()}, nil
}

// Addr returns the address on which the server listens.
func (s *Server) Addr() net.Addr { return s.address }

// Close closes the listener and every connection.
func (s *Server) Close() error { return s.server.Close() }
