package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"
)

// RevocationFileName is the file beside a CA certificate that lists revoked keys. Each line starts with the
// SHA-256 hash of a public key. It lists keys and not certificates, because each renewal adds a certificate for the same key.
const RevocationFileName = "revoked-keys"

// ErrRevoked refuses a certificate whose key is revoked.
var ErrRevoked = errors.New("the certificate's key is revoked")

type keyHash = [sha256.Size]byte

func hashKey(certificate *x509.Certificate) keyHash {
	return sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
}

// RevocationList holds the keys that a file has ever listed, so a partly copied file restores none. Any goroutine may use it.
type RevocationList struct {
	path     string
	hashes   sync.Map
	keyCount atomic.Int64
}

// LoadRevocationList reads the list beside files.CA. A missing file lists no key.
func LoadRevocationList(files Files) (*RevocationList, error) {
	list := &RevocationList{path: filepath.Join(filepath.Dir(files.CA), RevocationFileName)}
	return list, list.Reload()
}

// Reload adds the keys that the file lists now. An invalid line does not hide the others.
func (l *RevocationList) Reload() error {
	text, err := readFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for index, line := range strings.Split(string(text), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if hash, decodeErr := hex.DecodeString(fields[0]); decodeErr != nil || len(hash) != sha256.Size {
			err = fmt.Errorf("line %d of %s must start with %d hexadecimal digits", index+1, l.path, 2*sha256.Size)
		} else if _, isKnown := l.hashes.LoadOrStore(keyHash(hash), true); !isKnown {
			l.keyCount.Add(1)
		}
	}
	return err
}

// CountKeys returns the number of revoked keys, which never falls.
func (l *RevocationList) CountKeys() int64 { return l.keyCount.Load() }

// CheckCertificate returns ErrRevoked if the key of certificate is listed.
func (l *RevocationList) CheckCertificate(certificate *x509.Certificate) error {
	if _, isRevoked := l.hashes.Load(hashKey(certificate)); isRevoked {
		return ErrRevoked
	}
	return nil
}

// checkConnection follows the verification of the other side's certificate.
func (l *RevocationList) checkConnection(state tls.ConnectionState) error {
	_ = l.Reload() // The daemons report an invalid file, and the keys that are known still apply.
	return l.CheckCertificate(state.PeerCertificates[0])
}

// RevokeKey adds the key of the certificate in files to the list at listPath, unless it is there, and returns that list.
func RevokeKey(listPath string, files Files, description string) ([]byte, error) {
	certificate, err := readCertificate(files.Certificate)
	if err != nil {
		return nil, err
	}
	if err := (&RevocationList{path: listPath}).Reload(); err != nil {
		return nil, err
	}
	list, err := readFile(listPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	hash := fmt.Appendf(nil, "%x", hashKey(certificate))
	if bytes.Contains(list, hash) {
		return list, nil
	}
	if len(list) > 0 && !bytes.HasSuffix(list, []byte("\n")) {
		list = append(list, '\n')
	}
	list = fmt.Appendf(list, "%s %s\n", hash, description)
	return list, WriteRevocationList(listPath, list)
}

// WriteRevocationList replaces the file at path atomically.
func WriteRevocationList(path string, list []byte) error {
	return renameio.WriteFile(path, list, 0o644, renameio.WithTempDir(filepath.Dir(path)))
}

func readCertificate(path string) (*x509.Certificate, error) {
	text, err := readFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("certificate %s is not in PEM format", path)
	}
	return x509.ParseCertificate(block.Bytes)
}
