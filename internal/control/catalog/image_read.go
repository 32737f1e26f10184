package catalog

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
)

// This file shows the progress of the reads that must end before an unrecognized image may be written.

// A read is slow after slowReadDelay, and is then logged every readLogInterval.
const slowReadDelay, readLogInterval = time.Second, time.Minute

// imageRead is one running read of a whole image.
type imageRead struct {
	path       string
	totalBytes int64
	doneBytes  atomic.Int64
}

func (r *imageRead) describe() string {
	return fmt.Sprintf("%s is not its volume's recorded image, so this node must read all of it to prove it blank (%s of %s): "+
		"wait, or run `twindisk volume accept-image %[1]s` and restart the node",
		r.path, humanize.IBytes(uint64(r.doneBytes.Load())), humanize.IBytes(uint64(r.totalBytes)))
}

// watchRead runs read, which stores its position in doneBytes from any goroutine.
func (c *imageSet) watchRead(path string, totalBytes int64, read func(doneBytes *atomic.Int64)) {
	current := &imageRead{path: path, totalBytes: totalBytes}
	c.reads = append(c.reads, current)
	var logProgress func()
	logProgress = func() {
		if slices.Contains(c.reads, current) {
			c.Logger.Warn(current.describe())
			c.Owner.HandleSlowRead()
			c.Scheduler.After(readLogInterval, logProgress)
		}
	}
	c.Scheduler.After(slowReadDelay, logProgress)
	read(&current.doneBytes)
	c.reads = slices.DeleteFunc(c.reads, func(other *imageRead) bool { return other == current })
}
