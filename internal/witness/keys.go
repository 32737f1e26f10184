package witness

import (
	"encoding/json"
	"fmt"

	"twindisk/internal/membership"
)

// A pair's keys, below /twindisk/pairs/PAIR/. The record, the checkpoints and the
// statuses are adjacent, so that one range read returns a snapshot.
const (
	fleetPrefix   = "/twindisk/pairs/"
	statePrefix   = "state/"
	statusPrefix  = "status/"
	recordKey     = statePrefix + "record"
	registeredKey = "registered"
)

// removedValue replaces the empty value of registeredKey until the pair is registered again.
const removedValue = "removed"

// formatVersion is the version of every stored value.
const formatVersion = 1

// formatPairPrefix ends with a slash, so that the prefix of pair1 excludes pair10.
func formatPairPrefix(pair string) string { return fleetPrefix + pair + "/" }

func formatCheckpointKey(node membership.Node) string {
	return statePrefix + "checkpoint/" + node.String()
}

func formatStatusKey(node membership.Node) string { return statusPrefix + node.String() }

type envelope[T any] struct {
	Version int `json:"version"`
	Value   T   `json:"value"`
}

func encodeValue[T any](value T) (string, error) {
	encoded, err := json.Marshal(envelope[T]{Version: formatVersion, Value: value})
	return string(encoded), err
}

// decodeValue refuses any other format version, since a node must not act on a
// record that it understands only in part.
func decodeValue[T any](key string, encoded []byte) (T, error) {
	var stored envelope[T]
	err := json.Unmarshal(encoded, &stored)
	if stored.Version != formatVersion && (err == nil || stored.Version != 0) {
		err = fmt.Errorf("format version is %d, and this program reads version %d", stored.Version, formatVersion)
	}
	if err != nil {
		var zero T
		return zero, fmt.Errorf("witness key %q: %w", key, err)
	}
	return stored.Value, nil
}
