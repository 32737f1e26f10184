// Package setup holds the settings of the witness and of its clients, which package config reads from files.
package setup

import (
	"cmp"
	"log/slog"
	"net"
	"path/filepath"
	"strings"

	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/socket"
)

// Client says how to reach the witness.
type Client struct {
	// Endpoints holds each member as HOST:PORT or https://HOST:PORT.
	Endpoints []string  `toml:"endpoints"`
	TLS       pki.Files `toml:"tls,omitempty"`
}

// ListAddresses returns the endpoints as HOST:PORT.
func (w Client) ListAddresses() []string {
	addresses := make([]string, len(w.Endpoints))
	for index, endpoint := range w.Endpoints {
		addresses[index] = strings.TrimSuffix(strings.TrimPrefix(endpoint, "https://"), "/")
	}
	return addresses
}

// Member is one etcd member of the witness.
type Member struct {
	Name          string `toml:"name"`
	ClientAddress string `toml:"client_address"`
	PeerAddress   string `toml:"peer_address"`
}

// Server is the content of witness.toml. Once it is loaded, all paths are absolute.
// The comments of its fields are the text of docs/reference/configuration.md.
type Server struct {
	// Name selects this host's entry in Members.
	Name string `toml:"name"`
	// DataDirectory holds etcd/.
	DataDirectory string `toml:"data_directory,omitempty"`
	// RunDirectory holds witness.pid, and what lets a witness with one member keep its incarnation.
	RunDirectory string `toml:"run_directory,omitempty"`
	// ListenIP is the address to bind. The default is the member's IP address, or 0.0.0.0 for a host name.
	ListenIP string `toml:"listen_ip,omitempty"`
	// MetricsAddress is HOST:PORT for etcd's /metrics and /health, which any certificate of the fleet may read.
	MetricsAddress string `toml:"metrics_address,omitempty"`
	// LogLevel is "debug", "info", "warn" or "error".
	LogLevel slog.Level `toml:"log_level,omitzero"`
	// TLS holds the member's credentials.
	TLS pki.Files `toml:"tls,omitempty"`
	// Members lists one or three, each with a name, a client_address for the nodes and a peer_address for the others.
	Members []Member `toml:"members"`
}

// GetOwnMember returns the member called Name, or the zero Member.
func (w *Server) GetOwnMember() Member {
	for _, member := range w.Members {
		if member.Name == w.Name {
			return member
		}
	}
	return Member{}
}

// ListOwnHosts returns the hosts at which nodes and other members reach this member.
func (w *Server) ListOwnHosts() []string {
	member := w.GetOwnMember()
	clientHost, _, _ := net.SplitHostPort(member.ClientAddress) // Validate reports an invalid address.
	peerHost, _, _ := net.SplitHostPort(member.PeerAddress)
	if peerHost == clientHost || len(w.Members) == 1 {
		return []string{clientHost}
	}
	return []string{clientHost, peerHost}
}

// GetListenAddress returns the address to bind for one of this member's addresses.
// ListenIP replaces the host of socket.GetBindAddress.
func (w *Server) GetListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(socket.GetBindAddress(address))
	return net.JoinHostPort(cmp.Or(w.ListenIP, host), port)
}

// PIDPath returns the path of the file that holds the member's process ID.
func (w *Server) PIDPath() string { return filepath.Join(w.RunDirectory, "witness.pid") }
