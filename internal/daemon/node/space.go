package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/wal"
)

const spaceInterval = time.Second

// minFreeInodeCount covers the files of a few volumes.
const minFreeInodeCount = 64

// spaceMonitor measures the data directory in the background, so that no status waits for a disk.
type spaceMonitor struct {
	mutex sync.Mutex
	space admin.Space
	// allocatedBytes holds the space of each image that is a regular file, by volume ID.
	allocatedBytes map[uint64]int64
	// restartErr is what the next start would lack.
	restartErr error
}

// run returns when ctx ends.
func (m *spaceMonitor) run(ctx context.Context, settings *config.Node, getStatus func(context.Context) (admin.Status, error)) {
	for ; ctx.Err() == nil; awaitTick(ctx, spaceInterval) {
		if status, err := getStatus(ctx); err == nil {
			m.measure(settings, status.Volumes)
			m.checkRestart(settings, status.Volumes)
		}
	}
}

func (m *spaceMonitor) measure(settings *config.Node, volumes []admin.Volume) {
	var fileSystem unix.Statfs_t
	var directory, image unix.Stat_t
	if unix.Statfs(settings.VolumeDirectory(), &fileSystem) != nil || unix.Stat(settings.VolumeDirectory(), &directory) != nil {
		return // The disk's own errors are reported elsewhere.
	}
	space := admin.Space{TotalBytes: int64(fileSystem.Blocks) * fileSystem.Bsize, FreeBytes: int64(fileSystem.Bavail) * fileSystem.Bsize}
	space.LacksInodes = fileSystem.Files > 0 && fileSystem.Ffree < minFreeInodeCount // btrfs reports no count.
	allocatedBytes := map[uint64]int64{}
	for _, volume := range volumes {
		if unix.Stat(getImagePath(settings, volume), &image) != nil || image.Mode&unix.S_IFMT != unix.S_IFREG {
			continue
		}
		size := image.Blocks * 512
		if allocatedBytes[volume.ID] = size; image.Dev == directory.Dev {
			space.AllocatedBytes += size
			space.UnallocatedBytes += max(0, volume.Size-size)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.space, m.allocatedBytes = space, allocatedBytes
}

func (m *spaceMonitor) checkRestart(settings *config.Node, volumes []admin.Volume) {
	err := checkRunDirectory(settings)
	for _, volume := range volumes {
		// The pair itself reports an image that is missing.
		if accessErr := store.CheckAccess(getImagePath(settings, volume)); err == nil && !errors.Is(accessErr, fs.ErrNotExist) {
			err = accessErr
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.restartErr = err
}

func getImagePath(settings *config.Node, volume admin.Volume) string {
	return cmp.Or(volume.Paths[settings.Node], settings.ImagePath(volume.Name))
}

func (m *spaceMonitor) getSpace() admin.Space {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.space
}

func (m *spaceMonitor) fillStatus(status *admin.Status) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range status.Volumes {
		status.Volumes[index].AllocatedBytes = m.allocatedBytes[status.Volumes[index].ID]
	}
	if m.restartErr != nil {
		status.Problems = append(status.Problems, fmt.Sprintf("a restart of this node would not succeed in full (%v): correct that first", m.restartErr))
	}
}

// chooseLogSize returns log_size. By default, the log's two files take at most a sixteenth of their file system.
func chooseLogSize(settings *config.Node) int64 {
	var fileSystem unix.Statfs_t
	directory := cmp.Or(settings.LogDirectory, settings.MetadataDirectory())
	_ = unix.Statfs(directory, &fileSystem) // Without a size, as on ramfs, there is no limit.
	limit := cmp.Or(int64(fileSystem.Blocks)*fileSystem.Bsize/32/block.Size*block.Size, replica.DefaultLogSize)
	return cmp.Or(int64(settings.LogSize), min(max(limit, wal.MinSize), replica.DefaultLogSize))
}

// newChecksumCache returns a cache of checksum_cache_size, or by default one that grows with the volumes.
func newChecksumCache(settings *config.Node) *checksum.Cache {
	size := int64(settings.ChecksumCacheSize)
	return checksum.NewGrowingCache(cmp.Or(size, checksum.DefaultCacheSize), cmp.Or(size, checksum.MaxDefaultCacheSize))
}
