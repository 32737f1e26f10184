package catalog

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/metadata"
)

// This file decides whether the files of a volume are a copy of it. A catalog that lacks the volume may be stale, or its
// store may have been interrupted, so only the replica's own state can tell.

// listAbsentVolumes returns the IDs of the ready volumes of peerCatalog of which this node provably has no entry, metadata or image. A blank file in the data directory is no image.
// A missing entry alone proves nothing: ForceTrust may have accepted a stale catalog for a promotion that was never stored.
func (c *Catalog) listAbsentVolumes(t *task.Task, peerCatalog metadata.Catalog) (ids []uint64) {
	unknown := slices.DeleteFunc(slices.Clone(peerCatalog.Volumes), func(entry Entry) bool {
		tombstone, _ := c.file.FindTombstone(entry.ID)
		return entry.ReadySize == 0 || c.HasVolume(entry.ID) || tombstone.Generation.Compare(entry.Generation) > 0
	})
	if len(unknown) == 0 {
		return nil
	}
	images := c.locateImages(t, c.file.Catalog, unknown...)
	for _, entry := range unknown {
		image := images[entry.ID]
		// A named image exists before its volume does.
		mayHaveImage := image.LookupErr != nil || image.exists && image.ownerName == "" && (!image.IsNamed || entry.Identities[c.Self] != "")
		if hasMetadata, err := c.hasMetadata(t, entry.ID); err != nil || hasMetadata {
			continue
		}
		if mayHaveImage && image.LookupErr == nil && !image.IsNamed { // A named image can take too long to read.
			isBlank, err := c.isBlank(t, image.Path)
			mayHaveImage = err != nil || !isBlank
		}
		if !mayHaveImage {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// hasUnusedMetadata reports that the metadata of the ready volume of entry is what an interrupted creation has left. It then counts as missing.
func (c *Catalog) hasUnusedMetadata(t *task.Task, entry Entry, image Image) (bool, error) {
	if local, _ := c.file.FindByID(entry.ID); entry.ReadySize == 0 || local.ReadySize > 0 || !image.exists {
		return false, nil
	}
	volume, _, err := c.Owner.OpenFiles(t, entry, image)
	if err != nil {
		return false, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	err = volume.OpenReplica(t, entry.Size)
	isUnused := err == nil && volume.IsUnused(t)
	if err = errors.Join(err, volume.CloseReplica(t)); err != nil {
		return false, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	return isUnused, nil
}

// isFinishedOnPeer reports that a replica which is unfinished here must take the content of entry from the peer.
// That is the case on a promoted node, and beside a peer that has served alone.
func (c *Catalog) isFinishedOnPeer(entry Entry) bool {
	return entry.ReadySize > 0 && (c.isSoleReplica || slices.Contains(c.peerCurrentIDs, entry.ID))
}

// isSupersededBy reports that entry has finished the creation or import that is unfinished in this node's entry local.
func (c *Catalog) isSupersededBy(local, entry Entry) bool {
	return entry.ReadySize > 0 && (local.IsUnfinishedOn(c.Self) || local.IsImporting && !entry.IsImporting)
}

// reopenVolume opens a volume that has metadata, and that the catalog has not opened.
func (c *Catalog) reopenVolume(t *task.Task, entry Entry, image Image) (*openedVolume, error) {
	// ForceTrust may have accepted a catalog that lacks the volume, and the excluded peer's entry may predate a growth.
	// An untrusted catalog is only replaced by one that has every change. Merge sends the recovered size to the peer.
	mayHaveGrown := c.isSoleReplica && c.IsTrusted() && entry.IsFinished()
	v, err := c.openVolume(t, entry, image, mayHaveGrown)
	if err != nil {
		return nil, err
	}
	local, _ := c.file.FindByID(entry.ID)
	if err = v.recoverVolume(t); err == nil && c.isFinishedOnPeer(entry) && entry.IsFinished() && !local.IsFinished() && v.GetStage(t) == logstate.Unfinished {
		if err = c.checkReturningSpace(entry); err == nil {
			err = v.MarkIncomplete(t)
		}
	}
	if err != nil {
		return nil, errors.Join(err, v.CloseReplica(t))
	}
	return v, nil
}
