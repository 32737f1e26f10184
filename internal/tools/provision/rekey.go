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

// RekeyNode revokes the key of one node, and gives it a new key and certificate. It returns the
// directories that have changed: the node's, its peer's and those of the witness members, in that order.
func (f Fleet) RekeyNode(pair string, node block.NodeID) ([]string, error) {
	authority, err := pki.LoadAuthority(f.join("ca"))
	if err != nil {
		return nil, err
	}
	if !slices.Contains(f.ListPairs(), pair) {
		return nil, fmt.Errorf("the fleet directory %s has no pair %q", f, pair)
	}
	files := pki.NewFiles(f.join(pair, node.String()), "node")
	list, err := pki.RevokeKey(f.join("ca", pki.RevocationFileName), files, fmt.Sprintf("node %s of pair %s", node, pair))
	if err != nil {
		return nil, err
	}
	var directories []string
	for _, name := range append([]string{filepath.Join(pair, node.String()), filepath.Join(pair, node.Peer().String())}, f.ListMembers()...) {
		if err := pki.WriteRevocationList(f.join(name, pki.RevocationFileName), list); err != nil {
			return nil, err
		}
		directories = append(directories, f.join(name))
	}
	// The old certificate stays until the end, so the command can be repeated after an error.
	if err := os.Remove(files.Key); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return directories, authority.Issue(files, pki.NewNodeIdentity(pair, node), pki.DefaultValidity)
}
