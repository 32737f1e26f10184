package store

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// isWriteThrough reports whether the device behind d has no volatile write cache. RWF_DSYNC then adds
// no device operation to an overwrite. A wrong answer costs only time, since the kernel decides what that flag needs.
func (d *descriptor) isWriteThrough() bool {
	var status unix.Stat_t
	if d.medium == memoryFile || unix.Fstat(d.fd, &status) != nil {
		return false
	}
	device := status.Dev
	if d.medium == blockDevice {
		device = status.Rdev
	}
	for _, queue := range []string{"queue", "../queue"} { // A partition has the queue of its disk.
		mode, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/%s/write_cache", unix.Major(device), unix.Minor(device), queue))
		if err == nil {
			return strings.HasPrefix(string(mode), "write through")
		}
	}
	return false
}

// canStayClean reports whether a write should use RWF_DSYNC, so that the next Sync has nothing to do. A file
// with unsynced changes gains nothing, and may have new extents, whose journal commit each such write would wait for.
func (f *file) canStayClean() bool {
	return f.isWriteThrough && f.syncer.isClean && f.syncer.running.head == nil && f.blockingCount == 0
}
