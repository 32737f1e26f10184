package catalog

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"twindisk/internal/admin"
	"twindisk/internal/peer"
	replicas "twindisk/internal/replica"
	"twindisk/internal/task"
)

// This file refuses a thick volume that would fill a data directory, where sparse volumes and
// the metadata would then fail to be written. A resync is not checked: it must copy whatever fits.

const (
	// A thick volume must leave 1/reserveDivisor of the free space, up to maxReserveBytes, for the metadata.
	reserveDivisor  = 16
	maxReserveBytes = 1 << 30
)

// checkSpaceEverywhere checks entry on this node and on a connected peer, before either changes a file.
func (c *Catalog) checkSpaceEverywhere(t *task.Task, entry Entry) error {
	connection := c.Owner.GetConnection()
	if err := c.checkSpace(t, entry); err != nil || !connection.IsReady() || !needsAllocation(entry) {
		return err
	}
	// The end of the connection does not prevent the change.
	var refusal *peer.RemoteError
	if _, err := checkSpaceProcedure.Call(t, connection, entry); errors.As(err, &refusal) {
		return errors.New(refusal.Message)
	}
	return nil
}

// checkSpace refuses entry unless it fits beside the other volumes that are being initialized.
func (c *Catalog) checkSpace(t *task.Task, entry Entry) error {
	requiredBytes := c.countUnallocated(t, entry)
	if requiredBytes == 0 {
		return nil
	}
	requiredBytes += replicas.GetMaxMetadataBytes(requiredBytes)
	var promisedBytes, freeBytes int64
	for _, other := range c.file.Volumes {
		if other.ID != entry.ID {
			promisedBytes += c.countUnallocated(t, other)
		}
	}
	directory := c.VolumeDirectory
	if err := t.Offload(func() (err error) { freeBytes, err = c.Files.GetFreeBytes(directory); return err }); err != nil {
		return fmt.Errorf("read the free space of %s on node %s: %w", directory, c.Self, err)
	}
	if usableBytes := max(0, freeBytes-min(freeBytes/reserveDivisor, maxReserveBytes)-promisedBytes); requiredBytes > usableBytes {
		return fmt.Errorf("not enough space on node %s: thick volume %s needs %s in %s, which can spare %s: choose a smaller size, or --sparse for a new volume",
			c.Self, entry.Name, humanize.IBytes(uint64(requiredBytes)), directory, humanize.IBytes(uint64(usableBytes)))
	}
	return nil
}

func needsAllocation(entry Entry) bool {
	return entry.Provisioning == admin.Thick && entry.ReadySize < entry.Size
}

// countUnallocated returns the bytes that the initialization of entry has yet to allocate in this node's data directory.
func (c *Catalog) countUnallocated(t *task.Task, entry Entry) int64 {
	if !needsAllocation(entry) || entry.Paths[c.Self] != "" {
		return 0
	}
	allocatedBytes := entry.ReadySize
	if info, err := c.statFile(t, c.getConfiguredPath(entry)); err == nil { // A new volume has no image yet.
		allocatedBytes = max(allocatedBytes, info.AllocatedBytes)
	}
	return max(0, entry.Size-allocatedBytes)
}
