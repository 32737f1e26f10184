// Package provision writes the configuration and certificates of a fleet, one
// directory per host. Its functions need no running witness, are safe to repeat,
// and replace no key and no configuration file.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/socket"
)

// The default ports. A witness member's peer port is its client port plus one.
const (
	DefaultReplicationPort = 7420
	DefaultWitnessPort     = 7421
	// ControlPortOffset is the distance of a node's control port from its replication port.
	ControlPortOffset = 3
)

// reservedNames are those of the fleet directory's own subdirectories.
var reservedNames = []string{"ca", "operator", "metrics", "witness", "witness0", "witness1", "witness2"}

// Fleet is the path of a fleet directory. It holds ca/, operator/, metrics/, clients.d/,
// witness/ (or witness0/ to witness2/), and PAIR/a/ and PAIR/b/ for each pair.
type Fleet string

// OperatorConfigPath returns the path of fleet.toml.
func (f Fleet) OperatorConfigPath() string { return f.join("operator", "fleet.toml") }

// WitnessConfigPath returns the path of a member's witness.toml.
func (f Fleet) WitnessConfigPath(member string) string { return f.join(member, "witness.toml") }

// NodeConfigPath returns the path of a node's node.toml.
func (f Fleet) NodeConfigPath(pair string, node block.NodeID) string {
	return f.join(pair, node.String(), "node.toml")
}

// ListPairs returns the sorted names of the pairs in the directory.
func (f Fleet) ListPairs() []string { return f.listDirectories("*/a/node.toml") }

// ListMembers returns the sorted names of the witness members in the directory.
func (f Fleet) ListMembers() []string { return f.listDirectories("witness*/witness.toml") }

func (f Fleet) listDirectories(pattern string) []string {
	names, _ := fs.Glob(os.DirFS(string(f)), pattern) // Glob fails only on a malformed pattern.
	for index, path := range names {
		names[index], _, _ = strings.Cut(path, "/")
	}
	return names
}

func (f Fleet) join(elements ...string) string {
	return filepath.Join(string(f), filepath.Join(elements...))
}

// WitnessOptions describes a witness. An empty directory selects the default.
type WitnessOptions struct {
	// Addresses holds HOST or HOST:PORT for each of one or three members.
	Addresses                   []string
	DataDirectory, RunDirectory string
}

// CreateWitness creates the CA, the operator's and the metrics credentials, and a directory per member.
// It reissues the certificate of a member whose address has changed.
func (f Fleet) CreateWitness(options WitnessOptions) error {
	members := make([]config.Member, len(options.Addresses))
	var endpoints []string
	for index, address := range options.Addresses {
		address = addDefaultPort(address, DefaultWitnessPort)
		members[index] = config.Member{Name: "witness", ClientAddress: address, PeerAddress: addToPort(address, 1)}
		if len(members) > 1 {
			members[index].Name += strconv.Itoa(index)
		}
		endpoints = append(endpoints, address)
	}
	if err := config.ValidateMembers(members); err != nil {
		return err
	}
	for _, member := range members {
		path := f.WitnessConfigPath(member.Name)
		if existing, err := config.LoadWitness(path); err == nil && !slices.EqualFunc(existing.Members, members, hasSameClientAddress) {
			return fmt.Errorf("%s already has a witness at other addresses: to move it, first edit %s", f, path)
		}
	}
	authority, err := f.createOperator(config.WitnessClient{Endpoints: endpoints})
	if err != nil {
		return err
	}
	for _, member := range members {
		if err := os.MkdirAll(f.join(member.Name), 0o750); err != nil {
			return err
		}
		settings := &config.Witness{Name: member.Name, DataDirectory: options.DataDirectory, RunDirectory: options.RunDirectory, Members: members}
		if err := config.Create(f.WitnessConfigPath(member.Name), settings); err != nil {
			return err
		}
		hosts, err := f.listMemberHosts(member.Name)
		if err != nil {
			return err
		}
		err = f.issueIfMissing(authority, f.join(member.Name), "witness", pki.Identity{CommonName: pki.WitnessCommonName, Hosts: hosts})
		if files := pki.NewFiles(f.join(member.Name), "witness"); err == nil && pki.CheckHosts(files, hosts) != nil {
			err = authority.Renew(files, pki.DefaultValidity, hosts...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func hasSameClientAddress(a, b config.Member) bool { return a.ClientAddress == b.ClientAddress }

// listMemberHosts returns the hosts for which a member's certificate must be valid, according to its witness.toml.
func (f Fleet) listMemberHosts(member string) ([]string, error) {
	settings, err := config.LoadWitness(f.WitnessConfigPath(member))
	if err != nil {
		return nil, err
	}
	return settings.ListOwnHosts(), nil
}

func (f Fleet) createOperator(witness config.WitnessClient) (*pki.Authority, error) {
	if existing, err := config.LoadFleet(f.OperatorConfigPath()); err == nil && !slices.Equal(existing.Witness.Endpoints, witness.Endpoints) {
		return nil, fmt.Errorf("%s already has a witness at %v: to move it, first edit %s", f, existing.Witness.Endpoints, f.OperatorConfigPath())
	}
	// Every directory with credentials has a copy of ca.crt.
	if issued := f.listDirectories("*/ca.crt"); len(issued) > 0 && !slices.Contains(issued, "ca") {
		return nil, fmt.Errorf("%s has certificates, but their CA is missing: restore %s, or use an empty directory for a new fleet", f.join(issued[0]), f.join("ca"))
	}
	authority, err := pki.CreateAuthority(f.join("ca"))
	if err != nil {
		return nil, err
	}
	for name, commonName := range clientCommonNames {
		if err := f.issueIfMissing(authority, f.join(name), name, pki.Identity{CommonName: commonName}); err != nil {
			return nil, err
		}
	}
	return authority, config.Create(f.OperatorConfigPath(), &config.Fleet{Witness: witness})
}

// PairOptions describes a pair. An empty directory selects the default.
type PairOptions struct {
	Name string
	// Addresses holds HOST or HOST:PORT for each node.
	Addresses                   [2]string
	DataDirectory, RunDirectory string
	// ControlPortOffset is added to the replication port for control_address. With 0, the nodes have none.
	ControlPortOffset int
	// Configure, if set, edits each node's settings before they are written.
	Configure func(*config.Node)
}

// CreatePair writes the directories of both nodes. CreateWitness must have run.
func (f Fleet) CreatePair(options PairOptions) error {
	if err := pki.ValidatePairName(options.Name); err != nil {
		return err
	}
	if slices.Contains(reservedNames, options.Name) {
		return fmt.Errorf("pair name %q is reserved", options.Name)
	}
	operator, authority, err := f.loadOperator()
	if err != nil {
		return err
	}
	var nodes [2]*config.Node
	for _, node := range []block.NodeID{block.NodeA, block.NodeB} {
		settings := config.NewDefaultNode()
		settings.Pair, settings.Node = options.Name, node
		settings.DataDirectory = cmp.Or(options.DataDirectory, settings.DataDirectory)
		settings.RunDirectory = cmp.Or(options.RunDirectory, settings.RunDirectory)
		settings.ListenAddress = addDefaultPort(options.Addresses[node], DefaultReplicationPort)
		settings.PeerAddress = addDefaultPort(options.Addresses[node.Peer()], DefaultReplicationPort)
		settings.Witness.Endpoints = operator.Witness.Endpoints
		if options.ControlPortOffset != 0 {
			settings.ControlAddress = socket.GetBindAddress(addToPort(settings.ListenAddress, options.ControlPortOffset))
		}
		if options.Configure != nil {
			options.Configure(settings)
		}
		if err := settings.Validate(); err != nil {
			return err
		}
		settings.ListenAddress = socket.GetBindAddress(settings.ListenAddress)
		path := f.NodeConfigPath(options.Name, node)
		if existing, err := config.LoadNode(path); err == nil && existing.PeerAddress != settings.PeerAddress {
			return fmt.Errorf("pair %q already exists with other addresses: choose another name, or edit %s", options.Name, path)
		}
		nodes[node] = settings
	}
	for _, settings := range nodes {
		path := f.NodeConfigPath(options.Name, settings.Node)
		if err := f.issueIfMissing(authority, filepath.Dir(path), "node", pki.NewNodeIdentity(options.Name, settings.Node)); err != nil {
			return err
		}
		if err := config.Create(path, settings); err != nil {
			return err
		}
	}
	return nil
}

func (f Fleet) loadOperator() (*config.Fleet, *pki.Authority, error) {
	operator, err := config.LoadFleet(f.OperatorConfigPath())
	if err != nil {
		return nil, nil, fmt.Errorf("run `twindisk init witness` first: %w", err)
	}
	authority, err := pki.LoadAuthority(f.join("ca"))
	return operator, authority, err
}

// listCredentials returns the files of the operator, Prometheus, each client, each witness member and each node.
func (f Fleet) listCredentials() []pki.Files {
	credentials := []pki.Files{pki.NewFiles(f.join("operator"), "operator"), pki.NewFiles(f.join("metrics"), "metrics")}
	for _, directory := range f.listClientDirectories() {
		credentials = append(credentials, f.GetClientFiles(filepath.Base(directory)))
	}
	for _, member := range f.ListMembers() {
		credentials = append(credentials, pki.NewFiles(f.join(member), "witness"))
	}
	for _, pair := range f.ListPairs() {
		credentials = append(credentials, pki.NewFiles(f.join(pair, "a"), "node"), pki.NewFiles(f.join(pair, "b"), "node"))
	}
	return credentials
}

// Renew reissues every certificate with its existing key, and returns their paths.
// A witness member's certificate follows the addresses in its witness.toml.
func (f Fleet) Renew(validity time.Duration) (paths []string, err error) {
	authority, err := pki.LoadAuthority(f.join("ca"))
	if err != nil {
		return nil, err
	}
	requiredHosts := map[pki.Files][]string{}
	for _, member := range f.ListMembers() {
		if requiredHosts[pki.NewFiles(f.join(member), "witness")], err = f.listMemberHosts(member); err != nil {
			return nil, err
		}
	}
	for _, files := range f.listCredentials() {
		if err := authority.Renew(files, validity, requiredHosts[files]...); err != nil {
			return paths, err
		}
		paths = append(paths, files.Certificate)
	}
	return paths, nil
}

// ReplaceAuthority performs one step of the replacement of the CA, and returns the directories that it has written.
func (f Fleet) ReplaceAuthority(step pki.ReplacementStep) (directories []string, err error) {
	credentials := f.listCredentials()
	for _, files := range credentials {
		directories = append(directories, filepath.Dir(files.CA))
	}
	return directories, step(f.join("ca"), credentials)
}

func (f Fleet) issueIfMissing(authority *pki.Authority, directory, name string, identity pki.Identity) error {
	files := pki.NewFiles(directory, name)
	if _, err := os.Stat(files.Certificate); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := authority.Issue(files, identity, pki.DefaultValidity); err != nil {
		return err
	}
	return f.copyRevocations(directory)
}

// addToPort leaves it to the configuration's validation to report an invalid address.
func addToPort(address string, offset int) string {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort(host, strconv.Itoa(port+offset))
}

func addDefaultPort(address string, port int) string {
	if _, _, err := net.SplitHostPort(address); err == nil {
		return address
	}
	return net.JoinHostPort(strings.Trim(address, "[]"), strconv.Itoa(port))
}
