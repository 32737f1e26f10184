package main

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"twindisk/internal/admin"
)

const (
	// A thick volume must leave 1/reserveDivisor of the free space, up to maxReserveBytes, for the metadata.
	reserveDivisor  = 16
	maxReserveBytes = 1 << 30
	// statBlockSize is the unit of stat's st_blocks.
	statBlockSize = 512
)

// checkFreeSpace refuses to create or grow a thick volume that would fill this node's data
// directory, where sparse volumes and the metadata would then fail to be written. It cannot see the
// peer's free space. If the volume exists, its own provisioning and paths replace those of spec.
func (n localNode) checkFreeSpace(ctx context.Context, spec admin.VolumeSpec) error {
	status, err := n.readStatus(ctx)
	if err != nil || !status.Serving { // The node refuses the change, and says why.
		return err
	}
	volume := admin.Volume{VolumeSpec: spec}
	if index := slices.IndexFunc(status.Volumes, func(other admin.Volume) bool { return other.Name == spec.Name }); index >= 0 {
		volume = status.Volumes[index]
	}
	if volume.Provisioning != admin.Thick || volume.Paths[n.config.Node] != "" {
		return nil
	}
	var image unix.Stat_t
	_ = unix.Stat(n.config.ImagePath(spec.Name), &image) // Only an interrupted command has left an image.
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(n.config.VolumeDirectory(), &fileSystem); err != nil {
		return fmt.Errorf("read the free space of %s: %w", n.config.VolumeDirectory(), err)
	}
	requiredBytes := spec.Size - max(volume.ReadySize, image.Blocks*statBlockSize)
	freeBytes := int64(fileSystem.Bavail) * fileSystem.Bsize
	if usableBytes := freeBytes - min(freeBytes/reserveDivisor, maxReserveBytes); requiredBytes > usableBytes {
		return fmt.Errorf("thick volume %s needs %s in %s, which can spare %s: choose a smaller size, or --sparse for a new volume",
			spec.Name, formatBytes(requiredBytes), n.config.VolumeDirectory(), formatBytes(usableBytes))
	}
	return nil
}
