package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"time"
)

// ReadExpiry returns the time at which the certificate on disk expires.
func ReadExpiry(files Files) (time.Time, error) {
	keyPair, err := files.loadKeyPair()
	if err != nil {
		return time.Time{}, err
	}
	return keyPair.Leaf.NotAfter, nil
}

// ReadAuthorityExpiry returns the time at which the last certificate in files.CA expires.
// During a replacement of the CA, that file also holds the one that is being retired.
func ReadAuthorityExpiry(files Files) (time.Time, error) {
	certificates, err := ReadCertificates(files.CA)
	if err != nil {
		return time.Time{}, err
	}
	return slices.MaxFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter, nil
}

// FetchExpiry returns the time at which the certificate of the TLS server at address expires, also if that has passed.
func FetchExpiry(ctx context.Context, config *tls.Config, address string) (time.Time, error) {
	connection, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid && invalid.Reason == x509.Expired {
		return invalid.Cert.NotAfter, nil
	}
	if err != nil {
		return time.Time{}, err
	}
	defer connection.Close()
	return connection.(*tls.Conn).ConnectionState().PeerCertificates[0].NotAfter, nil
}
