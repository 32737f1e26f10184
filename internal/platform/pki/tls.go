package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"twindisk/internal/base/block"
)

// Files holds the paths of one subject's PEM files.
type Files struct {
	CA          string `toml:"ca,omitempty"`
	Certificate string `toml:"certificate,omitempty"`
	Key         string `toml:"key,omitempty"`
}

// NewFiles returns the paths of ca.crt, NAME.crt and NAME.key in directory.
func NewFiles(directory, name string) Files {
	return Files{
		CA:          filepath.Join(directory, "ca.crt"),
		Certificate: filepath.Join(directory, name+".crt"),
		Key:         filepath.Join(directory, name+".key"),
	}
}

func (f Files) loadKeyPair() (*tls.Certificate, error) {
	certificate, certificateErr := readFile(f.Certificate)
	key, keyErr := readFile(f.Key)
	keyPair, err := tls.X509KeyPair(certificate, key)
	if err = cmp.Or(certificateErr, keyErr, err); err != nil {
		return nil, fmt.Errorf("load certificate %s with key %s: %w", f.Certificate, f.Key, err)
	}
	return &keyPair, nil
}

// CheckHosts fails unless the certificate in files is valid for each of hosts.
func CheckHosts(files Files, hosts []string) error {
	keyPair, err := files.loadKeyPair()
	if err != nil {
		return err
	}
	for _, host := range hosts {
		if keyPair.Leaf.VerifyHostname(host) != nil {
			return fmt.Errorf("certificate %s is not valid for %s", files.Certificate, host)
		}
	}
	return nil
}

// NewReplicationConfigs returns the TLS configurations with which node accepts and
// dials replication connections. Both accept only the other node of the same pair.
// It fails if the certificate in files is expired or belongs to another node.
func NewReplicationConfigs(files Files, pair string, node block.NodeID) (server, client *tls.Config, err error) {
	source, err := loadCredentials(files)
	if err != nil {
		return nil, nil, err
	}
	options := x509.VerifyOptions{Roots: source.roots, DNSName: formatNodeName(pair, node)}
	if _, err := source.current.Load().Leaf.Verify(options); err != nil {
		return nil, nil, fmt.Errorf("certificate %s is not valid for node %s of pair %q: %w", files.Certificate, node, pair, err)
	}
	peerName := formatNodeName(pair, node.Peer())
	server = source.newServerConfig(func(peer *x509.Certificate) error { return peer.VerifyHostname(peerName) })
	client = source.newClientConfig()
	client.ServerName = peerName
	client.MinVersion = tls.VersionTLS13
	return server, client, nil
}

// NewMetricsServerConfig returns a server configuration that accepts only the
// fleet's metrics and operator certificates.
func NewMetricsServerConfig(files Files) (*tls.Config, error) {
	source, err := loadCredentials(files)
	if err != nil {
		return nil, err
	}
	return source.newServerConfig(func(peer *x509.Certificate) error {
		if name := peer.Subject.CommonName; name != MetricsCommonName && name != OperatorCommonName {
			return fmt.Errorf("certificate %q may not read metrics", name)
		}
		return nil
	}), nil
}

// NewFleetServerConfig returns a server configuration that accepts every certificate of the fleet.
func NewFleetServerConfig(files Files) (*tls.Config, error) {
	source, err := loadCredentials(files)
	if err != nil {
		return nil, err
	}
	return source.newServerConfig(func(*x509.Certificate) error { return nil }), nil
}

// NewClientConfig returns a client configuration that verifies servers by host name.
func NewClientConfig(files Files) (*tls.Config, error) {
	source, err := loadCredentials(files)
	if err != nil {
		return nil, err
	}
	return source.newClientConfig(), nil
}

// credentials reads the certificate, the key and the revoked keys at every handshake, and the CA once.
type credentials struct {
	files   Files
	roots   *x509.CertPool
	revoked *RevocationList
	current atomic.Pointer[tls.Certificate]
}

func loadCredentials(files Files) (*credentials, error) {
	text, err := readFile(files.CA)
	if err != nil {
		return nil, fmt.Errorf("load the CA certificate: %w", err)
	}
	source := &credentials{files: files, roots: x509.NewCertPool()}
	if !source.roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("CA file %s holds no PEM certificate", files.CA)
	}
	if source.revoked, err = LoadRevocationList(files); err != nil {
		return nil, err
	}
	keyPair, err := files.loadKeyPair()
	if err != nil {
		return nil, err
	}
	source.current.Store(keyPair)
	return source, nil
}

// reload keeps the previous certificate while the files are unreadable or partly copied.
func (c *credentials) reload() *tls.Certificate {
	keyPair, err := c.files.loadKeyPair()
	if err != nil {
		slog.Warn("using the previously loaded certificate", "error", err)
		return c.current.Load()
	}
	c.current.Store(keyPair)
	return keyPair
}

func (c *credentials) newClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS12,
		RootCAs:              c.roots,
		VerifyConnection:     c.revoked.checkConnection,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.reload(), nil },
	}
}

func (c *credentials) newServerConfig(authorize func(peer *x509.Certificate) error) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              c.roots,
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.reload(), nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			return errors.Join(c.revoked.checkConnection(state), authorize(state.PeerCertificates[0]))
		},
	}
}
