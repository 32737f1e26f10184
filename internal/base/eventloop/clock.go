package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/cpu"
)

const (
	// maxClockSkew is the longest suspension that bootClock can miss until its next calibration.
	maxClockSkew        = time.Millisecond
	calibrationInterval = 100 * time.Millisecond
)

// bootClock computes CLOCK_BOOTTIME, which Go reads only by a system call, from
// the two clocks that time.Now reads through the vDSO. A suspension advances the
// wall clock but not the monotonic one, and so triggers a calibration.
type bootClock struct {
	readBootTime func() time.Duration
	// readClocks returns the wall clock and the monotonic clock.
	readClocks func() (wall, monotonic time.Duration)

	mutex sync.Mutex
	// offset is boot time minus monotonic time, and skew is wall time minus monotonic time.
	offset, skew, expiry atomic.Int64
}

var processStart = time.Now()

var systemClock = bootClock{
	readBootTime: func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Fails only for an unknown clock.
		return time.Duration(now.Nano())
	},
	readClocks: func() (wall, monotonic time.Duration) {
		now := time.Now()
		return time.Duration(now.UnixNano()), now.Sub(processStart)
	},
}

// readMonotonic is cheaper than Loop.Now, and excludes time spent suspended.
func readMonotonic() time.Duration { return cpu.ReadClock() }

// read never returns less than an earlier call did.
func (c *bootClock) read() time.Duration {
	wall, monotonic := c.readClocks()
	if int64(monotonic) >= c.expiry.Load() || (wall-monotonic-time.Duration(c.skew.Load())).Abs() > maxClockSkew {
		return c.calibrate()
	}
	return monotonic + time.Duration(c.offset.Load())
}

func (c *bootClock) calibrate() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		wall, before := c.readClocks()
		bootTime := c.readBootTime()
		if _, after := c.readClocks(); after-before < maxClockSkew { // Otherwise the thread was preempted.
			c.offset.Store(max(c.offset.Load(), int64(bootTime-after)))
			c.skew.Store(int64(wall - before))
			c.expiry.Store(int64(after + calibrationInterval))
			return after + time.Duration(c.offset.Load())
		}
	}
}

// GetBootTime returns what Loop.Now does, for a caller without a loop.
func GetBootTime() time.Duration { return systemClock.read() }
