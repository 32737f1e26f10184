package convert

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/storage/envelope"
)

// A superblock file starts with two blocks, which held the copies of format 1. Later formats use two slots.
const (
	superblockName, superblockMagic = "superblock", "TWDSUPER"
	slotOffset, slotSize            = 2 * block.Size, 160 << 10
	// A conversion of format 1 writes the generations up to firstGenerationCount, and then overwrites the two blocks.
	firstGenerationCount = 2
)

// oldSuperblock holds the fields that decide a conversion.
type oldSuperblock struct {
	Pair       string            `json:"pair"`
	Node       block.NodeID      `json:"node"`
	Generation uint64            `json:"generation"`
	Membership oldMembership     `json:"membership"`
	LogOffsets map[uint64]uint64 `json:"log_offsets"`

	Catalog metadata.CatalogReference `json:"catalog"`
	// DeletedIDs holds the tombstones of format 1.
	DeletedIDs []uint64 `json:"tombstones"`

	format  uint32
	payload []byte
}

type oldMembership struct {
	Disk   string `json:"disk"`
	Record struct {
		Term     uint64       `json:"term"`
		Primary  block.NodeID `json:"primary"`
		Degraded bool         `json:"degraded"`
		Disks    [2]string    `json:"disks"`
		IsForced bool         `json:"is_forced"`
		// Tenure is the promotion term of format 1.
		Tenure     uint64 `json:"tenure"`
		ForcedTerm uint64 `json:"forced_term"`
	} `json:"record"`
	Pending             string `json:"pending"`
	Defect              string `json:"defect"`
	IsRolledBack        bool   `json:"is_rolled_back"`
	HasUnexaminedImages bool   `json:"has_unexamined_images"`

	// Only format 1 has the others.
	Diverged          bool   `json:"diverged"`
	IsOld             bool   `json:"is_old"`
	Inconsistent      bool   `json:"inconsistent"`
	IsOldAfterRestart bool   `json:"is_old_after_restart"`
	RestoredTerm      uint64 `json:"restored_term"`
	CompleteBoot      string `json:"complete_boot"`
}

// readSuperblock returns the newest copy, or nil if none is valid.
func (c *converter) readSuperblock(t *task.Task) (*oldSuperblock, error) {
	var newest, format1 *oldSuperblock
	var readErrors []error
	for index, suffix := range []string{"", metadata.MirrorSuffix} {
		file, err := c.openOldFile(t, c.getPath(superblockName+suffix))
		if err != nil {
			return nil, err
		}
		for _, extent := range []block.Extent{
			{Offset: 0, Length: block.Size}, {Offset: block.Size, Length: block.Size},
			{Offset: slotOffset, Length: slotSize}, {Offset: slotOffset + slotSize, Length: slotSize},
		} {
			content, err := file.read(t, extent.Offset, int(extent.Length))
			readErrors = append(readErrors, err)
			switch found := decodeSuperblock(content); {
			case found == nil:
			case found.format == 1 && index == 0:
				format1 = cmp.Or(format1, found)
			case found.format > 1 && (newest == nil || found.Generation > newest.Generation):
				newest = found
			}
		}
		if err := file.close(t); err != nil {
			return nil, err
		}
	}
	if format1 != nil && (newest == nil || newest.Generation <= firstGenerationCount) {
		newest = format1
	}
	if newest == nil || newest.format >= envelope.MinFormatVersion {
		return newest, nil // The daemon handles damage and read errors.
	}
	if newest.Pair != c.Pair || newest.Node != c.Node {
		return nil, fmt.Errorf("%w: it belongs to node %s of pair %s, but the configuration is for node %s of pair %s",
			metadata.ErrForeign, newest.Node, newest.Pair, c.Node, c.Pair)
	}
	if err := errors.Join(readErrors...); err != nil {
		return nil, fmt.Errorf("%w: a copy of the superblock is unreadable (%w): %w", ErrNotConverted, err, ErrCrashed)
	}
	return newest, nil
}

// decodeSuperblock returns nil unless content starts with a valid copy. One of a later format counts as current.
func decodeSuperblock(content []byte) *oldSuperblock {
	payload, format, err := envelope.Decode(superblockMagic, content)
	if errors.Is(err, envelope.ErrNewerFormat) {
		return &oldSuperblock{format: envelope.FormatVersion, Generation: 1<<64 - 1}
	}
	s := &oldSuperblock{format: format, payload: payload}
	if err != nil || json.Unmarshal(payload, s) != nil {
		return nil
	}
	m := &s.Membership
	if format == 1 {
		m.Record.IsForced = m.Record.Degraded && m.Record.ForcedTerm > 0 && m.Record.ForcedTerm == m.Record.Tenure
	}
	switch {
	case m.Diverged || m.HasUnexaminedImages:
		m.Defect = "diverged"
	case m.IsOld:
		m.Defect = "outdated"
	case m.Inconsistent:
		m.Defect = "inconsistent"
	}
	if format < 4 { // After the peer's forced promotion, the defect may stem from a rejoin.
		m.IsRolledBack = m.Defect == "outdated" && (!m.Record.IsForced || m.Record.Primary == s.Node)
	}
	return s
}

// isListed reports whether the node may be a source. A node that has stopped may not know of its exclusion.
func (s *oldSuperblock) isListed() bool {
	m := &s.Membership
	return m.Defect == "" && m.Record.Disks[s.Node] == m.Disk && (!m.Record.Degraded || s.isPrimary())
}

func (s *oldSuperblock) isPrimary() bool { return s.Membership.Record.Primary == s.Node }

func (s *oldSuperblock) isListedAlone() bool { return s.isListed() && s.Membership.Record.Degraded }

func (s *oldSuperblock) findOpenQuestion() string {
	switch m := &s.Membership; {
	case m.Defect == "diverged":
		return "this node has diverged from its peer, and has not rejoined"
	case m.Record.IsForced:
		return "a forced promotion has not ended with a rejoin"
	}
	return ""
}

// migrate edits the JSON, so that the fields which need no change need no code.
func (s *oldSuperblock) migrate() (converted metadata.Superblock, err error) {
	var fields, membership, record map[string]json.RawMessage
	err = errors.Join(json.Unmarshal(s.payload, &fields), json.Unmarshal(fields["membership"], &membership),
		json.Unmarshal(membership["record"], &record))
	if err != nil {
		return converted, err
	}
	m := &s.Membership
	membership["defect"], membership["is_rolled_back"] = encodeJSON(m.Defect), encodeJSON(m.IsRolledBack)
	delete(membership, "format1")
	if s.format == 1 {
		record["promotion_term"] = record["tenure"]
		membership["record"] = encodeJSON(record)
		membership["proposed_term"] = encodeJSON(max(m.Record.Term, m.RestoredTerm) + 1)
		membership["is_outdated_after_restart"] = encodeJSON(m.IsOldAfterRestart)
		if m.Pending == "lost" { // Both make the connected nodes confirm their record before they serve.
			membership["pending"] = encodeJSON("exclusion")
		}
		if s.isListedAlone() {
			membership["standalone_boot"] = encodeJSON(m.CompleteBoot)
		}
		delete(membership, "complete_boot")
	}
	fields["membership"] = encodeJSON(membership)
	err = json.Unmarshal(encodeJSON(fields), &converted)
	for _, id := range s.DeletedIDs {
		converted.Catalog.Tombstones = append(converted.Catalog.Tombstones, newFormat1Tombstone(id))
	}
	return converted, err
}

func encodeJSON(value any) json.RawMessage {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // The values are scalars, or maps of valid JSON.
	}
	return encoded
}

// writeSuperblock is step 3.
func (c *converter) writeSuperblock(t *task.Task) error {
	converted, err := c.superblock.migrate()
	if err != nil {
		return err
	}
	var files *metadata.SuperblockStore
	err = t.Offload(func() (err error) {
		files, err = metadata.OpenSuperblockStore(c.Files, c.getPath(superblockName), c.scheduler.Executor)
		return err
	})
	if err != nil {
		return err
	}
	// The generations continue, so the first write leaves the newest old copy intact.
	err = files.Create(t, converted, time.UnixMicro(int64(c.superblock.Generation)))
	return errors.Join(err, t.Offload(files.Close))
}
