package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/dustin/go-humanize"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	replicas "twindisk/internal/storage/replica"
)

// This file refuses a creation or growth that would fill a file system, where sparse volumes and
// the metadata would then fail to be written. A secondary's resync is not checked: it must copy whatever fits.

const (
	// A thick volume must leave 1/reserveDivisor of the free space, up to maxReserveBytes, for the metadata.
	reserveDivisor  = 16
	maxReserveBytes = 1 << 30
)

// checkSpace refuses entry unless it fits beside the other volumes that are being initialized.
func (c *imageSet) checkSpace(t *task.Task, entry Entry) error {
	requiredBytes, medium := c.countUnallocated(t, entry)
	if requiredBytes == 0 {
		return nil
	}
	requiredBytes += replicas.GetMaxMetadataBytes(requiredBytes)
	var promisedBytes int64
	for _, other := range c.file.Volumes {
		if other.ID == entry.ID {
			continue
		}
		if otherBytes, otherMedium := c.countUnallocated(t, other); medium == otherMedium || medium == "" || otherMedium == "" {
			promisedBytes += otherBytes
		}
	}
	path := cmp.Or(entry.Paths[c.Self], c.VolumeDirectory)
	usableBytes, err := c.GetUsableBytes(t, path)
	if err != nil {
		return err
	}
	if usableBytes = max(0, usableBytes-promisedBytes); requiredBytes > usableBytes {
		return admin.Errorf(admin.NoSpace, "not enough space on node %s: %s volume %s needs %s in %s, which can spare %s: choose a smaller size, or --sparse for a new volume",
			c.Self, entry.Provisioning, entry.Name, humanize.IBytes(uint64(requiredBytes)), path, humanize.IBytes(uint64(usableBytes)))
	}
	return nil
}

// GetUsableBytes returns the space that images may allocate in the file system of path. It needs no lock.
func (c *imageSet) GetUsableBytes(t *task.Task, path string) (int64, error) {
	var freeBytes int64
	if err := t.Offload(func() (err error) { freeBytes, err = c.Files.GetFreeBytes(path); return err }); err != nil {
		return 0, fmt.Errorf("read the free space of %s on node %s: %w", path, c.Self, err)
	}
	return freeBytes - min(freeBytes/reserveDivisor, maxReserveBytes), nil
}

// needsAllocation reports that the initialization of entry writes zeros. That includes the growth of an adopted volume.
func needsAllocation(entry Entry) bool {
	return entry.Provisioning != admin.Sparse && !entry.IsBeingAdopted() && entry.ReadySize < entry.Size
}

// countUnallocated returns the bytes that the initialization of entry has yet to allocate in a file system, and its medium if that is known.
func (c *imageSet) countUnallocated(t *task.Task, entry Entry) (unallocatedBytes int64, medium string) {
	if !needsAllocation(entry) {
		return 0, ""
	}
	info, err := c.statFile(t, c.getImagePath(entry)) // After an error, nothing new counts as allocated.
	if info.IsDevice || entry.Paths[c.Self] != "" && errors.Is(err, fs.ErrNotExist) {
		return 0, ""
	}
	return max(0, entry.Size-max(entry.ReadySize, info.AllocatedBytes)), info.Medium
}
