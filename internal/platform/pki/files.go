package pki

import (
	"bytes"
	"crypto/tls"

	"twindisk/internal/platform/smallfile"
)

// maxFileSize holds a bundle of CA certificates, or a list of 40,000 revoked keys.
const maxFileSize = 4 << 20

// readFile removes each byte order mark, of which joined files have several.
func readFile(path string) ([]byte, error) {
	text, err := smallfile.Read(path, maxFileSize)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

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
