package catalog

import (
	"errors"
	"fmt"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
	"twindisk/internal/platform/store"
	replicas "twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// This file protects the data beyond an entry's size, which a growth overwrites with zeros.

// checkGrowth refuses to grow the open volume of entry to size bytes if its image holds data in the added range, or is offline.
// It exempts the files that the node has created, and a device that was named to be erased.
func (c *volumeSet) checkGrowth(t *task.Task, volume Volume, entry Entry, size int64) error {
	if size > entry.Size && volume.IsOffline() {
		return fmt.Errorf("volume %s cannot grow while its image on node %s is offline: see `twindisk status` on that node", entry.Name, c.Self)
	}
	if size <= entry.Size || entry.Provisioning != admin.Adopted && entry.Paths[c.Self] == "" {
		return nil
	}
	path := c.getImagePath(entry)
	info, err := c.statFile(t, path)
	if err != nil || info.IsDevice && entry.Provisioning != admin.Adopted {
		return err
	}
	if isAccepted, err := c.useAcceptance(t, info); err != nil || isAccepted {
		return err
	}
	imageSize, err := getImageSize(t, volume)
	if err != nil || imageSize <= entry.Size {
		return err
	}
	isBlank, err := holdsOnlyZeros(t, c.newInterruptibleRunner(volume, path), entry.Size, min(size, imageSize), &atomic.Int64{})
	if err != nil || isBlank {
		return err
	}
	return fmt.Errorf("%s on node %s holds data beyond the %d bytes of volume %s, which a growth would erase: "+
		"save that data, or let twindisk overwrite it with `twindisk volume accept-image %[1]s` on that node", path, c.Self, entry.Size, entry.Name)
}

// checkMissedGrowth is checkGrowth for a volume that was closed while the peer grew it. local is this node's entry, or the zero value.
func (c *volumeSet) checkMissedGrowth(t *task.Task, v *openedVolume, local Entry) error {
	history, previous := v.GetHistory(t), v.entry
	if local.Size == 0 && history.Stage != volumestate.Finished {
		return nil // Nothing shows that the volume has had another size.
	}
	previous.Size = max(local.Size, history.InitializedSize)
	return c.checkGrowth(t, v, previous, v.entry.Size)
}

// newInterruptibleRunner returns a RunOnImage that fails after InterruptGrowthCheck or a change of the connection.
// A stop and a new connection wait for the lock that the reader holds.
func (c *volumeSet) newInterruptibleRunner(volume Volume, path string) func(*task.Task, *store.Op) error {
	initialCount, connection := c.interruptionCount, c.Owner.GetConnection()
	return func(t *task.Task, op *store.Op) error {
		if c.interruptionCount != initialCount || c.Owner.GetConnection() != connection || connection != nil && connection.Err() != nil {
			return fmt.Errorf("the read of the added range of %s on node %s was interrupted by a cancellation, a stop or a change of the connection: repeat the command", path, c.Self)
		}
		return volume.RunOnImage(t, op)
	}
}

// InterruptGrowthCheck fails the read of an added range that is running on either node. It needs no lock, and does not affect a later read.
func (c *volumeSet) InterruptGrowthCheck() {
	c.interruptionCount++
	if connection := c.Owner.GetConnection(); connection.IsReady() {
		interruptNotification.Send(connection, peer.Empty{})
	}
}

// recoverGrowth returns entry, which is from a stale catalog, with the size and the state of the import that guests may have seen. It changes no metadata.
func (c *volumeSet) recoverGrowth(t *task.Task, entry Entry, image Image) (Entry, error) {
	if entry.IsBeingAdopted() && entry.Origin == c.Self {
		return entry, nil // Finishing an adoption erases nothing on its origin.
	}
	volume, imageSize, err := c.Owner.OpenFiles(t, entry, image)
	if err != nil {
		return entry, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	var size int64
	var history replicas.History
	if err = volume.OpenReplica(t, entry.Size); err == nil {
		history = volume.GetHistory(t)
	}
	isFinished := history.Stage == volumestate.Finished
	entry.IsImporting = entry.IsRollingBack || entry.IsImporting && !isFinished // A rollback keeps the stage.
	hasAdoptedContent := isFinished || err == nil && !volume.IsIncomplete() && history.InitializedSize >= entry.Size
	if err == nil && history.Stage != volumestate.Unfinished && (!entry.IsBeingAdopted() || hasAdoptedContent) {
		size = history.InitializedSize
		if entry.IsBeingAdopted() {
			entry.ReadySize, entry.OriginToken = entry.Size, ""
		}
	}
	if err = errors.Join(err, volume.CloseReplica(t)); err != nil {
		return entry, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	if !image.IsNamed && entry.Provisioning != admin.Adopted && entry.ReadySize > 0 && imageSize > entry.Size {
		size = max(size, imageSize/block.Size*block.Size) // Only the node has extended that file, and its holes read as zeros.
	}
	if entry.ReadySize > 0 || size >= entry.Size {
		entry.Size, entry.ReadySize = max(entry.Size, size), max(entry.ReadySize, size)
	}
	return entry, nil
}
