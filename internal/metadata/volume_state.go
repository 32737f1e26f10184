package metadata

import (
	"encoding/json"
	"fmt"

	"twindisk/internal/envelope"
	"twindisk/internal/store"
)

const volumeStateMagic = "TWDSTATE"

// VolumeState is the lazily written state of one volume. Whatever has changed since
// it was written lies in a region whose intent bit is set.
type VolumeState struct {
	// VolumeID guards against another volume's file.
	VolumeID uint64 `json:"volume_id"`
	// Dirty, Suspect and Lost are encoded block sets: what the peer may lack, what
	// must be compared by digest, and blocks whose latest content is gone.
	Dirty   []byte `json:"dirty"`
	Suspect []byte `json:"suspect"`
	Lost    []byte `json:"lost"`
	// LastWrites exposes a restored image. It holds the last written block of each zone, oldest
	// first. If a crash has made that unknown, the entry is the complement of any block of the zone.
	LastWrites []int64 `json:"last_writes,omitzero"`
	// RecentBlocks is the sample of written blocks that release 0.2.0 stored instead. It is only read.
	RecentBlocks []int64 `json:"recent_blocks,omitzero"`
}

// ReadVolumeState reads the state of the volume with volumeID from path.
func ReadVolumeState(files store.FileSystem, path string, volumeID uint64) (state VolumeState, err error) {
	content, err := files.ReadFile(path)
	if err == nil {
		err = decodeJSON(volumeStateMagic, content, &state)
	}
	if err == nil && state.VolumeID != volumeID {
		err = fmt.Errorf("%w: it belongs to volume %x, expected %x", envelope.ErrDamaged, state.VolumeID, volumeID)
	}
	if err != nil {
		return VolumeState{}, fmt.Errorf("read %s: %w", path, err)
	}
	return state, nil
}

// Write atomically replaces the file at path.
func (s VolumeState) Write(files store.FileSystem, path string) error {
	return files.WriteFile(path, encodeJSON(volumeStateMagic, s))
}

func encodeJSON(magic string, value any) []byte {
	payload, err := json.Marshal(value)
	if err != nil {
		panic(err) // The structures of this package hold only encodable types.
	}
	return envelope.Encode(magic, payload)
}

func decodeJSON(magic string, content []byte, value any) error {
	payload, _, err := envelope.Decode(magic, content)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(payload, value); err != nil {
		return fmt.Errorf("%w: %w", envelope.ErrDamaged, err)
	}
	return nil
}
