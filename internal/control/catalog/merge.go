package catalog

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/storage/metadata"
)

// replica is one node's input to a merge.
type replica struct {
	Catalog   metadata.Catalog `json:"catalog"`
	IsTrusted bool             `json:"is_trusted"`
	// MinGeneration is the generation that the node had stored.
	MinGeneration metadata.Generation `json:"min_generation"`
	// ImageOwners holds, by the ID of a volume that the node lacks, the name of the node's volume whose image is at that volume's path.
	ImageOwners map[uint64]string `json:"image_owners,omitempty"`
	// AllocatedBytes is the node's result of measureImages, if its peer is promoted.
	AllocatedBytes map[uint64]int64 `json:"allocated_bytes,omitempty"`
	// isListed means that the witness record lists the node, so it has stored every change that a command has acknowledged.
	isListed bool
	// hasDefect means that the node's disk may be an earlier state of itself, although it is listed.
	hasDefect bool
	// isPromoted means that an operator has promoted the node by force, so it may lack acknowledged changes although it is listed.
	isPromoted bool
	// forcedTerm is the ForcedTerm of the node's record.
	forcedTerm uint64
	// absentIDs is the node's result of listAbsentVolumes, or nil if that is unknown.
	absentIDs []uint64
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

// merger combines two catalogs. preferred is the one that wins a conflict.
type merger struct {
	replicas  [2]replica
	preferred block.NodeID
	// overrides means that the other node is not listed, so the changes that only it has were never acknowledged, or are discarded.
	overrides bool
	// isForced means that the preferred node was promoted by force, so guests may have used a volume that only the other has finished.
	isForced bool
	// generation follows every generation of both nodes.
	generation metadata.Generation
}

// mergeCatalogs returns the catalog that both nodes adopt. It has every volume of either node that no valid tombstone deletes, and that dropUnknownEntry admits.
func mergeCatalogs(replicas [2]replica, term uint64) (metadata.Catalog, error) {
	m := merger{replicas: replicas}
	if replicas[1].Catalog.Generation.Compare(replicas[0].Catalog.Generation) > 0 {
		m.preferred = 1
	}
	newest := replicas[m.preferred].Catalog
	floor := newest.Generation
	for index, own := range replicas {
		node, other := block.NodeID(index), replicas[1-index]
		if !own.IsTrusted && !other.canReplace(own) {
			return metadata.Catalog{}, fmt.Errorf("node %s had stored catalog generation %v, and its peer has %v: "+
				"restore its metadata/catalog, or run `twindisk promote --force` on the node to keep", node, own.MinGeneration, other.Catalog.Generation)
		}
		if own.isAuthority() && !other.isListed {
			m.preferred, m.overrides, m.isForced = node, true, own.isPromoted
		}
		floor = floor.Max(own.MinGeneration)
		m.generation = m.generation.Max(own.Catalog.GetNextGeneration(term))
	}
	m.generation = m.generation.Max(metadata.Catalog{Generation: floor}.GetNextGeneration(term))
	merged := m.mergeVolumes()
	isSame := func(a, b Entry) bool { return a.ID == b.ID && a.Generation == b.Generation }
	merged.Generation = floor
	if !slices.EqualFunc(merged.Volumes, newest.Volumes, isSame) || !slices.Equal(merged.Tombstones, newest.Tombstones) {
		merged.Generation = m.generation
	}
	return merged, nil
}

func (m merger) mergeVolumes() metadata.Catalog {
	preferred, other := m.replicas[m.preferred].Catalog, m.replicas[m.preferred.Peer()].Catalog
	merged := preferred
	for _, tombstone := range other.Tombstones {
		entry, isLive := preferred.FindByID(tombstone.ID)
		known, _ := preferred.FindTombstone(tombstone.ID)
		switch {
		case isLive && tombstone.Generation.Compare(entry.Generation) <= 0:
		case isLive && m.overrides:
			// The deletion was never acknowledged, and guests may have used the volume since.
			entry.Generation = m.generation
			merged = merged.With(entry)
		case tombstone.Generation.Compare(known.Generation) > 0:
			merged = merged.WithTombstone(tombstone)
		}
	}
	for _, entry := range other.Volumes {
		if own, found := preferred.FindByID(entry.ID); found {
			if combined := m.mergeEntries(own, entry); combined != own {
				merged = merged.With(combined)
			}
			continue
		}
		switch tombstone, found := preferred.FindTombstone(entry.ID); {
		case found && tombstone.Generation.Compare(entry.Generation) > 0:
			if !m.isForced || !tombstone.IsUnfinished || entry.ReadySize == 0 || entry.IsImporting {
				continue
			}
			// The operator has deleted an unfinished volume, and not the one that the other node has finished.
			entry.Generation, entry.Identities[m.preferred] = m.generation, ""
		case m.overrides && deletesContent(tombstone):
			// The change of entry is discarded, so its generation must not undo the deletion, now or after a restore.
			tombstone.Generation = m.generation
			merged = merged.WithTombstone(tombstone)
			continue
		}
		if tombstone, isDropped := m.dropUnknownEntry(merged, entry); isDropped {
			merged = m.vacateImage(merged.WithTombstone(tombstone), entry)
		} else {
			merged = merged.With(entry)
		}
	}
	return merged
}

// deletesContent reports that an operator has deleted the volume of tombstone on a node that had finished it.
func deletesContent(tombstone metadata.Tombstone) bool {
	return tombstone.NameDigest != 0 && !tombstone.KeepsImage
}

// vacateImage keeps the named image of dropped, which may be its only copy, from being overwritten.
// A volume of merged that would use that image gets one in the node's data directory instead.
func (m merger) vacateImage(merged metadata.Catalog, dropped Entry) metadata.Catalog {
	node := m.preferred.Peer()
	hasContent := dropped.ReadySize > 0 || dropped.IsBeingAdopted() && (m.isForced || dropped.Origin == node)
	// A record of format 1 may not show that the peer has yet to rejoin after a forced promotion.
	mayBeMissed := dropped.Generation.Term < m.replicas[m.preferred].forcedTerm
	if dropped.Paths[node] == "" || !hasContent || m.wasDeletedWithoutTombstone(dropped) && !mayBeMissed {
		return merged
	}
	for _, entry := range merged.Volumes {
		_, isOpen := m.replicas[node].Catalog.FindByID(entry.ID)
		hasSameIdentity := entry.Identities[node] != "" && entry.Identities[node] == dropped.Identities[node]
		hasSameImage := hasSameIdentity || m.replicas[node].ImageOwners[entry.ID] == dropped.Name
		if !isOpen && (hasSameImage || filepath.Clean(entry.Paths[node]) == filepath.Clean(dropped.Paths[node])) {
			entry.Paths[node], entry.Identities[node], entry.Generation = "", "", m.generation
			entry.IsOriginReplaced = entry.IsOriginReplaced || entry.Provisioning == admin.Adopted && entry.Origin == node
			merged = merged.With(entry)
		}
	}
	return merged
}

// mergeEntries combines the two versions of one volume.
func (m merger) mergeEntries(preferred, other Entry) Entry {
	merged := preferred
	if !m.overrides && other.Generation.Compare(preferred.Generation) > 0 {
		merged = other
	}
	selected := merged
	readySize := max(preferred.ReadySize, other.ReadySize)
	merged.Size = max(merged.Size, readySize)
	// Otherwise the listed node has not initialized that range. A promoted node copies a volume of which it has none.
	if !m.overrides || m.isForced && !preferred.IsFinished() {
		merged.ReadySize = readySize
	}
	// The part of an import that a promoted node has is of no use, and must not overwrite the whole.
	merged.IsImporting = merged.IsImporting && (!m.isForced || !other.IsFinished())
	if merged != selected || other.Generation.Compare(merged.Generation) > 0 {
		merged.Generation = m.generation
	}
	merged.IsOriginReplaced = preferred.IsOriginReplaced || other.IsOriginReplaced
	node := m.preferred
	merged.Identities[node] = cmp.Or(preferred.Identities[node], other.Identities[node])
	merged.Identities[node.Peer()] = cmp.Or(other.Identities[node.Peer()], preferred.Identities[node.Peer()])
	return merged
}

// dropUnknownEntry returns a tombstone for an entry that the preferred catalog lacks, if it must not join merged.
func (m merger) dropUnknownEntry(merged metadata.Catalog, entry Entry) (tombstone metadata.Tombstone, isDropped bool) {
	tombstone = metadata.Tombstone{ID: entry.ID, Generation: m.generation}
	// An adoption stays, so that its repetition on the preferred node cannot overwrite the original image.
	isResumable := entry.IsBeingAdopted() && entry.Origin != m.preferred && !entry.IsOriginReplaced && !m.replicas[m.preferred].refusesAdoptions
	if m.overrides && entry.ReadySize == 0 && !isResumable {
		return tombstone, true // No guest has seen it, and the listed node has no copy from which to resync it.
	}
	tombstone.KeepsImage, tombstone.NameDigest = true, metadata.DigestName(entry.Name)
	// Only a promoted node copies from an excluded one. Any other would count as lacking the volume's writes, and stop.
	hasNoSource := m.overrides && !m.isForced && slices.Contains(m.replicas[m.preferred].absentIDs, entry.ID)
	return tombstone, hasNoSource || m.wasDeletedWithoutTombstone(entry) || len(merged.Volumes) >= metadata.MaxVolumeCount || checkUnique(merged, entry) != nil
}

// wasDeletedWithoutTombstone reports that the preferred node has deleted entry in format 1, or has dropped its tombstone since.
// A promoted node may instead have missed the creation.
func (m merger) wasDeletedWithoutTombstone(entry Entry) bool {
	preferred := m.replicas[m.preferred]
	if m.isForced || !preferred.isAuthority() {
		return false
	}
	tombstones := preferred.Catalog.Tombstones
	precedesEntry := func(tombstone metadata.Tombstone) bool { return tombstone.Generation.Compare(entry.Generation) <= 0 }
	mayBeDropped := !preferred.hasDefect && len(tombstones) >= metadata.MaxTombstoneCount && !slices.ContainsFunc(tombstones, precedesEntry)
	return mayBeDropped || m.overrides && preferred.Catalog.IsMigrated && entry.Generation == metadata.Generation{}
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
