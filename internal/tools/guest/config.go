// Package guest simulates virtual machines: it generates block load, mutates buffers in
// flight, checks every read and measures latency.
//
// A coordinator starts workers. Each worker runs a few event loops, and each loop drives
// the virtual machines of some volumes.
package guest

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/tools/guest/client"
	"twindisk/internal/tools/guest/content"
	"twindisk/internal/tools/guest/workload"
)

// The ways in which an event loop waits.
const (
	waitAuto  = "auto"
	waitSpin  = "spin"
	waitSleep = "sleep"
)

// config describes a run. Its fields are the command's flags, and are exported for gob.
type config struct {
	Workload                                     workload.Options
	Protocol                                     client.Protocol
	NodeDirectory, FailoverDirectory, SocketPath string
	Client                                       client.Options

	Duration, Warmup, StallTimeout       time.Duration
	SlowThreshold                        time.Duration
	Prefill, ReadBack, Mutate, Reconnect bool
	Tolerance                            content.Tolerance
	ProcessCount, ThreadCount            int
	Wait                                 string
	RecordPath                           string
	// Pattern is nil unless every volume consists of its repetitions.
	Pattern content.Pattern
	// RunID makes the data of each run distinct, even with the same seed.
	RunID uint32
}

// resolve validates the flags, and replaces the automatic ones by their values.
func (c *config) resolve() error {
	switch err := c.Workload.Validate(); {
	case err != nil:
		return err
	case (c.NodeDirectory == "") == (c.SocketPath == ""):
		return errors.New("exactly one of --node-dir and --socket is required")
	case c.Protocol == client.Files && (c.SocketPath == "" || c.Reconnect || c.FailoverDirectory != ""):
		return errors.New("--protocol files needs --socket, and excludes --reconnect and --failover-dir")
	case c.Duration <= 0 || c.Warmup < 0 || c.StallTimeout <= 0:
		return fmt.Errorf("--duration %s and --stall-timeout %s must be positive, and --warmup %s not negative", c.Duration, c.StallTimeout, c.Warmup)
	case c.ProcessCount < 1 || c.ProcessCount > c.Workload.VolumeCount:
		return fmt.Errorf("--processes %d is outside 1 to the volume count %d", c.ProcessCount, c.Workload.VolumeCount)
	case c.ThreadCount < 0:
		return fmt.Errorf("--threads %d is negative", c.ThreadCount)
	case c.Wait != waitAuto && c.Wait != waitSpin && c.Wait != waitSleep:
		return fmt.Errorf("--wait %q is not auto, spin or sleep", c.Wait)
	}
	cpuCount := runtime.NumCPU()
	if c.ThreadCount == 0 {
		c.ThreadCount = max(1, min(4, cpuCount/4)/c.ProcessCount)
	}
	if c.Wait == waitAuto {
		c.Wait = waitSleep
		if 3*c.ProcessCount*(c.ThreadCount+1) <= cpuCount {
			c.Wait = waitSpin
		}
	}
	// A socket copies the payload at once, so mutation would test nothing over NBD.
	c.Mutate = c.Mutate && c.Protocol == client.VhostUser && c.Pattern == nil
	c.Reconnect = c.Reconnect || c.FailoverDirectory != ""
	return nil
}

func (c *config) createChecker(volume string, touchedBytes int64) content.Checker {
	if c.Pattern != nil {
		return c.Pattern
	}
	return content.NewModel(volume, c.RunID, touchedBytes, c.Tolerance)
}

func formatVolumeName(index int) string { return fmt.Sprintf("vm%02d", index) }

// getTargets returns the address of volume on the first node, and on the failover node if any.
func (c *config) getTargets(volume string) []client.Target {
	targets := []client.Target{client.NodeTarget(c.Protocol, c.NodeDirectory, volume)}
	if c.SocketPath != "" {
		targets[0].Socket = strings.ReplaceAll(c.SocketPath, "{volume}", volume)
	}
	if c.FailoverDirectory != "" {
		targets = append(targets, client.NodeTarget(c.Protocol, c.FailoverDirectory, volume))
	}
	return targets
}

// window is the schedule of the load, in the time of readClock. The warm-up lasts from
// Start to MeasureStart.
type window struct {
	Start, MeasureStart, End time.Duration
	// SegmentEnds divides the measured time, in ascending order.
	SegmentEnds []time.Duration
}

func (w *window) isMeasured(instant time.Duration) bool {
	return instant >= w.MeasureStart && instant < w.End
}

var clockBase, clockBaseValue = func() (time.Time, time.Duration) {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &value)
	return time.Now(), time.Duration(value.Nano())
}()

// readClock returns CLOCK_MONOTONIC, which all processes share, without a system call.
func readClock() time.Duration { return clockBaseValue + time.Since(clockBase) }
