// Package membership decides which node of a pair may serve. It is a pure state
// machine: events and time go in, and actions come out.
package membership

import (
	"twindisk/internal/base/block"
)

// Instance identifies one boot of a node. It is random and kept only in volatile
// memory, so a restarted daemon has it, and a copy of the data directory does not.
type Instance uint64

// Record is the membership of a pair. The zero Record means that none exists.
type Record struct {
	// PairID is drawn when the record is first created, and tells a foreign disk or record from an old one.
	PairID string `json:"pair_id"`
	// Term increases with every change.
	Term    uint64       `json:"term"`
	Primary block.NodeID `json:"primary"`
	// Degraded means that only the primary is in sync. Otherwise both nodes are.
	Degraded bool `json:"degraded"`
	// Disks and Instances identify each node as it was when it was last in sync.
	Disks     [2]string   `json:"disks"`
	Instances [2]Instance `json:"instances"`
	// Hosts is where the nodes last ran in sync. It is zero in a record of an earlier release.
	Hosts [2]Host `json:"hosts,omitzero"`
	// PromotionTerm is the term in which Primary last became primary.
	PromotionTerm uint64 `json:"promotion_term"`
	// ForcedTerm is the term of the latest forced promotion, or 0.
	ForcedTerm uint64 `json:"forced_term"`
	// IsForced lasts from a forced promotion until the peer has rejoined.
	IsForced bool `json:"is_forced,omitzero"`
	// Incarnation is the witness incarnation in which the record was written, or empty.
	Incarnation string `json:"incarnation"`
}

// lists reports whether the record has disk in sync as node.
func (r *Record) lists(node block.NodeID, disk string) bool {
	return r.Disks[node] == disk && (!r.Degraded || r.Primary == node)
}

// grantsLease reports whether instance is the only one in sync.
func (r *Record) grantsLease(instance Instance) bool {
	return r.Degraded && r.Instances[r.Primary] == instance
}

// promotes reports that node was promoted by force, and that its peer has not finished its rejoin.
func (r *Record) promotes(node block.NodeID) bool { return r.IsForced && r.Primary == node }
