// Package statefile encodes and decodes a volume's state file, and converts the metadata of format 1.
package statefile

import (
	"bytes"
	"encoding/json"
	"fmt"

	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/writelog"
)

// Magic identifies the envelope of a state file.
const Magic = "TWDSTATE"

// ImageLocation is the path at which a replica has last opened its image, and the store.Info.GetImageIdentity of that image.
type ImageLocation struct {
	Path     string `json:"path"`
	Identity string `json:"identity"`
}

// SavedBlock is a block of a released payload that the image may still need.
type SavedBlock struct {
	Index int64 `json:"index"`
	// Checkpoint is that of the payload, and ReplacedSums has the checksums of the versions that it replaces.
	Checkpoint   uint64         `json:"checkpoint"`
	ReplacedSums []checksum.Sum `json:"replaced_sums"`
	Data         []byte         `json:"data"`
}

// UnkeptBlock is a version of a block that a replay has discarded, and that waits for room in the quarantine.
type UnkeptBlock struct {
	Index int64  `json:"index"`
	Data  []byte `json:"data"`
}

// Snapshot is the content of a state file: a line of JSON, and then the checksum table's summary.
type Snapshot struct {
	logstate.Progress
	VolumeID     uint64          `json:"volume_id"`
	DiskID       string          `json:"disk"`
	BlockCount   int64           `json:"block_count"`
	Log          writelog.Layout `json:"log"`
	Sets         [][]byte        `json:"sets"`
	Image        ImageLocation   `json:"image,omitzero"`
	SavedBlocks  []SavedBlock    `json:"saved_blocks,omitzero"`
	UnkeptBlocks []UnkeptBlock   `json:"unkept_blocks,omitempty"`
	// LostStateCheckpoint is the node's checkpoint number at the loss of the earlier state files, while payloads from before that are pending.
	LostStateCheckpoint uint64 `json:"lost_state_checkpoint,omitzero"`
	// Entries precedes the log's entries.
	Entries []byte `json:"entries"`
	// ChangeToken is the store.Info.ChangeToken of the image at a clean stop, and otherwise empty.
	ChangeToken string `json:"change_token,omitempty"`
	// UncheckedBlocks encodes the blocks that the image check had yet to read at that stop, unless there were none.
	UncheckedBlocks []byte `json:"unchecked_blocks,omitempty"`
	// LegacySums and UnconfirmedSums encode the sets of logstate.State, unless those are empty.
	LegacySums      []byte `json:"legacy_sums,omitempty"`
	UnconfirmedSums []byte `json:"unconfirmed_sums,omitempty"`
	// RejectedWrites encodes logstate.State.RejectedWrites, unless that is empty.
	RejectedWrites []byte `json:"rejected_writes,omitempty"`
	// Uninitialized encodes logstate.State.Uninitialized, unless that is empty.
	Uninitialized []byte `json:"uninitialized,omitempty"`

	Summary []byte `json:"-"`
	// State is what Encode turns into Sets and Entries.
	State *logstate.Copy `json:"-"`
	// Format1 is the only field of a state file of format 1.
	Format1 *Format1 `json:"-"`
}

// CaptureUninitialized copies the set Uninitialized from state.
func (s *Snapshot) CaptureUninitialized(state *logstate.State) {
	s.Uninitialized = encodeOptionalSet(&state.Uninitialized)
}

// LoadUninitialized is the inverse of CaptureUninitialized.
func (s *Snapshot) LoadUninitialized(state *logstate.State) error {
	return decodeOptionalSet(s.Uninitialized, &state.Uninitialized)
}

// Encode returns the content of the file. Any goroutine may call it.
func (s *Snapshot) Encode() []byte {
	if s.State != nil {
		s.Sets, s.Entries = s.State.Encode()
		s.State = nil
	}
	header, err := json.Marshal(s)
	if err != nil {
		panic(err) // A snapshot holds only encodable types.
	}
	return envelope.Encode(Magic, header, []byte{'\n'}, s.Summary)
}

// Decode accepts only a state file of volumeID on diskID, and returns it with its generation.
func Decode(content []byte, volumeID uint64, diskID string) (*Snapshot, uint64, error) {
	payload, version, err := envelope.Decode(Magic, content)
	if err != nil {
		return nil, 0, err
	}
	s := &Snapshot{}
	if version == 1 {
		s.Format1 = &Format1{}
		err = json.Unmarshal(payload, s.Format1)
		s.VolumeID, s.DiskID = s.Format1.VolumeID, diskID
	} else {
		header, summary, _ := bytes.Cut(payload, []byte{'\n'})
		s.Summary = summary
		if err = json.Unmarshal(header, s); err == nil && (!s.Log.IsValid() || s.BlockCount > logstate.MaxBlocks.Count) {
			err = fmt.Errorf("it has the invalid log layout %+v or block count %d", s.Log, s.BlockCount)
		}
		if version <= lastLegacySumVersion {
			s.markLegacySums()
		}
	}
	if err == nil && (s.VolumeID != volumeID || s.DiskID != diskID) {
		err = fmt.Errorf("it belongs to volume %x on disk %s, expected volume %x on disk %s", s.VolumeID, s.DiskID, volumeID, diskID)
	}
	return s, s.Generation, err
}
