package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/pki"
)

// clientCommonNames maps the directory of each key that belongs to no server to its common name.
var clientCommonNames = map[string]string{"operator": pki.OperatorCommonName, "metrics": pki.MetricsCommonName}

// RekeyNode revokes the key of one node, and gives it a new key and certificate. It returns the
// directories whose hosts need the list: the node's, its peer's, and those of the witness members and the control API's clients, in that order.
func (f Fleet) RekeyNode(pair string, node block.NodeID) ([]string, error) {
	if !slices.Contains(f.ListPairs(), pair) {
		return nil, fmt.Errorf("the fleet directory %s has no pair %q", f, pair)
	}
	own := filepath.Join(pair, node.String())
	directories := slices.Concat([]string{own, filepath.Join(pair, node.Peer().String())}, f.ListMembers(), []string{"operator"}, f.listClientDirectories())
	return f.replaceKey(pki.NewFiles(f.join(own), "node"), pki.NewNodeIdentity(pair, node), directories)
}

// Rekey is RekeyNode for "operator", "metrics", a named client or a witness member, whose key every host must refuse.
// For a member, it also reissues the certificates of the others.
func (f Fleet) Rekey(name string) ([]string, error) {
	own := filepath.Join(clientsDirectory, name)
	if !slices.Contains(f.listClientDirectories(), own) {
		own = name
	}
	directories := slices.Concat([]string{own, "operator"}, f.ListMembers(), f.listClientDirectories())
	directories = append(directories[:1], slices.DeleteFunc(directories[1:], func(other string) bool { return other == own })...)
	for _, pair := range f.ListPairs() {
		directories = append(directories, filepath.Join(pair, "a"), filepath.Join(pair, "b"))
	}
	if own != name {
		identity, err := pki.ReadIdentity(f.GetClientFiles(name))
		if err != nil {
			return nil, err
		}
		return f.replaceKey(f.GetClientFiles(name), identity, directories)
	}
	if commonName, isClient := clientCommonNames[name]; isClient {
		return f.replaceKey(pki.NewFiles(f.join(name), name), pki.Identity{CommonName: commonName}, directories)
	}
	if !slices.Contains(f.ListMembers(), name) {
		return nil, fmt.Errorf("the key to replace must be PAIR a|b, operator, metrics, a client or one of %v, got %q", f.ListMembers(), name)
	}
	files := pki.NewFiles(f.join(name), "witness")
	generationNames, err := pki.ListGenerationNames(files)
	if err != nil {
		return nil, err
	}
	identities := map[string]pki.Identity{}
	for _, member := range f.ListMembers() {
		hosts, err := f.listMemberHosts(member)
		if err != nil {
			return nil, err
		}
		identities[member] = pki.Identity{CommonName: pki.WitnessCommonName, Hosts: append(hosts, pki.AddGenerationName(generationNames)...)}
	}
	authority, err := pki.LoadAuthority(f.join("ca"))
	if err != nil {
		return nil, err
	}
	for member, identity := range identities {
		if member == name {
			continue // Its old key must not get the new name.
		}
		if err := authority.Issue(pki.NewFiles(f.join(member), "witness"), identity, pki.DefaultValidity); err != nil {
			return nil, err
		}
	}
	return f.replaceKey(files, identities[name], directories)
}

// replaceKey revokes the key in files, writes the list to directories, and returns their paths.
func (f Fleet) replaceKey(files pki.Files, identity pki.Identity, directories []string) (paths []string, err error) {
	authority, err := pki.LoadAuthority(f.join("ca"))
	if err != nil {
		return nil, err
	}
	list, err := pki.RevokeKey(f.join("ca", pki.RevocationFileName), files, filepath.Join(directories[0], filepath.Base(files.Key)))
	if err != nil {
		return nil, err
	}
	for _, name := range directories {
		if err := pki.WriteRevocationList(f.join(name, pki.RevocationFileName), list); err != nil {
			return nil, err
		}
		paths = append(paths, f.join(name))
	}
	return paths, authority.IssueWithNewKey(files, identity)
}

// copyRevocations gives the host of directory the fleet's list of revoked keys, if that exists.
func (f Fleet) copyRevocations(directory string) error {
	list, err := os.ReadFile(f.join("ca", pki.RevocationFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return pki.WriteRevocationList(filepath.Join(directory, pki.RevocationFileName), list)
}
