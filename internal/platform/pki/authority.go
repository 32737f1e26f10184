package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
)

// DefaultValidity is the default lifetime of an issued certificate.
const DefaultValidity = 5 * 365 * 24 * time.Hour

const (
	authorityValidity = 30 * 365 * 24 * time.Hour
	certificateBlock  = "CERTIFICATE"
	keyBlock          = "PRIVATE KEY"
)

// Authority is a fleet's certificate authority.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// CreateAuthority creates ca.crt and ca.key in directory unless they exist, and loads them.
func CreateAuthority(directory string) (*Authority, error) {
	certificatePath := filepath.Join(directory, "ca.crt")
	if _, err := os.Stat(certificatePath); !errors.Is(err, fs.ErrNotExist) {
		return LoadAuthority(directory)
	}
	key, err := loadOrCreateKey(filepath.Join(directory, "ca.key"))
	if err != nil {
		return nil, err
	}
	template := newTemplate("twindisk fleet CA", authorityValidity)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the CA certificate: %w", err)
	}
	if err := writePEM(certificatePath, certificateBlock, encoded, 0o644); err != nil {
		return nil, err
	}
	return LoadAuthority(directory)
}

// LoadAuthority loads ca.crt and ca.key from directory.
func LoadAuthority(directory string) (*Authority, error) {
	keyPair, err := readKeyPair(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "ca.key"))
	if err != nil {
		return nil, fmt.Errorf("load the CA in %s: %w", directory, err)
	}
	return &Authority{certificate: keyPair.Leaf, key: keyPair.PrivateKey}, nil
}

// Issue writes a certificate for identity, and a copy of the CA certificate. It
// creates files.Key only if it is missing, so that a renewal changes a single file.
func (a *Authority) Issue(files Files, identity Identity, validity time.Duration) error {
	if validity <= 0 {
		return fmt.Errorf("certificate validity must be positive, got %v", validity)
	}
	key, err := loadOrCreateKey(files.Key)
	if err != nil {
		return err
	}
	template := newTemplate(identity.CommonName, validity)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if len(identity.Hosts) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range identity.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key.Public(), a.key)
	if err != nil {
		return fmt.Errorf("create the certificate of %s: %w", identity.CommonName, err)
	}
	if err := writePEM(files.CA, certificateBlock, a.certificate.Raw, 0o644); err != nil {
		return err
	}
	return writePEM(files.Certificate, certificateBlock, encoded, 0o644)
}

// Renew replaces the certificate with one for the same identity and key. Unless it is valid for all of
// requiredHosts, they replace its hosts. It refuses a certificate that this authority did not sign.
func (a *Authority) Renew(files Files, validity time.Duration, requiredHosts ...string) error {
	keyPair, err := files.loadKeyPair()
	if err != nil {
		return err
	}
	if err := keyPair.Leaf.CheckSignatureFrom(a.certificate); err != nil {
		return fmt.Errorf("certificate %s was not issued by this fleet's CA: %w", files.Certificate, err)
	}
	identity := Identity{CommonName: keyPair.Leaf.Subject.CommonName, Hosts: keyPair.Leaf.DNSNames}
	for _, address := range keyPair.Leaf.IPAddresses {
		identity.Hosts = append(identity.Hosts, address.String())
	}
	if CheckHosts(files, requiredHosts) != nil {
		generationNames := slices.DeleteFunc(identity.Hosts, func(name string) bool { return !isGenerationName(name) })
		identity.Hosts = slices.Concat(requiredHosts, generationNames)
	}
	return a.Issue(files, identity, validity)
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName},
		// A server whose clock was reset by a power outage must still reach its peer.
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Now().Add(validity),
		BasicConstraintsValid: true,
	}
}

func loadOrCreateKey(path string) (crypto.Signer, error) {
	text, err := readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return createKey(path)
	}
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("key %s is not in PEM format", path)
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("key %s: %w", path, err)
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("key %s is not a signing key", path)
	}
	return signer, nil
}

func createKey(path string) (crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, writePEM(path, keyBlock, encoded, 0o600)
}

func writePEM(path, blockType string, content []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	return renameio.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), mode,
		renameio.WithTempDir(filepath.Dir(path)))
}
