// Package metadata defines a node's on-disk structures, apart from the checksum
// table and the divergence log. docs/internals/format.md describes them.
package metadata

import (
	"fmt"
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

// decodeSuperblock rejects a copy from before a conversion.
func decodeSuperblock(content []byte) (superblock Superblock, err error) {
	if _, version, err := envelope.Decode(superblockMagic, content); err == nil && version < envelope.MinFormatVersion {
		return superblock, fmt.Errorf("%w: it has the earlier format %d", envelope.ErrDamaged, version)
	}
	err = decodeJSON(superblockMagic, content, &superblock)
	return superblock, err
}
