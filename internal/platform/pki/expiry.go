package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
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
// During a change of CA, that file also holds the one that is being retired.
func ReadAuthorityExpiry(files Files) (expiry time.Time, err error) {
	text, err := readFile(files.CA)
	if err != nil {
		return expiry, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && certificate.NotAfter.After(expiry) {
			expiry = certificate.NotAfter
		}
	}
	if expiry.IsZero() {
		return expiry, fmt.Errorf("CA file %s holds no PEM certificate", files.CA)
	}
	return expiry, nil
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
