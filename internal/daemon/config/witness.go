package config

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"twindisk/internal/platform/pki"
	"twindisk/internal/witness/setup"
)

// The default directories of a witness member. They differ from a node's, so that one host can run both.
const (
	DefaultWitnessDataDirectory = "/var/lib/twindisk-witness"
	DefaultWitnessRunDirectory  = "/run/twindisk-witness"
)

// The settings that the witness's packages take.
type (
	WitnessClient = setup.Client
	Member        = setup.Member
	Witness       = setup.Server
)

// witnessDocument is a Witness with the methods of document.
type witnessDocument struct{ *Witness }

func validateWitnessClient(w WitnessClient) error {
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
func (f *Fleet) Validate() error { return validateWitnessClient(f.Witness) }

// NewDefaultWitness returns the values of the keys that a file leaves out.
func NewDefaultWitness() *Witness {
	return &Witness{
		DataDirectory: DefaultWitnessDataDirectory,
		RunDirectory:  DefaultWitnessRunDirectory,
		TLS:           pki.NewFiles("", "witness"),
	}
}

// LoadWitness reads and validates a witness.toml.
func LoadWitness(path string) (*Witness, error) {
	witness := NewDefaultWitness()
	if err := loadFile(path, &witnessDocument{witness}, "name", "members"); err != nil {
		return nil, err
	}
	return witness, nil
}

func (w *witnessDocument) resolvePaths(directory string) {
	resolve(directory, &w.DataDirectory, &w.RunDirectory)
	resolveFiles(directory, &w.TLS)
}

// Validate returns an error that names each invalid key.
func (w *witnessDocument) Validate() error {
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
