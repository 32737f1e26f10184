package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"twindisk/internal/base/block"
)

// Role says which methods of the control API a certificate may call.
type Role string

// The values of Role.
const (
	ReadOnlyRole     Role = "read-only"
	ProvisioningRole Role = "provisioning"
	OperatorRole     Role = "operator"
)

// Roles is ordered so that each role may do all that the earlier ones may.
var Roles = []Role{ReadOnlyRole, ProvisioningRole, OperatorRole}

// Includes reports that r may do all that other, an element of Roles, may.
func (r Role) Includes(other Role) bool { return slices.Index(Roles, r) >= slices.Index(Roles, other) }

// GetCommonName returns the common name of each certificate with r. The witness admits only the operator's.
func (r Role) GetCommonName() string {
	if r == OperatorRole {
		return OperatorCommonName
	}
	return "twindisk-" + string(r)
}

// Caller is a client of the control API.
type Caller struct {
	Name string
	// Role is empty for a node, a witness member and Prometheus.
	Role Role
}

// IdentifyCaller returns the subject of a verified certificate.
func IdentifyCaller(certificate *x509.Certificate) Caller {
	identity := getIdentity(certificate)
	for _, role := range Roles {
		if identity.CommonName == role.GetCommonName() {
			return Caller{cmp.Or(identity.ClientName, string(role)), role}
		}
	}
	return Caller{Name: identity.CommonName}
}

// NewControlServerConfig returns a server configuration that accepts only certificates with a role.
func NewControlServerConfig(files Files) (*tls.Config, error) {
	source, err := loadCredentials(files)
	if err != nil {
		return nil, err
	}
	return source.newServerConfig(func(peer *x509.Certificate) error {
		if caller := IdentifyCaller(peer); caller.Role == "" {
			return fmt.Errorf("certificate %q has no role", caller.Name)
		}
		return nil
	}), nil
}

// NewControlClientConfig returns a client configuration that accepts only node of pair, or with nil either of its nodes.
func NewControlClientConfig(files Files, pair string, node *block.NodeID) (*tls.Config, error) {
	source, err := loadCredentials(files)
	if err != nil {
		return nil, err
	}
	config := source.newClientConfig()
	if config.ServerName = MetricsServerName; node != nil {
		config.ServerName = formatNodeName(pair, *node)
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if name := state.PeerCertificates[0].Subject.CommonName; name != FormatPairCommonName(pair) {
			return fmt.Errorf("the server's certificate is %q, expected a node of pair %q", name, pair)
		}
		return source.revoked.checkConnection(state)
	}
	return config, nil
}
