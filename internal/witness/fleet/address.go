package fleet

import (
	"fmt"
	"net"

	"twindisk/internal/base/block"
	"twindisk/internal/witness"
)

// FindControlAddress returns the HOST:PORT of node's control API. A node that listens on every address has the host of its replication link.
func FindControlAddress(entry witness.PairEntry, node block.NodeID) (string, error) {
	summary := entry.Summaries[node]
	if summary == nil || summary.ControlAddress == "" {
		return "", fmt.Errorf("node %s of pair %s has reported no control_address", node, entry.Pair)
	}
	host, port, err := net.SplitHostPort(summary.ControlAddress)
	if isWildcard(host) {
		host = findHost(entry.Summaries, node)
	}
	if err != nil || host == "" {
		return "", fmt.Errorf("the host of node %s of pair %s is unknown: its control_address is %q", node, entry.Pair, summary.ControlAddress)
	}
	return net.JoinHostPort(host, port), nil
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
