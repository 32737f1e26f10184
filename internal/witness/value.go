package witness

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"twindisk/internal/control/membership"
)

// This file encodes the values. etcd's database has no checksums, so each value has its own.

// recordVersion is the version of a stored record, and valueVersion that of every other value.
const recordVersion, valueVersion = 3, 1

var (
	errChecksumMismatch = errors.New("its checksum does not match")
	castagnoli          = crc32.MakeTable(crc32.Castagnoli)
	recordPrefix        = fmt.Appendf(nil, `{"version":%d,`, recordVersion)
)

type envelope struct {
	Version int             `json:"version"`
	Value   json.RawMessage `json:"value"`
	// Checksum is empty in a file, and in a value from before 0.6.0.
	Checksum string `json:"crc32c,omitzero"`
}

func computeChecksum(version int, key string, content []byte) string {
	return fmt.Sprintf("%08x", crc32.Update(uint32(version), castagnoli, append([]byte(key), content...)))
}

func encodeValue(key string, value any) (string, error) {
	return encodeVersion(valueVersion, key, value)
}

func encodeVersion(version int, key string, value any) (string, error) {
	content, err := json.Marshal(value)
	if err != nil {
		return "", err
	}
	encoded, err := json.Marshal(envelope{Version: version, Value: content, Checksum: computeChecksum(version, key, content)})
	return string(encoded), err
}

func decodeValue[T any](key string, encoded []byte) (T, error) {
	return decodeVersion[T](valueVersion, key, encoded)
}

// decodeVersion refuses any other version, since a node must not act on a value that it understands only in part.
func decodeVersion[T any](version int, key string, encoded []byte) (T, error) {
	var stored envelope
	var value, zero T
	err := unmarshalStrictly(encoded, &stored)
	switch {
	case err != nil:
	case stored.Checksum != "" && stored.Checksum != computeChecksum(stored.Version, key, stored.Value):
		err = errChecksumMismatch
	case stored.Version != version:
		err = fmt.Errorf("format version is %d, and this program reads version %d", stored.Version, version)
	case version == recordVersion: // Without a checksum, that still exposes a damaged field name.
		err = unmarshalStrictly(stored.Value, &value)
	default:
		err = json.Unmarshal(stored.Value, &value)
	}
	if err == nil {
		err = checkSpelling(encoded, stored, value)
	}
	if err != nil {
		return zero, fmt.Errorf("decode %q: %w", key, err)
	}
	return value, nil
}

// checkSpelling refuses damage that leaves the meaning of encoded unchanged, as JSON ignores the case of a field's name.
// Each member compares its own bytes in a swap, which would then take effect only on the damaged one.
func checkSpelling(encoded []byte, stored envelope, value any) (err error) {
	if stored.Checksum == "" {
		if stored.Value, err = json.Marshal(value); err != nil {
			return err
		}
	}
	expected, err := json.Marshal(stored)
	if err == nil && !bytes.Equal(encoded, expected) && (stored.Checksum != "" || bytes.EqualFold(encoded, expected)) {
		err = errors.New("the name of a field is damaged")
	}
	return err
}

// unmarshalStrictly refuses an unknown field, and anything after the value.
func unmarshalStrictly(encoded []byte, value any) error {
	if !json.Valid(encoded) {
		return errors.New("it is no valid JSON")
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}

// decodeRecord also migrates a record of version 1, and one of version 2, which lacks Hosts.
func decodeRecord(key string, encoded []byte) (membership.Record, error) {
	record, err := decodeVersion[membership.Record](recordVersion, key, encoded)
	if err != nil {
		if second, secondErr := decodeVersion[membership.Record](2, key, encoded); secondErr == nil {
			record = second
		} else if first, firstErr := decodeVersion[membership.Format1Record](1, key, encoded); firstErr == nil {
			record = first.Migrate()
		} else {
			return record, err
		}
	}
	if record.Term == 0 {
		return record, fmt.Errorf("witness key %q holds a record without a term", key)
	}
	return record, nil
}

// CheckRecord fails if encoded starts like a record of the current version, and is no valid one for key.
func CheckRecord(key string, encoded []byte) error {
	if !bytes.HasPrefix(encoded, recordPrefix) {
		return nil
	}
	_, err := decodeRecord(key, encoded)
	return err
}
