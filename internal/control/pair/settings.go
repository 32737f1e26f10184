package pair

import (
	"fmt"
	"maps"
	"slices"
)

// listSharedSettings returns the keys of node.toml that should be equal on both nodes, with this node's values.
func (p *Pair) listSharedSettings() map[string]string {
	options, degradedWrites := &p.options, "allow"
	if options.RequiresPeer {
		degradedWrites = "refuse"
	}
	return map[string]string{
		"peer_timeout": options.PeerTimeout.String(), "takeover_timeout": options.TakeoverTimeout.String(),
		"io_hold_timeout": options.IOHoldTimeout.String(), "disk_timeout": options.DiskTimeout.String(),
		"degraded_writes": degradedWrites,
	}
}

// compareSettings replaces the warnings about the peer's settings, and logs the new ones.
func (p *Pair) compareSettings(peerSettings map[string]string) {
	var warnings []string
	settings := p.listSharedSettings()
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		peerValue := peerSettings[key]
		if peerValue == settings[key] {
			continue
		}
		warning := fmt.Sprintf("%s is %q on this node and %q on node %s, so a failover changes it: make node.toml equal on both",
			key, settings[key], peerValue, p.options.Self.Peer())
		if warnings = append(warnings, warning); !slices.Contains(p.settingWarnings, warning) {
			p.logger.Warn("a setting differs from the peer's", "key", key, "value", settings[key], "peer_value", peerValue)
		}
	}
	p.settingWarnings = warnings
}
