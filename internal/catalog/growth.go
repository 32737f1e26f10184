package catalog

import (
	"errors"
	"fmt"
	"sync/atomic"

	"twindisk/internal/admin"
	"twindisk/internal/block"
	"twindisk/internal/task"
)

// This file protects the data beyond an entry's size, which a growth overwrites with zeros.

// checkGrowth refuses to grow the open volume of entry to size bytes if its image holds data in the added range.
// It exempts the files that the node has created, and a device that was named to be erased.
func (c *Catalog) checkGrowth(t *task.Task, volume Volume, entry Entry, size int64) error {
	if size <= entry.Size || volume.IsOffline() || entry.Provisioning != admin.Adopted && entry.Paths[c.Self] == "" {
		return nil
	}
	path := c.getImagePath(entry)
	info, err := c.statFile(t, path)
	if err != nil || info.IsDevice && entry.Provisioning != admin.Adopted {
		return err
	}
	if isAccepted, err := c.isAccepted(t, info); err != nil {
		return err
	} else if isAccepted {
		c.usedAcceptances = append(c.usedAcceptances, GetAcceptancePath(c.MetadataDirectory, info))
		return nil
	}
	imageSize, err := getImageSize(t, volume)
	if err != nil || imageSize <= entry.Size {
		return err
	}
	isBlank, err := holdsOnlyZeros(t, volume.RunOnImage, entry.Size, min(size, imageSize), &atomic.Int64{})
	if err != nil || isBlank {
		return err
	}
	return fmt.Errorf("%s on node %s holds data beyond the %d bytes of volume %s, which a growth would erase: "+
		"save that data, or let twindisk overwrite it with `twindisk volume accept-image %[1]s` on that node", path, c.Self, entry.Size, entry.Name)
}

// recoverGrowth returns entry, which is from a stale catalog, with the size that guests may have seen. It changes no metadata.
func (c *Catalog) recoverGrowth(t *task.Task, entry Entry, image Image) (Entry, error) {
	if entry.IsBeingAdopted() {
		return entry, nil // Finishing an adoption erases nothing on its origin.
	}
	volume, imageSize, err := c.Owner.OpenFiles(t, entry, image)
	if err != nil {
		return entry, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	var size int64
	if err = volume.OpenReplica(t, entry.Size); err == nil {
		size = volume.GetInitializedSize(t)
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
