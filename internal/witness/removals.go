package witness

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/smallfile"
)

// RemovalPrefix precedes the name of each pair in Removals. The value is its count, in decimal.
const RemovalPrefix = "/twindisk/removals/"

// maxRemovalsFileSize holds 60,000 pairs.
const maxRemovalsFileSize = 4 << 20

// Removals counts how often each pair has been removed or registered again, so an odd count revokes every key of that pair.
// The witness's database, each member and each operator keep a copy. The highest count holds, so any copy restores the others.
type Removals map[string]uint32

// IsRemoved reports whether the keys of pair are revoked.
func (r Removals) IsRemoved(pair string) bool { return r[pair]%2 == 1 }

// Merge raises each count to that of other, and reports whether one has changed.
func (r Removals) Merge(other Removals) (hasChanged bool) {
	for pair, count := range other {
		if count > r[pair] && pki.ValidatePairName(pair) == nil {
			r[pair], hasChanged = count, true
		}
	}
	return hasChanged
}

// DecodeRemovals returns what the keys below RemovalPrefix hold. An invalid value counts as 0, so another copy replaces it.
func DecodeRemovals(entries []*mvccpb.KeyValue) Removals {
	removals := Removals{}
	for _, entry := range entries {
		if count, err := strconv.ParseUint(string(entry.Value), 10, 32); err == nil {
			removals[strings.TrimPrefix(string(entry.Key), RemovalPrefix)] = uint32(count)
		}
	}
	return removals
}

// GetRemovalsPath returns the path of a host's copy. It is beside the CA certificate, so it outlasts every data directory.
func GetRemovalsPath(files pki.Files) string {
	return filepath.Join(filepath.Dir(files.CA), "removals", "pairs.json")
}

// LoadRemovals returns no removals if the file at path is missing.
func LoadRemovals(path string) (Removals, error) {
	removals := Removals{}
	content, err := smallfile.Read(path, maxRemovalsFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return removals, nil
	} else if err != nil {
		return nil, err
	}
	stored, err := decodeValue[Removals](path, bytes.TrimPrefix(content, []byte("\ufeff")))
	if err != nil {
		return nil, fmt.Errorf("the list of removed pairs is invalid, so replace it with another host's: %w", err)
	}
	removals.Merge(stored)
	return removals, nil
}

// Store replaces the file at path atomically.
func (r Removals) Store(path string) error {
	content, err := json.Marshal(map[string]any{"version": valueVersion, "value": r}) // A checksum would not outlast an editor.
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o750)
	}
	if err != nil {
		return err
	}
	// A member and an operator on one host share the file, and are different users.
	return renameio.WriteFile(path, append(content, '\n'), 0o644, renameio.IgnoreUmask(), renameio.WithTempDir(filepath.Dir(path)))
}
