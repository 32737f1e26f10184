// Package metadata defines a node's on-disk structures, apart from the checksum
// table and the divergence log. docs/format.md describes them.
package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/envelope"
	"twindisk/internal/membership"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

const (
	superblockMagic = "TWDSUPER"
	superblockSlots = 2
	// MaxTombstoneCount keeps the superblock within its block.
	MaxTombstoneCount = 32
)

// ErrBlank reports a superblock file that has never been written.
var ErrBlank = errors.New("the superblock is blank")

// Superblock is a node's identity and membership.
type Superblock struct {
	Pair       string           `json:"pair"`
	Node       membership.Node  `json:"node"`
	Membership membership.State `json:"membership"`
	Cursor     VerifyCursor     `json:"verify_cursor"`
	// Tombstones holds the IDs of volumes that are deleted even if the catalog lists them.
	Tombstones []uint64 `json:"tombstones,omitempty"`
}

// ReadSuperblock returns the first intact copy in file, and rewrites the other copy
// if it differs. Otherwise the next Write could tear the only intact one.
func ReadSuperblock(t *task.Task, file store.File) (superblock Superblock, err error) {
	var contents [superblockSlots][]byte
	var readErrs [superblockSlots]error
	for slot := range contents {
		contents[slot], readErrs[slot] = readBlock(t, file, int64(slot))
	}
	for slot, content := range contents {
		if err = readErrs[slot]; err == nil {
			err = decodeJSON(superblockMagic, content, &superblock)
		}
		if other := 1 - slot; err == nil && (readErrs[other] != nil || !bytes.Equal(content, contents[other])) {
			return superblock, writeBlock(t, file, int64(other), content)
		}
		if err == nil || errors.Is(err, envelope.ErrNewerFormat) {
			return superblock, err
		}
	}
	if last := superblockSlots - 1; readErrs[last] == nil && slices.Max(contents[last]) == 0 {
		err = ErrBlank // The last copy is blank until the first Write has finished.
	}
	return Superblock{}, err
}

// Write stores both copies, one after the other. So a crash tears at most one, and
// after Write returns, damage to one copy cannot bring back an earlier state.
func (s Superblock) Write(t *task.Task, file store.File) error {
	content := encodeJSON(superblockMagic, s)
	for slot := range int64(superblockSlots) {
		if err := writeBlock(t, file, slot, content); err != nil {
			return fmt.Errorf("write the superblock: %w", err)
		}
	}
	return nil
}
