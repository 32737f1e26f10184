package provision

import (
	"fmt"
	"path/filepath"
	"slices"

	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
)

// clientsDirectory holds a directory for each named client of the control API. No pair can have this name.
const clientsDirectory = "clients.d"

// GetClientFiles returns the credentials of a named client.
func (f Fleet) GetClientFiles(name string) pki.Files {
	return pki.NewFiles(f.join(clientsDirectory, name), "client")
}

// listClientDirectories returns the relative path of each named client's directory.
func (f Fleet) listClientDirectories() []string {
	names := Fleet(f.join(clientsDirectory)).listDirectories("*/client.crt")
	for index, name := range names {
		names[index] = filepath.Join(clientsDirectory, name)
	}
	return names
}

// CreateClient writes the credentials and the fleet.toml of a client of the control API, and returns their directory.
func (f Fleet) CreateClient(name string, role pki.Role) (directory string, err error) {
	if pki.ValidatePairName(name) != nil || slices.Contains(reservedNames, name) {
		return "", fmt.Errorf("a client's name must be valid for a pair, and none of %q, got %q", reservedNames, name)
	}
	if !slices.Contains(pki.Roles, role) {
		return "", fmt.Errorf("role must be one of %q, got %q", pki.Roles, role)
	}
	operator, authority, err := f.loadOperator()
	if err != nil {
		return "", err
	}
	directory, identity := f.join(clientsDirectory, name), pki.Identity{CommonName: role.GetCommonName(), ClientName: name}
	if existing, err := pki.ReadIdentity(f.GetClientFiles(name)); err == nil && existing.CommonName != identity.CommonName {
		return "", fmt.Errorf("client %q exists with another role: choose another name", name)
	}
	if err := f.issueIfMissing(authority, directory, "client", identity); err != nil {
		return "", err
	}
	operator.Witness.TLS = pki.NewFiles("", "client")
	return directory, config.Create(filepath.Join(directory, "fleet.toml"), operator)
}
