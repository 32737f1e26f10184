package convert

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/control/metadata"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/volumestate"
)

const (
	stateMagic, summaryMagic, intentMagic = "TWDSTATE", "TWDKSUMS", "TWDINTNT"

	// These flags name the block sets of formats 2 to 4, and the defects of a volume.
	setDirty, setPrecaution, setUnresolved, setAccepted, setRejected = 1, 2, 4, 32, 64
	defectOutdated, defectRestored                                   = 8, 16
)

// stateFile is a volume's state file: a line of JSON, and from format 2 on the checksum table's summary.
type stateFile struct {
	VolumeID           uint64                          `json:"volume_id"`
	DiskID             string                          `json:"disk"`
	Generation         uint64                          `json:"generation"`
	BlockCount         int64                           `json:"block_count"`
	Log                logLayout                       `json:"log"`
	IsConnected        bool                            `json:"is_connected"`
	HasLostWrites      bool                            `json:"has_lost_writes"`
	HasServedAlone     bool                            `json:"has_served_alone"`
	StaleTablePosition uint64                          `json:"stale_table_position"`
	Stage              volumestate.Stage               `json:"stage"`
	Sets               [][]byte                        `json:"sets"`
	Entries            []byte                          `json:"entries"`
	LegacySums         []byte                          `json:"legacy_sums"`
	UnconfirmedSums    []byte                          `json:"unconfirmed_sums"`
	SavedBlocks        []json.RawMessage               `json:"saved_blocks"`
	UnkeptBlocks       []json.RawMessage               `json:"unkept_blocks"`
	ChangeToken        string                          `json:"change_token"`
	UncheckedBlocks    []byte                          `json:"unchecked_blocks"`
	NewestWrites       [32]uint32                      `json:"newest_writes"`
	Image              struct{ Path, Identity string } `json:"image"`
	format1Sets

	format  uint32
	summary []byte
}

type format1Sets struct {
	Dirty   []byte `json:"dirty"`
	Suspect []byte `json:"suspect"`
	Lost    []byte `json:"lost"`
}

// readStateFile blocks.
func (c *converter) readStateFile(v *oldVolume) (*stateFile, error) {
	decode := func(content []byte) (*stateFile, uint64, error) {
		s, err := decodeStateFile(content)
		if err == nil && (s.VolumeID != v.entry.ID || s.format > 1 && s.DiskID != c.DiskID) {
			err = fmt.Errorf("it belongs to volume %x on disk %s", s.VolumeID, s.DiskID)
		}
		return s, s.Generation, err
	}
	var readErrors metadata.ReadErrors
	s, _, err := metadata.ReadMirrored(c.Files, &readErrors, discardLogger, v.prefix+".state", decode)
	if err == nil && s.format == 1 {
		err = c.readFormat1Files(v, s)
	}
	return s, err
}

func decodeStateFile(content []byte) (*stateFile, error) {
	payload, format, err := envelope.Decode(stateMagic, content)
	line, summary, _ := bytes.Cut(payload, []byte{'\n'})
	s := &stateFile{format: format, summary: summary}
	if err == nil {
		err = json.Unmarshal(line, s)
	}
	if err == nil && format > 1 && (s.Log.PageCount <= 0 || s.BlockCount < 0 || s.BlockCount > math.MaxUint32) {
		err = fmt.Errorf("it has the invalid log layout %+v or block count %d", s.Log, s.BlockCount)
	}
	return s, err
}

// readFormat1Files blocks. Format 1 had no log. It marked a region before a write, until the checksums were durable.
func (c *converter) readFormat1Files(v *oldVolume, s *stateFile) error {
	read := func(suffix, magic string) ([]byte, error) {
		content, err := c.Files.ReadFile(v.prefix + suffix)
		if err == nil {
			content, _, err = envelope.Decode(magic, content)
		}
		return content, err
	}
	marks, intentErr := read(".intent", intentMagic)
	summary, summaryErr := read(".summary", summaryMagic)
	if err := errors.Join(intentErr, summaryErr); err != nil {
		return err
	}
	if len(summary) < 8 || littleEndian.Uint64(summary) != v.entry.ID {
		return fmt.Errorf("%w: the checksum summary belongs to another volume", envelope.ErrDamaged)
	}
	s.summary, s.IsConnected = summary, slices.ContainsFunc(marks, func(bits byte) bool { return bits != 0 })
	return nil
}

// decodeSets returns the block sets by flag. A defect is the set of the blocks to which it applies.
func (s *stateFile) decodeSets() (sets map[int]*rangeset.Set, err error) {
	encoded := map[int][]byte{}
	switch {
	case s.format == 1:
		encoded[setDirty], encoded[setUnresolved], encoded[setRejected] = s.Dirty, s.Suspect, s.Lost
	case len(s.Sets) == 7: // Format 2 has a set for each flag.
		for index, content := range s.Sets {
			encoded[1<<index] = content
		}
	case len(s.Sets) == 5 && len(s.Sets[4]) == 1:
		for index, flag := range []int{setDirty, setUnresolved, setAccepted, setRejected} {
			encoded[flag] = s.Sets[index]
		}
		for _, defect := range []int{defectOutdated, defectRestored} {
			if int(s.Sets[4][0])&defect != 0 {
				encoded[defect] = encoded[setUnresolved]
			}
		}
	default:
		return nil, fmt.Errorf("it has %d block sets", len(s.Sets))
	}
	sets = map[int]*rangeset.Set{}
	for flag := setDirty; flag <= setRejected && err == nil; flag *= 2 {
		sets[flag], err = decodeSet(encoded[flag])
	}
	return sets, err
}

// decodeSet returns the empty set for no bytes.
func decodeSet(encoded []byte) (*rangeset.Set, error) {
	if len(encoded) == 0 {
		return &rangeset.Set{}, nil
	}
	return rangeset.Decode(encoded)
}
