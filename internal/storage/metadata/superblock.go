// Package metadata defines a node's on-disk structures, apart from the checksum
// table and the divergence log. docs/format.md describes them.
package metadata

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/storage/envelope"
)

const superblockMagic = "TWDSUPER"

// Superblock is a node's identity and membership, and what exposes its other metadata files as stale.
// Its maps and slices are treated as immutable.
type Superblock struct {
	Pair string       `json:"pair"`
	Node block.NodeID `json:"node"`
	// Generation counts the writes. SuperblockStore sets it.
	Generation uint64 `json:"generation"`
	// Revision counts the changes of the content. The run directory holds a lower bound for it.
	Revision   uint64           `json:"revision,omitzero"`
	Membership membership.State `json:"membership"`
	Cursor     VerifyCursor     `json:"verify_cursor"`
	Catalog    CatalogReference `json:"catalog"`
	// LogOffsets holds, by volume ID, a lower bound for the end of the volume's durable write log.
	LogOffsets map[uint64]uint64 `json:"log_offsets,omitempty"`
}

// CatalogReference is what the superblock knows of the catalog file.
type CatalogReference struct {
	StoreID uint64 `json:"store_id"`
	// MinGeneration is a lower bound for the catalog's generation.
	MinGeneration Generation `json:"min_generation"`
	// Tombstones holds the deletions that the catalog file could not store, as on a full disk.
	Tombstones []Tombstone `json:"tombstones,omitempty"`
}

// Equal reports whether the references are the same.
func (r CatalogReference) Equal(other CatalogReference) bool {
	return r.StoreID == other.StoreID && r.MinGeneration == other.MinGeneration && slices.Equal(r.Tombstones, other.Tombstones)
}

// rollbackFlagFormat is the first format that stores membership.State.IsRolledBack.
const rollbackFlagFormat = 4

func decodeSuperblock(content []byte) (Superblock, error) {
	var stored struct {
		Superblock
		// DeletedIDs holds the tombstones of format 1.
		DeletedIDs []uint64 `json:"tombstones"`
	}
	err := decodeJSON(superblockMagic, content, &stored)
	for _, id := range stored.DeletedIDs {
		stored.Catalog.Tombstones = append(stored.Catalog.Tombstones, migrateTombstone(id))
	}
	if _, version, _ := envelope.Decode(superblockMagic, content); err == nil && version < rollbackFlagFormat {
		stored.Membership.MigrateRollback(stored.Node)
	}
	return stored.Superblock, err
}
