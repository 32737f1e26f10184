package store

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// errSyncWithoutSpace is no ENOSPC, since the sync has lost writes, and a retry would not show that.
var errSyncWithoutSpace = fmt.Errorf("%w", unix.EIO)

// errStillFull is an ENOSPC that is not retried, so that a full disk stalls the guests once, and not in each attempt to rejoin.
var errStillFull = fmt.Errorf("%w", unix.ENOSPC)

// IsNoSpace reports that the cause of err is a full file system, a quota or a full thin pool.
func IsNoSpace(err error) bool {
	return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) || errors.Is(err, errSyncWithoutSpace)
}

// shortage describes retries that have ended without space.
type shortage struct {
	time time.Time
	// isHidden means that the file system had free space, so the cause is a quota or a thin pool.
	isHidden bool
}

// hiddenShortagePeriod is how long a hidden shortage is assumed to last.
const hiddenShortagePeriod = time.Minute

// isStillFull reports that retries have failed before, and that no space has appeared since.
func (d *descriptor) isStillFull() bool {
	latest := d.shortage.Load()
	return latest != nil && (latest.isHidden && time.Since(latest.time) < hiddenShortagePeriod || !d.hasFreeSpace())
}

func (d *descriptor) hasFreeSpace() bool {
	const minFreeBytes = 64 << 20
	var fileSystem unix.Statfs_t
	return d.medium != blockDevice && unix.Fstatfs(d.fd, &fileSystem) == nil &&
		int64(fileSystem.Bavail)*fileSystem.Bsize >= minFreeBytes
}
