package membership

import "encoding/json"

// This file migrates what format 1 has stored. Its structs are frozen.

// Format1Record is a Record in a superblock or at a witness of format 1.
type Format1Record struct {
	PairID     string    `json:"pair_id"`
	Term       uint64    `json:"term"`
	Primary    Node      `json:"primary"`
	Degraded   bool      `json:"degraded"`
	Disks      [2]string `json:"disks"`
	Tenure     uint64    `json:"tenure"`
	ForcedTerm uint64    `json:"forced_term"`
}

// Migrate returns a record that belongs to no incarnation, and so permits nothing until it is confirmed.
func (r Format1Record) Migrate() Record {
	return Record{PairID: r.PairID, Term: r.Term, Primary: r.Primary, Degraded: r.Degraded, Disks: r.Disks, PromotionTerm: r.Tenure, ForcedTerm: r.ForcedTerm}
}

// format1State omits the keys sealed, owes_term, report_counts and peer_disk_failed, which have no successor.
type format1State struct {
	Disk              string        `json:"disk"`
	Record            Format1Record `json:"record"`
	Pending           string        `json:"pending"`
	Inconsistent      bool          `json:"inconsistent"`
	IsOld             bool          `json:"is_old"`
	IsOldAfterRestart bool          `json:"is_old_after_restart"`
	Diverged          bool          `json:"diverged"`
	RestoredTerm      uint64        `json:"restored_term"`
	CompleteBoot      string        `json:"complete_boot"`
	Checkpoint        uint64        `json:"checkpoint"`
	PeerCheckpoint    struct {
		Disk   string `json:"disk"`
		Number uint64 `json:"number"`
	} `json:"peer_checkpoint"`
}

func (s format1State) migrate() State {
	state := State{
		Disk: s.Disk, Record: s.Record.Migrate(), Pending: Swap(s.Pending), ProposedTerm: max(s.Record.Term, s.RestoredTerm) + 1,
		IsOutdatedAfterRestart: s.IsOldAfterRestart, Checkpoint: s.Checkpoint, PeerCheckpoint: Checkpoint(s.PeerCheckpoint),
	}
	if s.Pending == "lost" {
		state.Pending = Exclusion // Both make the connected nodes confirm their record before they serve.
	}
	switch {
	case s.Diverged:
		state.Defect = Diverged
	case s.IsOld:
		state.Defect = Outdated
	case s.Inconsistent:
		state.Defect = Inconsistent
	case s.Record.Degraded && s.Record.Disks[s.Record.Primary] == s.Disk:
		state.standaloneBootID = s.CompleteBoot
	}
	return state
}

// UnmarshalJSON also accepts format 1, which always has the key complete_boot.
func (s *State) UnmarshalJSON(content []byte) error {
	var keys map[string]json.RawMessage
	if err := json.Unmarshal(content, &keys); err != nil {
		return err
	}
	if keys["complete_boot"] == nil {
		type plainState State
		*s = State{}
		return json.Unmarshal(content, (*plainState)(s))
	}
	var old format1State
	err := json.Unmarshal(content, &old)
	*s = old.migrate()
	return err
}
