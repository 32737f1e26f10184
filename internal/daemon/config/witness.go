package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"twindisk/internal/platform/pki"
)

// The default directories of a witness member. They differ from a node's, so that one host can run both.
const (
	DefaultWitnessDataDirectory = "/var/lib/twindisk-witness"
	DefaultWitnessRunDirectory  = "/run/twindisk-witness"
)

// WitnessClient says how to reach the witness.
type WitnessClient struct {
	// Endpoints holds each member as HOST:PORT or https://HOST:PORT.
	Endpoints []string  `toml:"endpoints"`
	TLS       pki.Files `toml:"tls,omitempty"`
}

// ListAddresses returns the endpoints as HOST:PORT.
func (w WitnessClient) ListAddresses() []string {
	addresses := make([]string, len(w.Endpoints))
	for index, endpoint := range w.Endpoints {
		addresses[index] = strings.TrimSuffix(strings.TrimPrefix(endpoint, "https://"), "/")
	}
	return addresses
}

func (w WitnessClient) validate() error {
	if len(w.Endpoints) == 0 {
		return errors.New("witness.endpoints must list at least one HOST:PORT")
	}
	var problems []error
	if w.TLS != (pki.Files{}) {
		problems = append(problems, checkFiles("witness.tls", w.TLS))
	}
	for _, address := range w.ListAddresses() {
		problems = append(problems, checkAddress("witness.endpoints", address, false))
	}
	return errors.Join(problems...)
}

// Fleet is the content of fleet.toml, with which an operator reaches the witness.
type Fleet struct {
	Witness WitnessClient `toml:"witness"`
}

// LoadFleet reads and validates a fleet.toml.
func LoadFleet(path string) (*Fleet, error) {
	fleet := &Fleet{Witness: WitnessClient{TLS: pki.NewFiles("", "operator")}}
	if err := loadFile(path, fleet); err != nil {
		return nil, err
	}
	return fleet, nil
}

func (f *Fleet) resolvePaths(directory string) { resolveFiles(directory, &f.Witness.TLS) }

// Validate returns an error that names each invalid key.
func (f *Fleet) Validate() error { return f.Witness.validate() }

// Member is one etcd member of the witness.
type Member struct {
	Name          string `toml:"name"`
	ClientAddress string `toml:"client_address"`
	PeerAddress   string `toml:"peer_address"`
}

// Witness is the content of witness.toml. After LoadWitness all paths are absolute.
type Witness struct {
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

// LoadWitness reads and validates a witness.toml.
func LoadWitness(path string) (*Witness, error) {
	witness := &Witness{
		DataDirectory: DefaultWitnessDataDirectory,
		RunDirectory:  DefaultWitnessRunDirectory,
		TLS:           pki.NewFiles("", "witness"),
	}
	if err := loadFile(path, witness, "name", "members"); err != nil {
		return nil, err
	}
	return witness, nil
}

func (w *Witness) resolvePaths(directory string) {
	resolve(directory, &w.DataDirectory, &w.RunDirectory)
	resolveFiles(directory, &w.TLS)
}

// Validate returns an error that names each invalid key.
func (w *Witness) Validate() error {
	problems := []error{
		checkNotEmpty("data_directory", w.DataDirectory),
		checkNotEmpty("run_directory", w.RunDirectory),
		checkFiles("tls", w.TLS),
		ValidateMembers(w.Members),
	}
	if w.GetOwnMember() == (Member{}) {
		problems = append(problems, fmt.Errorf("name %q is not in members", w.Name))
	}
	if w.ListenIP != "" && net.ParseIP(w.ListenIP) == nil {
		problems = append(problems, fmt.Errorf("listen_ip must be an IP address, got %q", w.ListenIP))
	}
	if w.MetricsAddress != "" {
		problems = append(problems, checkAddress("metrics_address", w.MetricsAddress, true))
	}
	return errors.Join(problems...)
}

// ValidateMembers accepts one or three members with distinct names and addresses.
func ValidateMembers(members []Member) error {
	if len(members) != 1 && len(members) != 3 {
		return fmt.Errorf("members must have 1 or 3 entries, got %d", len(members))
	}
	var problems []error
	var seen []string
	for _, member := range members {
		if member.Name == "" || strings.ContainsAny(member.Name, "=,&;+%") {
			problems = append(problems, fmt.Errorf("members.name must not be empty or contain one of =,&;+%%, got %q", member.Name))
		}
		problems = append(problems,
			checkAddress("members.client_address", member.ClientAddress, false),
			checkAddress("members.peer_address", member.PeerAddress, false))
		for _, value := range []string{member.Name, member.ClientAddress, member.PeerAddress} {
			if slices.Contains(seen, value) {
				problems = append(problems, fmt.Errorf("members lists %q twice", value))
			}
			seen = append(seen, value)
		}
	}
	return errors.Join(problems...)
}

// GetOwnMember returns the member called Name, or the zero Member.
func (w *Witness) GetOwnMember() Member {
	for _, member := range w.Members {
		if member.Name == w.Name {
			return member
		}
	}
	return Member{}
}

// ListOwnHosts returns the hosts at which nodes and other members reach this member.
func (w *Witness) ListOwnHosts() []string {
	member := w.GetOwnMember()
	clientHost, _, _ := net.SplitHostPort(member.ClientAddress) // Validate reports an invalid address.
	peerHost, _, _ := net.SplitHostPort(member.PeerAddress)
	if peerHost == clientHost || len(w.Members) == 1 {
		return []string{clientHost}
	}
	return []string{clientHost, peerHost}
}

// GetListenAddress returns the address to bind for one of this member's addresses.
// ListenIP replaces the host of GetBindAddress.
func (w *Witness) GetListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(GetBindAddress(address))
	return net.JoinHostPort(cmp.Or(w.ListenIP, host), port)
}

// PIDPath returns the path of the file that holds the member's process ID.
func (w *Witness) PIDPath() string { return filepath.Join(w.RunDirectory, "witness.pid") }
