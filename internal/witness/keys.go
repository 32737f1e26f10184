package witness

import (
	"strings"

	"twindisk/internal/base/block"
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
	// restoreKey is left over from 0.4.0.
	restoreKey = statePrefix + "restore"
)

// removedValue is what earlier releases stored in registeredKey for a removed pair.
const removedValue = "removed"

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
