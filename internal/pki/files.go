package pki

import (
	"crypto/tls"

	"twindisk/internal/smallfile"
)

// maxFileSize holds a bundle of CA certificates, or a list of 40,000 revoked keys.
const maxFileSize = 4 << 20

func readFile(path string) ([]byte, error) { return smallfile.Read(path, maxFileSize) }

func readKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := readFile(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := readFile(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
