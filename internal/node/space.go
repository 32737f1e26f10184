package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/admin"
	"twindisk/internal/config"
)

const spaceInterval = time.Second

// spaceMonitor measures the data directory in the background, so that no status waits for a disk.
type spaceMonitor struct {
	mutex sync.Mutex
	space admin.Space
	// allocatedBytes holds the space of each image that is a regular file, by volume ID.
	allocatedBytes map[uint64]int64
}

// run returns when ctx ends.
func (m *spaceMonitor) run(ctx context.Context, settings *config.Node, getStatus func(context.Context) (admin.Status, error)) {
	for delay := time.Duration(0); sleep(ctx, delay); delay = spaceInterval {
		if status, err := getStatus(ctx); err == nil {
			m.measure(settings, status.Volumes)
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
	allocatedBytes := map[uint64]int64{}
	for _, volume := range volumes {
		path := volume.Paths[settings.Node]
		if path == "" {
			path = settings.ImagePath(volume.Name)
		}
		if unix.Stat(path, &image) != nil || image.Mode&unix.S_IFMT != unix.S_IFREG {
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

func (m *spaceMonitor) getSpace() admin.Space {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.space
}

func (m *spaceMonitor) fillVolumes(volumes []admin.Volume) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range volumes {
		volumes[index].AllocatedBytes = m.allocatedBytes[volumes[index].ID]
	}
}
