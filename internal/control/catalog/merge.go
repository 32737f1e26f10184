package catalog

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
)

// replica is one node's input to a merge.
type replica struct {
	Catalog   metadata.Catalog `json:"catalog"`
	IsTrusted bool             `json:"is_trusted"`
	// MinGeneration is the generation that the node had stored.
	MinGeneration metadata.Generation `json:"min_generation"`
	// ImageOwners holds, by the ID of a volume that the node lacks, the name of the node's volume whose image is at that volume's path.
	ImageOwners map[uint64]string `json:"image_owners,omitempty"`
	// isListed means that the witness record lists the node, so it has stored every change that a command has acknowledged.
	isListed bool
	// hasDefect means that the node's disk may be an earlier state of itself, although it is listed.
	hasDefect bool
	// incompleteIDs holds the volumes whose first copy is unfinished on the node. Only the primary sets it.
	incompleteIDs []uint64
	// refusesAdoptions means that the node could not open its image of an adoption that only its peer has begun.
	refusesAdoptions bool
}

// isAuthority reports that the catalog has every acknowledged change.
func (r replica) isAuthority() bool { return r.isListed && r.IsTrusted }

// canReplace reports whether r can stand in for the untrusted catalog of other. An unlisted
// node must be exactly where other was, because a later change of it was never acknowledged.
func (r replica) canReplace(other replica) bool {
	if r.isAuthority() && !r.hasDefect {
		return true
	}
	expected := metadata.Catalog{Generation: other.MinGeneration}
	hasLaterChange := r.Catalog.GetNextGeneration(0) != expected.GetNextGeneration(0)
	return r.Catalog.Generation.Compare(expected.Generation) >= 0 && !hasLaterChange
}

// merger makes one node's whole catalog that of the pair. No volume passes from the loser to the winner.
type merger struct {
	winner, loser replica
	loserNode     block.NodeID
	record        membership.Record
	// generation follows every generation of both nodes.
	generation metadata.Generation
}

// selectWinner returns the node that is listed alone, or else the one with the newest trusted catalog.
func selectWinner(replicas [2]replica) (block.NodeID, error) {
	for index, own := range replicas {
		if other := replicas[1-index]; !own.IsTrusted && !other.canReplace(own) {
			return 0, fmt.Errorf("node %s had stored catalog generation %v, and its peer has %v: "+
				"restore its metadata/catalog, or run `twindisk promote --force` on the node to keep",
				block.NodeID(index), own.MinGeneration, other.Catalog.Generation)
		}
	}
	for index, own := range replicas {
		if other := replicas[1-index]; own.isAuthority() && !other.isListed || own.IsTrusted && !other.IsTrusted {
			return block.NodeID(index), nil
		}
	}
	a, b := replicas[block.NodeA], replicas[block.NodeB]
	// In format 1, every catalog has the same generation.
	order := cmp.Or(b.Catalog.Generation.Compare(a.Catalog.Generation), len(b.Catalog.Volumes)-len(a.Catalog.Volumes))
	if order > 0 {
		return block.NodeB, nil
	}
	return block.NodeA, nil
}

// mergeCatalogs returns the catalog that both nodes adopt under record.
func mergeCatalogs(replicas [2]replica, record membership.Record) (metadata.Catalog, error) {
	node, err := selectWinner(replicas)
	if err != nil {
		return metadata.Catalog{}, err
	}
	m := merger{winner: replicas[node], loser: replicas[node.Peer()], loserNode: node.Peer(), record: record}
	newest := m.winner.Catalog
	if m.loser.Catalog.Generation.Compare(newest.Generation) > 0 {
		newest = m.loser.Catalog
	}
	floor := newest.Generation.Max(m.winner.MinGeneration).Max(m.loser.MinGeneration)
	for _, catalog := range []metadata.Catalog{m.winner.Catalog, m.loser.Catalog, {Generation: floor}} {
		m.generation = m.generation.Max(catalog.GetNextGeneration(record.Term))
	}
	merged := m.mergeVolumes()
	isSame := func(a, b Entry) bool { return a.ID == b.ID && a.Generation == b.Generation }
	merged.Generation = floor
	hasSameVolumes := slices.EqualFunc(merged.Volumes, newest.Volumes, isSame) && slices.Equal(merged.Tombstones, newest.Tombstones)
	if !hasSameVolumes || !merged.HasSameVMs(newest) {
		merged.Generation = m.generation
	}
	return merged, nil
}

// mergeVolumes returns the winner's catalog, in which each change that undoes one of the loser's has m.generation.
func (m merger) mergeVolumes() metadata.Catalog {
	merged := m.winner.Catalog
	for _, tombstone := range m.loser.Catalog.Tombstones {
		entry, isLive := merged.FindByID(tombstone.ID)
		if _, isKnown := merged.FindTombstone(tombstone.ID); !isLive && !isKnown {
			merged = merged.WithTombstone(tombstone)
		} else if isLive && tombstone.Generation.Compare(entry.Generation) > 0 {
			entry.Generation = m.generation
			merged = merged.With(entry)
		}
	}
	for _, entry := range m.winner.Catalog.Volumes {
		if m.isOffline(entry) {
			merged = merged.WithTombstone(m.newKeepingTombstone(entry))
		}
	}
	for _, entry := range m.loser.Catalog.Volumes {
		if own, found := merged.FindByID(entry.ID); found {
			merged = merged.With(m.mergeEntries(own, entry))
		} else if m.isResumableAdoption(merged, entry) {
			merged = merged.With(entry)
		} else {
			merged = m.dropEntry(merged, entry)
		}
	}
	return merged
}

// isOffline reports that guests may have used the volume of entry, and that the promoted winner has no whole copy.
func (m merger) isOffline(entry Entry) bool {
	other, _ := m.loser.Catalog.FindByID(entry.ID)
	isIncomplete := entry.ReadySize > 0 && slices.Contains(m.winner.incompleteIDs, entry.ID)
	return m.record.IsForced && (isIncomplete || other.WasFinished() && !entry.WasFinished())
}

// mergeEntries returns the winner's version of a volume, with what only the loser knows of its own image.
func (m merger) mergeEntries(own, other Entry) Entry {
	merged := own
	merged.Size = max(own.Size, other.ReadySize) // A replica cannot shrink. Guests see only ReadySize.
	if merged != own || other.Generation.Compare(own.Generation) > 0 {
		merged.Generation = m.generation
	}
	merged.IsOriginReplaced = own.IsOriginReplaced || other.IsOriginReplaced
	node := m.loserNode
	merged.Identities[node] = cmp.Or(other.Identities[node], own.Identities[node])
	merged.Identities[node.Peer()] = cmp.Or(own.Identities[node.Peer()], other.Identities[node.Peer()])
	return merged
}

// isResumableAdoption reports an adoption that only the loser has begun. It stays in the catalog, so that
// its repetition on the winner cannot overwrite the original image.
func (m merger) isResumableAdoption(merged metadata.Catalog, entry Entry) bool {
	_, isDeleted := merged.FindTombstone(entry.ID)
	hasOrigin := entry.IsBeingAdopted() && entry.Origin == m.loserNode && !entry.IsOriginReplaced
	hasRoom := len(merged.Volumes) < metadata.MaxVolumeCount && checkUnique(merged, entry) == nil
	return hasOrigin && hasRoom && !isDeleted && !m.winner.refusesAdoptions
}

// dropEntry deletes a volume that only the loser has. Its image stays, unless no guest has used it or an operator
// has deleted the volume's content.
func (m merger) dropEntry(merged metadata.Catalog, entry Entry) metadata.Catalog {
	tombstone, isDeleted := merged.FindTombstone(entry.ID)
	hadNoContent := tombstone.NameDigest == 0
	switch {
	case !isDeleted && entry.ReadySize == 0 && !entry.IsBeingAdopted() && !m.record.IsForced:
		tombstone = metadata.Tombstone{ID: entry.ID, Generation: m.generation}
	case !isDeleted, hadNoContent && entry.WasFinished() && m.record.IsForced:
		tombstone = m.newKeepingTombstone(entry)
	case tombstone.Generation.Compare(entry.Generation) <= 0:
		tombstone.Generation = m.generation
	}
	if merged = merged.WithTombstone(tombstone); tombstone.KeepsImage && !m.mayBeDeleted(entry) {
		return m.vacateImage(merged, entry)
	}
	return merged
}

func (m merger) newKeepingTombstone(entry Entry) metadata.Tombstone {
	digest := metadata.DigestName(entry.Name)
	return metadata.Tombstone{ID: entry.ID, Generation: m.generation, KeepsImage: true, NameDigest: digest}
}

// mayBeDeleted reports that the winner cannot have missed the creation of entry, and may have deleted the volume
// in format 1, or have dropped its tombstone since.
func (m merger) mayBeDeleted(entry Entry) bool {
	catalog := m.winner.Catalog
	hasNoTombstone := catalog.IsMigrated && entry.Generation == metadata.Generation{} ||
		len(catalog.Tombstones) >= metadata.MaxTombstoneCount
	return hasNoTombstone && !m.winner.hasDefect && !m.record.IsForced && entry.Generation.Term >= m.record.ForcedTerm
}

// vacateImage keeps the named image of dropped, which may be its only copy, from being overwritten.
// A volume of merged that would use that image gets one in the loser's data directory instead.
func (m merger) vacateImage(merged metadata.Catalog, dropped Entry) metadata.Catalog {
	node := m.loserNode
	hasContent := dropped.ReadySize > 0 || dropped.IsBeingAdopted() && (m.record.IsForced || dropped.Origin == node)
	if dropped.Paths[node] == "" || !hasContent {
		return merged
	}
	for _, entry := range merged.Volumes {
		_, isOpen := m.loser.Catalog.FindByID(entry.ID)
		hasSameIdentity := entry.Identities[node] != "" && entry.Identities[node] == dropped.Identities[node]
		hasSameImage := hasSameIdentity || m.loser.ImageOwners[entry.ID] == dropped.Name
		if !isOpen && (hasSameImage || filepath.Clean(entry.Paths[node]) == filepath.Clean(dropped.Paths[node])) {
			entry.Paths[node], entry.Identities[node], entry.Generation = "", "", m.generation
			entry.IsOriginReplaced = entry.IsOriginReplaced || entry.Provisioning == admin.Adopted && entry.Origin == node
			merged = merged.With(entry)
		}
	}
	return merged
}

// checkUnique refuses an entry with another volume's name or path.
func checkUnique(catalog metadata.Catalog, entry Entry) error {
	for _, other := range catalog.Volumes {
		if other.Name == entry.Name {
			return fmt.Errorf("volume %s exists already", entry.Name)
		}
		for node, path := range entry.Paths {
			if path != "" && filepath.Clean(path) == filepath.Clean(other.Paths[node]) {
				return fmt.Errorf("%s on node %s is in use by volume %s", path, block.NodeID(node), other.Name)
			}
		}
	}
	return nil
}
