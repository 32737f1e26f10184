// Package pki issues a fleet's certificates and builds its TLS configurations.
// One certificate authority signs every certificate; the names in a certificate
// decide what it may do.
package pki

import (
	"fmt"
	"regexp"
	"strings"

	"twindisk/internal/base/block"
)

// The common names of the certificates that belong to no pair. etcd takes a
// client's common name as its user name.
const (
	OperatorCommonName = "root"
	WitnessCommonName  = "twindisk-witness"
	MetricsCommonName  = "twindisk-metrics"
)

// MetricsServerName is in every node's certificate, so that one Prometheus job can scrape all nodes.
const MetricsServerName = "node.twindisk.internal"

const pairCommonNamePrefix = "twindisk-pair-"

// A pair's name is part of a DNS name, which TLS compares without case.
var pairNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,47}$`)

// Identity is the subject of a certificate.
type Identity struct {
	CommonName string
	// ClientName distinguishes the clients that have the same Role. It is the certificate's organizational unit.
	ClientName string
	// Hosts holds the DNS names and IP addresses under which the subject may act as a TLS server.
	Hosts []string
}

// ValidatePairName refuses a name that is unsafe in a certificate, a path or a witness key.
func ValidatePairName(pair string) error {
	if !pairNamePattern.MatchString(pair) {
		return fmt.Errorf("pair name %q must have 1 to 48 characters of a-z, 0-9, '-' and '_', and start with a letter or digit", pair)
	}
	return nil
}

// NewNodeIdentity returns the identity of one node. Both nodes of a pair have the same common name.
func NewNodeIdentity(pair string, node block.NodeID) Identity {
	return Identity{CommonName: FormatPairCommonName(pair), Hosts: []string{formatNodeName(pair, node), MetricsServerName}}
}

// FormatPairCommonName returns the common name, and so the etcd user, of a pair.
func FormatPairCommonName(pair string) string { return pairCommonNamePrefix + pair }

// ParsePairCommonName is the inverse of FormatPairCommonName.
func ParsePairCommonName(commonName string) (pair string, ok bool) {
	pair, ok = strings.CutPrefix(commonName, pairCommonNamePrefix)
	return pair, ok && ValidatePairName(pair) == nil
}

func formatNodeName(pair string, node block.NodeID) string {
	return fmt.Sprintf("%s.%s.pair.twindisk.internal", node, pair)
}
