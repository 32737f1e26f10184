package pki

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"
)

// RevocationFileName is the file beside a CA certificate that lists revoked keys. Each line starts with the
// SHA-256 hash of a public key. It lists keys and not certificates, because each renewal adds a certificate for the same key.
const RevocationFileName = "revoked-keys"

// revocationHeader is the first line of such a file, and exposes one that is cut at the end of a line. Files of earlier
// releases lack it.
const revocationHeader = "# %d revoked keys\n"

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
	// watchers maps the address of each callback of CallOnRevocation to its keyHash.
	watchers sync.Map
}

// LoadRevocationList reads the list beside files.CA. A missing file lists no key.
func LoadRevocationList(files Files) (*RevocationList, error) {
	list := &RevocationList{path: filepath.Join(filepath.Dir(files.CA), RevocationFileName)}
	return list, list.Reload()
}

// Reload adds the keys that the file lists now. An invalid line does not hide the others.
func (l *RevocationList) Reload() error {
	lines, err := readRevocations(l.path)
	for _, line := range lines {
		if _, isKnown := l.hashes.LoadOrStore(line.hash, true); !isKnown {
			l.keyCount.Add(1)
			l.watchers.Range(func(callback, hash any) bool {
				if hash == line.hash {
					(*callback.(*func()))()
				}
				return true
			})
		}
	}
	return err
}

// revocation is a line of the file, without its end.
type revocation struct {
	hash keyHash
	text string
}

// readRevocations returns the valid lines also with an error. A missing file has none.
func readRevocations(path string) (lines []revocation, err error) {
	content, err := readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	expectedCount := 1 // A file without a header has at least one key.
	for index, line := range strings.Split(string(content), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if _, headerErr := fmt.Sscanf(line, revocationHeader, &expectedCount); headerErr == nil {
			continue
		}
		if hash, decodeErr := hex.DecodeString(fields[0]); decodeErr != nil || len(hash) != sha256.Size {
			err = fmt.Errorf("line %d of %s must start with %d hexadecimal digits", index+1, path, 2*sha256.Size)
		} else {
			lines = append(lines, revocation{keyHash(hash), strings.TrimSpace(line)})
		}
	}
	if err == nil && len(lines) < expectedCount {
		err = fmt.Errorf("%s is truncated: it lists %d keys, expected at least %d", path, len(lines), expectedCount)
	}
	return lines, err
}

// CallOnRevocation calls callback on any goroutine once the key of certificate is listed, and at once if it is already.
// It may do so twice. The caller must call stop.
func (l *RevocationList) CallOnRevocation(certificate *x509.Certificate, callback func()) (stop func()) {
	l.watchers.Store(&callback, hashKey(certificate))
	if l.CheckCertificate(certificate) != nil {
		callback()
	}
	return func() { l.watchers.Delete(&callback) }
}

// WatchCertificate returns a context that ends once the key of certificate is listed. The caller must call stop.
func (l *RevocationList) WatchCertificate(parent context.Context, certificate *x509.Certificate) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(parent)
	stopWatch := l.CallOnRevocation(certificate, cancel)
	return ctx, func() {
		stopWatch()
		cancel()
	}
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
	lines, err := readRevocations(listPath)
	if err != nil {
		return nil, err
	}
	hash := hashKey(certificate)
	if !slices.ContainsFunc(lines, func(line revocation) bool { return line.hash == hash }) {
		lines = append(lines, revocation{hash, fmt.Sprintf("%x %s", hash, description)})
	}
	list := fmt.Appendf(nil, revocationHeader, len(lines))
	for _, line := range lines {
		list = fmt.Appendln(list, line.text)
	}
	return list, WriteRevocationList(listPath, list)
}

// WriteRevocationList replaces the file at path atomically.
func WriteRevocationList(path string, list []byte) error {
	return renameio.WriteFile(path, list, 0o644, renameio.WithTempDir(filepath.Dir(path)))
}
