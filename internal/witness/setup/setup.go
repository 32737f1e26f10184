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
type Server struct {
	// Name selects this host's entry in Members.
	Name          string `toml:"name"`
	DataDirectory string `toml:"data_directory,omitempty"`
	RunDirectory  string `toml:"run_directory,omitempty"`
	// ListenIP is the address to bind. See GetListenAddress for its default.
	ListenIP string `toml:"listen_ip,omitempty"`
	// MetricsAddress serves etcd's /metrics and /health over mutual TLS.
	MetricsAddress string     `toml:"metrics_address,omitempty"`
	LogLevel       slog.Level `toml:"log_level,omitzero"`
	TLS            pki.Files  `toml:"tls,omitempty"`
	Members        []Member   `toml:"members"`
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
