package membership

import (
	"encoding/json"

	"twindisk/internal/base/block"
)

// This file migrates what format 1 has stored. Its structs are frozen.

// Format1Record is a Record in a superblock or at a witness of format 1.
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

// Format1Evidence says whether a node has kept the writes that it acknowledged in format 1, which had no log to tell.
// It is part of the State until the first resync, because the volumes are migrated after the superblock.
type Format1Evidence struct {
	// IsSynced means that all those writes were durable. Otherwise only the boot with BootID is known to have them.
	IsSynced bool   `json:"is_synced,omitzero"`
	BootID   string `json:"boot_id,omitzero"`
	// HasPeerDiskFailed overrides the peer's BootID, since a failed disk may have refused to store the failure.
	HasPeerDiskFailed bool `json:"has_peer_disk_failed,omitzero"`
}

// HasKeptFormat1Writes reports that no reboot or disk failure has undone a write which this node acknowledged in format 1.
func (m *Machine) HasKeptFormat1Writes() bool {
	evidence := m.state.Format1
	return evidence.IsSynced || evidence.BootID != "" && evidence.BootID == m.config.BootID
}

// isUnawareOfFormat1Failure reports that the sender of hello takes its writes for kept, although its disk had failed.
func isUnawareOfFormat1Failure(hello, peer Hello) bool {
	own := hello.State.Format1
	return own.BootID != "" && !own.IsSynced && peer.State.Format1.HasPeerDiskFailed && peer.isAuthority()
}

// format1State omits the keys owes_term and report_counts, which have no successor.
type format1State struct {
	Disk              string        `json:"disk"`
	Record            Format1Record `json:"record"`
	Pending           string        `json:"pending"`
	Sealed            bool          `json:"sealed"`
	PeerDiskFailed    bool          `json:"peer_disk_failed"`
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
	isListedAlone := s.Record.Degraded && s.Record.Disks[s.Record.Primary] == s.Disk // It synced each write.
	state.Format1 = Format1Evidence{IsSynced: s.Sealed || isListedAlone, BootID: s.CompleteBoot, HasPeerDiskFailed: s.PeerDiskFailed}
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
	case isListedAlone:
		state.StandaloneBootID = s.CompleteBoot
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
		err := json.Unmarshal(content, (*plainState)(s))
		if keys["has_unexamined_images"] != nil { // Format 4 let such a node connect, and then required the rejoin.
			s.Defect = Diverged
		}
		return err
	}
	var old format1State
	err := json.Unmarshal(content, &old)
	*s = old.migrate()
	return err
}
