package witness

import (
	"encoding/json"
	"fmt"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
)

// IncarnationKey holds the witness's incarnation ID, as plain text. Every pair may read it.
const IncarnationKey = "/twindisk/incarnation"

// EndedIncarnationPrefix precedes each ID that IncarnationKey has held in this database. The values are empty.
const EndedIncarnationPrefix = "/twindisk/ended-incarnations/"

// A pair's keys, below /twindisk/pairs/PAIR/.
const (
	fleetPrefix     = "/twindisk/pairs/"
	statePrefix     = "state/"
	statusPrefix    = "status/"
	recordKey       = statePrefix + "record"
	leaseKey        = statePrefix + "lease"
	positionKey     = statePrefix + "position"
	confirmationKey = statePrefix + "confirmation"
	registeredKey   = "registered"
)

// removedValue is what earlier releases stored in registeredKey for a removed pair.
const removedValue = "removed"

// recordVersion is the version of a stored record, and valueVersion that of every other value.
const recordVersion, valueVersion = 3, 1

// formatPairPrefix ends with a slash, so that the prefix of pair1 excludes pair10.
func formatPairPrefix(pair string) string { return fleetPrefix + pair + "/" }

// FormatStatePrefix returns the prefix of the keys that decide the membership of pair.
func FormatStatePrefix(pair string) string { return formatPairPrefix(pair) + statePrefix }

// IsNodeKey reports whether key is one that the nodes of pair write.
func IsNodeKey(pair, key string) bool {
	name, hasPrefix := strings.CutPrefix(key, formatPairPrefix(pair))
	isKeyOf := func(node block.NodeID) bool {
		return name == formatCheckpointKey(node) || name == formatStatusKey(node) || name == formatVolumesKey(node)
	}
	return hasPrefix && (name == recordKey || name == leaseKey || isKeyOf(block.NodeA) || isKeyOf(block.NodeB))
}

func formatCheckpointKey(node block.NodeID) string {
	return statePrefix + "checkpoint/" + node.String()
}

func formatStatusKey(node block.NodeID) string { return statusPrefix + node.String() }

type envelope[T any] struct {
	Version int `json:"version"`
	Value   T   `json:"value"`
}

func encodeValue(value any) (string, error) { return encodeVersion(valueVersion, value) }

func encodeVersion(version int, value any) (string, error) {
	encoded, err := json.Marshal(envelope[any]{Version: version, Value: value})
	return string(encoded), err
}

func decodeValue[T any](key string, encoded []byte) (T, error) {
	return decodeVersion[T](valueVersion, key, encoded)
}

// decodeVersion refuses any other version, since a node must not act on a value that it understands only in part.
func decodeVersion[T any](version int, key string, encoded []byte) (T, error) {
	var stored envelope[T]
	err := json.Unmarshal(encoded, &stored)
	if stored.Version != version && (err == nil || stored.Version != 0) {
		err = fmt.Errorf("format version is %d, and this program reads version %d", stored.Version, version)
	}
	if err != nil {
		var zero T
		return zero, fmt.Errorf("decode %q: %w", key, err)
	}
	return stored.Value, nil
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
