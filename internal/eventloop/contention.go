package eventloop

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
)

// countRunnable parses the fourth field of /proc/loadavg, "runnable/total". If
// that fails, it returns a count high enough to disable spinning.
func countRunnable(loadAverage *os.File, buffer []byte) int {
	length, _ := loadAverage.ReadAt(buffer, 0)
	text, _, _ := bytes.Cut(buffer[:length], []byte("/"))
	count, err := strconv.Atoi(string(text[bytes.LastIndexByte(text, ' ')+1:]))
	if err != nil {
		return 1 << 20
	}
	return count
}

// countSharedCPUs returns the machine's CPUs, also for a process that is pinned to a few: the
// runnable count covers them all. Under a CPU quota, which spinning uses up, it returns the quota.
func countSharedCPUs() int {
	if quota := runtime.GOMAXPROCS(0); quota < runtime.NumCPU() {
		return quota
	}
	cpus, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*") // The pattern is valid.
	return max(len(cpus), runtime.NumCPU())
}
