package catalog

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
)

// This file decides whether the files of a volume are a copy of it. A catalog that lacks the volume may be stale, or its
// store may have been interrupted, so only the replica's own state can tell.

// hasUnusedMetadata reports that the metadata of the ready volume of entry is what an interrupted creation has left. It then counts as missing.
func (c *volumeSet) hasUnusedMetadata(t *task.Task, entry Entry, image Image) (bool, error) {
	if local, _ := c.file.FindByID(entry.ID); entry.ReadySize == 0 || local.ReadySize > 0 || !image.exists {
		return false, nil
	}
	volume, _, err := c.Owner.OpenFiles(t, entry, image)
	if err != nil {
		return false, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	err = volume.OpenReplica(t, entry.Size)
	isUnused := err == nil && volume.GetHistory(t).IsUnused
	if err = errors.Join(err, volume.CloseReplica(t)); err != nil {
		return false, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	return isUnused, nil
}

// isFinishedOnPeer reports that a replica which is unfinished here must take the content of entry from the peer,
// which has served alone.
func (c *volumeSet) isFinishedOnPeer(entry Entry) bool {
	return entry.ReadySize > 0 && slices.Contains(c.peerCurrentIDs, entry.ID)
}

// isSupersededBy reports that entry has finished the creation or import that is unfinished in this node's entry local.
func (c *volumeSet) isSupersededBy(local, entry Entry) bool {
	return entry.ReadySize > 0 && (local.IsUnfinishedOn(c.Self) || local.IsImporting && !entry.IsImporting)
}

// reopenVolume opens a volume that has metadata, and that the catalog has not opened.
func (c *volumeSet) reopenVolume(t *task.Task, entry Entry, image Image) (*openedVolume, error) {
	v, err := c.openVolume(t, entry, image, false)
	if err != nil {
		return nil, err
	}
	local, _ := c.file.FindByID(entry.ID)
	if err = c.checkMissedGrowth(t, v, local); err == nil {
		err = v.RecoverReplica(t, v.isReplaced)
	}
	if err == nil && c.isFinishedOnPeer(entry) && entry.IsFinished() && !local.IsFinished() && v.GetHistory(t).Stage == volumestate.Unfinished {
		err = v.MarkIncomplete(t)
	}
	if err != nil {
		return nil, errors.Join(err, v.CloseReplica(t))
	}
	return v, nil
}
