package membership

import (
	"twindisk/internal/base/block"
)

// Format1Record is a Record at a witness of format 1. It is frozen.
type Format1Record struct {
	PairID     string       `json:"pair_id"`
	Term       uint64       `json:"term"`
	Primary    block.NodeID `json:"primary"`
	Degraded   bool         `json:"degraded"`
	Disks      [2]string    `json:"disks"`
	Tenure     uint64       `json:"tenure"`
	ForcedTerm uint64       `json:"forced_term"`
}

// Migrate returns a record that belongs to no incarnation, and so permits nothing until it is confirmed.
func (r Format1Record) Migrate() Record {
	return Record{PairID: r.PairID, Term: r.Term, Primary: r.Primary, Degraded: r.Degraded, Disks: r.Disks, PromotionTerm: r.Tenure, ForcedTerm: r.ForcedTerm}
}
