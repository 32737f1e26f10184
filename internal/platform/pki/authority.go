package pki

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"
	"time"
)

// DefaultValidity is the default lifetime of an issued certificate.
const DefaultValidity = 5 * 365 * 24 * time.Hour

const authorityValidity = 30 * 365 * 24 * time.Hour

// Authority is a fleet's certificate authority.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.Signer
	// trusted holds the certificates in ca.crt, oldest first: certificate, and during a replacement another.
	trusted []*x509.Certificate
}

// CreateAuthority creates ca.crt and ca.key in directory unless they exist, and loads them.
func CreateAuthority(directory string) (*Authority, error) {
	files := NewFiles(directory, "ca")
	if _, err := os.Stat(files.CA); errors.Is(err, fs.ErrNotExist) {
		if err := addAuthority(files.CA, nil, files.Key); err != nil {
			return nil, err
		}
	}
	return LoadAuthority(directory)
}

// addAuthority writes trusted, and a new CA certificate for the key at keyPath, to path. It creates a missing key.
func addAuthority(path string, trusted []*x509.Certificate, keyPath string) error {
	key, err := loadOrCreateKey(keyPath)
	if err != nil {
		return err
	}
	template := newTemplate("twindisk fleet CA", authorityValidity)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return fmt.Errorf("create the CA certificate: %w", err)
	}
	return writeCertificates(path, append(trusted, &x509.Certificate{Raw: encoded})...)
}

// LoadAuthority loads ca.crt and ca.key from directory.
func LoadAuthority(directory string) (*Authority, error) {
	files := NewFiles(directory, "ca")
	trusted, certificateErr := ReadCertificates(files.CA)
	key, keyErr := readKey(files.Key)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return nil, fmt.Errorf("load the CA in %s: %w", directory, err)
	}
	for _, certificate := range trusted {
		if publicKey, ok := certificate.PublicKey.(interface{ Equal(crypto.PublicKey) bool }); ok && publicKey.Equal(key.Public()) {
			return &Authority{certificate: certificate, key: key, trusted: trusted}, nil
		}
	}
	return nil, fmt.Errorf("load the CA in %s: ca.key belongs to no certificate in ca.crt", directory)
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
	template.Subject.OrganizationalUnit = strings.Fields(identity.ClientName)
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
	if err := a.writeTrusted(files); err != nil {
		return err
	}
	return writeCertificates(files.Certificate, &x509.Certificate{Raw: encoded})
}

// writeTrusted gives each of credentials a copy of ca.crt.
func (a *Authority) writeTrusted(credentials ...Files) error {
	for _, files := range credentials {
		if err := writeCertificates(files.CA, a.trusted...); err != nil {
			return err
		}
	}
	return nil
}

// CheckIssuer fails unless this authority has signed the certificate in files.
func (a *Authority) CheckIssuer(files Files) error {
	certificate, err := readCertificate(files.Certificate)
	if err != nil {
		return err
	}
	if err := certificate.CheckSignatureFrom(a.certificate); err != nil {
		return fmt.Errorf("certificate %s was not issued by this fleet's CA: %w", files.Certificate, err)
	}
	return nil
}

// Renew replaces the certificate with one for the same identity and key. Unless it is valid for all of
// requiredHosts, they replace its hosts. It refuses a certificate that this authority did not sign.
func (a *Authority) Renew(files Files, validity time.Duration, requiredHosts ...string) error {
	keyPair, err := files.loadKeyPair()
	if err != nil {
		return err
	}
	if err := a.CheckIssuer(files); err != nil {
		return err
	}
	identity := getIdentity(keyPair.Leaf)
	if CheckHosts(files, requiredHosts) != nil {
		generationNames := slices.DeleteFunc(identity.Hosts, func(name string) bool { return !isGenerationName(name) })
		identity.Hosts = slices.Concat(requiredHosts, generationNames)
	}
	return a.Issue(files, identity, validity)
}

// ReadIdentity returns the subject of the certificate in files.
func ReadIdentity(files Files) (Identity, error) {
	certificate, err := readCertificate(files.Certificate)
	if err != nil {
		return Identity{}, err
	}
	return getIdentity(certificate), nil
}

func getIdentity(certificate *x509.Certificate) Identity {
	identity := Identity{CommonName: certificate.Subject.CommonName, Hosts: certificate.DNSNames}
	identity.ClientName = strings.Join(certificate.Subject.OrganizationalUnit, " ")
	for _, address := range certificate.IPAddresses {
		identity.Hosts = append(identity.Hosts, address.String())
	}
	return identity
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
